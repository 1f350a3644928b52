/** Bounded queues of pages between pipelines, and the operators at their two ends. */
package dev.lanternfish.exec.exchange;
