/** Files outside any table: read_parquet, read_csv and read_json. */
package dev.lanternfish.tables.files;
