/** What benchmarks and the fault check do to local processes. */
package dev.lanternfish.bench.process;
