/** Keeps the results of queries that may be repeated. */
package dev.lanternfish.engine.results;
