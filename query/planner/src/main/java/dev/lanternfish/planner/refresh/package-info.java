/**
 * The queries with which a materialized view finds and computes only the rows that have changed.
 */
package dev.lanternfish.planner.refresh;
