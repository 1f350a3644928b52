/** Runs the tasks that coordinators assign to this node. */
package dev.lanternfish.scheduler.task;
