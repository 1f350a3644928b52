/** Operators that hold rows: aggregation, joins, sorting and windows, with spilling. */
package dev.lanternfish.operators;
