/** Authenticated connections between nodes. */
package dev.lanternfish.net;
