/** Turns a fragment into pipelines of operators, joined by local exchanges. */
package dev.lanternfish.exec.pipeline;
