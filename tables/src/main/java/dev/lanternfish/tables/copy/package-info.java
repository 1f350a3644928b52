/** Delimited text, as COPY and read_csv take it. */
package dev.lanternfish.tables.copy;
