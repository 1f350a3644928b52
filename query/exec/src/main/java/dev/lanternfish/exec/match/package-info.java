/** Tests a group's rows, each at the price of a call, only until one passes. */
package dev.lanternfish.exec.match;
