/** Turns rewritten relations into fragments with exchanges between them. */
package dev.lanternfish.planner.physical;
