/** A client's connection to a cluster whose nodes may fail. */
package dev.lanternfish.bench.session;
