/** The aggregate functions, each over many groups at once. */
package dev.lanternfish.expr.aggregate;
