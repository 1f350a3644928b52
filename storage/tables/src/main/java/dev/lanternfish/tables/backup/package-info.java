/** Backing up, restoring and verifying a store. */
package dev.lanternfish.tables.backup;
