/** Hash joins. A join without keys is the case where all rows hash alike. */
package dev.lanternfish.operators.join;
