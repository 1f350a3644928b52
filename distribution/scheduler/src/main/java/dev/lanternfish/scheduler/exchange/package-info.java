/** Streams of pages between tasks. A sender may have only so much that the reader has not taken. */
package dev.lanternfish.scheduler.exchange;
