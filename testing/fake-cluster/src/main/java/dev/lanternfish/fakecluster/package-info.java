/** A control plane in memory, for the tests of what builds on it. */
package dev.lanternfish.fakecluster;
