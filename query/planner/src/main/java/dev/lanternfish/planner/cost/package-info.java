/** Estimates of rows and bytes, from table statistics. */
package dev.lanternfish.planner.cost;
