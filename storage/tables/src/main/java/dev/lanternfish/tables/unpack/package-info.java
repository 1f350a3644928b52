/** Turns compressed files, archives and workbooks into streams of text. */
package dev.lanternfish.tables.unpack;
