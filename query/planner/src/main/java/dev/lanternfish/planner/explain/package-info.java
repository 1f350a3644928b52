/** The text of EXPLAIN, and what a plan's model calls are expected to cost. */
package dev.lanternfish.planner.explain;
