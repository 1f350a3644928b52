/**
 * The asking side: it hashes each request, sends it to its shard's owner, and asks elsewhere if
 * that owner goes.
 */
package dev.lanternfish.calls.asker;
