/** Assembles a node, with its metrics, health checks and console. */
package dev.lanternfish.server;
