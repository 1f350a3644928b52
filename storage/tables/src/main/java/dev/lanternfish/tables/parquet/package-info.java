/** Reading and writing Parquet files as pages. */
package dev.lanternfish.tables.parquet;
