/** The lanternfish command. */
package dev.lanternfish.cli;
