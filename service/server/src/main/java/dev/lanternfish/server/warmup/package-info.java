/** Runs the call path on made-up calls, so that a new process is quick for its first real ones. */
package dev.lanternfish.server.warmup;
