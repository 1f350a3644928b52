/** The budget of a node, and how statements, tasks and operators share it. */
package dev.lanternfish.exec.memory;
