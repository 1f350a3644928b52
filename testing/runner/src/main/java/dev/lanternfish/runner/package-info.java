/**
 * What {@code ./lanternfish test} runs once Maven has built everything. Maven itself tests a module
 * only after the modules that it builds on, which leaves most cores idle.
 */
package dev.lanternfish.runner;
