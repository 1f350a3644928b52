/** EXPLAIN of queries and writes. */
package dev.lanternfish.engine.explain;
