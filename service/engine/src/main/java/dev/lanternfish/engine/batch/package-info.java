/**
 * The coordinators' part in batches: which calls go in them, their records in the catalog, and the
 * driver that takes each to its end. docs/internals/batches.md has the protocol.
 */
package dev.lanternfish.engine.batch;
