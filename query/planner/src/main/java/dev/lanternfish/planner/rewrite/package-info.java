/** Rewrites that would help any SQL engine. Each class is one rule. */
package dev.lanternfish.planner.rewrite;
