/** Runs a distributed plan as tasks on the workers. */
package dev.lanternfish.scheduler;
