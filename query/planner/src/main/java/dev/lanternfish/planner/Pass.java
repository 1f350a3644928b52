package dev.lanternfish.planner;

import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** One run of a rule over a whole plan. */
record Pass(String name, UnaryOperator<Query> rewrite) {
  /** For a rule that takes one relation. It is given each shared query, and then the main one. */
  static Pass each(String name, UnaryOperator<Rel> rule) {
    return whole(name, rel -> SharedQueries.everywhere(rel, rule));
  }

  /** For a rule that finds the shared queries itself. */
  static Pass whole(String name, UnaryOperator<Rel> rule) {
    return withOutputs(name, (rel, _) -> rule.apply(rel));
  }

  /** The same, for one that must know the statement's columns. */
  static Pass withOutputs(String name, BiFunction<Rel, List<Variable>, Rel> rule) {
    return new Pass(
        name, plan -> new Query(rule.apply(plan.rel(), outputsOf(plan)), plan.outputs()));
  }

  /** Between passes, every output is a variable. */
  static List<Variable> outputsOf(Query plan) {
    return plan.outputs().stream().map(Variable.class::cast).toList();
  }
}
