/** Benchmarks of tables and the catalog, without a cluster. */
package dev.lanternfish.bench.storage;
