/** Binds, plans and runs a statement, as its user and in its transaction. */
package dev.lanternfish.engine.query;
