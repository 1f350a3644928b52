package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;

/** Keeps the rows for which the condition is true, in order. */
public record Filter(PlanNode input, Expr condition) implements PlanNode.SameColumns {}
