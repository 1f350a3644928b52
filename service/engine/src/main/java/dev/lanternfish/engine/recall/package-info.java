/** The strategy that calibrates a join with {@code recall}. */
package dev.lanternfish.engine.recall;
