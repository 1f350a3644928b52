/** Files that are computed from a table's rows, and can always be computed again. */
package dev.lanternfish.tables.derived;
