/** Joins on {@code ai_filter} that ask first, or only, about the pairs whose texts are alike. */
package dev.lanternfish.planner.matching;
