/** Hash aggregation. */
package dev.lanternfish.operators.aggregate;
