/** Turns subqueries and lateral joins into ordinary joins. */
package dev.lanternfish.planner.subquery;
