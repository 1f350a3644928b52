/** The evaluator: a tree of nodes, each of which computes one expression for a batch of rows. */
package dev.lanternfish.expr.eval;
