/**
 * The parts of a write that are done and recorded one by one, so that a failure costs only those.
 */
package dev.lanternfish.scheduler.piece;
