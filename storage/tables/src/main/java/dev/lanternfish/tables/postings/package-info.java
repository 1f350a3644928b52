/** The files of text indexes, and searches in them. See journal/text-index.md. */
package dev.lanternfish.tables.postings;
