/** Iceberg tables: their metadata, changes, scans and data files. */
package dev.lanternfish.tables.iceberg;
