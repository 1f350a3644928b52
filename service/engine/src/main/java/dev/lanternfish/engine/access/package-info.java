/** Who may run a statement, and the record of who did. */
package dev.lanternfish.engine.access;
