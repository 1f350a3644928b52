/**
 * The owner of a shard's calls. It answers asks from the store, joins equal ones in one flight, and
 * keeps what was paid for.
 */
package dev.lanternfish.calls.flight;
