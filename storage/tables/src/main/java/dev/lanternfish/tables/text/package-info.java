/** Lines of delimited text or JSON, as people save them, turned into pages. */
package dev.lanternfish.tables.text;
