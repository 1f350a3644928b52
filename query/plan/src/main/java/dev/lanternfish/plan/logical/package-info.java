/** The relational algebra that the binder writes and the planner rewrites. */
package dev.lanternfish.plan.logical;
