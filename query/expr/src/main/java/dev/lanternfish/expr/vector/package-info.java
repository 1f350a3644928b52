/**
 * A batch of one column's values, in whichever form its producer had, and read in the form a loop
 * wants.
 */
package dev.lanternfish.expr.vector;
