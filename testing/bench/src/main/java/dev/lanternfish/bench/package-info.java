/** Benchmarks that check every answer. */
package dev.lanternfish.bench;
