/** What every node is told about a statement. */
package dev.lanternfish.core.statement;
