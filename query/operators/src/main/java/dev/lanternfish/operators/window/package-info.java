/** Window functions and their frames. */
package dev.lanternfish.operators.window;
