/** The files of text indexes, and searches in them. See docs/internals/text-index.md. */
package dev.lanternfish.tables.postings;
