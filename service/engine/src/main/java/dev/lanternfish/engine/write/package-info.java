/** Statements that change rows, and the check of a job that lost a race for its table. */
package dev.lanternfish.engine.write;
