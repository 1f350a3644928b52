/** Runs a recursive query round by round, within one task. */
package dev.lanternfish.operators.recursion;
