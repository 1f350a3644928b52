/** Iceberg tables, Parquet and other data files. */
package dev.lanternfish.tables;
