/** Decides where model calls are made: as late as can be, and only for the rows that need them. */
package dev.lanternfish.planner.calls;
