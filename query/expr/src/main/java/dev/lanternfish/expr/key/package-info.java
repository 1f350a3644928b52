/** Equality, order and hashing of values, for operators that group, join, sort and partition. */
package dev.lanternfish.expr.key;
