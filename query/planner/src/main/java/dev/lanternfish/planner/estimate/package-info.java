/** Plans {@code estimate_share} and its kind as queries of a sample of each group. */
package dev.lanternfish.planner.estimate;
