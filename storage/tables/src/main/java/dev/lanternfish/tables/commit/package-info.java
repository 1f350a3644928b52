/** Writes whose commit point lies outside the store. See journal/commits-outside-the-store.md. */
package dev.lanternfish.tables.commit;
