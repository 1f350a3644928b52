/** The text and csv formats of COPY. */
package dev.lanternfish.tables.copy;
