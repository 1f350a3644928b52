/** Ways to inspect, build and copy terms and relations. */
package dev.lanternfish.planner.algebra;
