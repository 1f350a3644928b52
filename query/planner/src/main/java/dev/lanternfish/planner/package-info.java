/** Relational algebra to a distributed plan with the fewest model calls. */
package dev.lanternfish.planner;
