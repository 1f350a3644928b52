/**
 * A worker's part in batches: writing the requests that a job lacks answers to, and the steps that
 * take them to a provider and bring their answers back. docs/internals/batches.md has the protocol.
 */
package dev.lanternfish.calls.batch;
