/** The coordinator's side: places a plan's tasks, feeds them splits, and recovers lost work. */
package dev.lanternfish.scheduler.statement;
