/** Runs pipelines in time slices on a fixed pool of threads. */
package dev.lanternfish.exec.driver;
