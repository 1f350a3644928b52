/** Plain SQL beside DuckDB, on the same cores and the same Parquet files. */
package dev.lanternfish.bench.sql;
