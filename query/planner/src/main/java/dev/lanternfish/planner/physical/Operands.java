package dev.lanternfish.planner.physical;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A flow that has a column for each of some terms. */
record Operands(Flow flow, Map<Term, Variable> variables) {

  Variable variable(Term term) {
    return requireNonNull(variables.get(term));
  }

  List<Variable> variables(List<Term> terms) {
    return terms.stream().map(this::variable).toList();
  }

  /** The assignments, each of the variable that holds its value here. */
  List<Assignment> aliases(List<Assignment> assignments) {
    return assignments.stream()
        .map(one -> new Assignment(one.variable(), variable(one.value())))
        .toList();
  }

  int column(Term term) {
    return flow.column(variable(term));
  }

  @Nullable Integer optionalColumn(@Nullable Term term) {
    return term == null ? null : column(term);
  }

  List<Integer> columns(List<Term> terms) {
    return terms.stream().map(this::column).toList();
  }

  List<SortKey> sortKeys(List<Ordering> order) {
    return order.stream()
        .map(key -> new SortKey(column(key.value()), key.descending(), key.nullsFirst()))
        .toList();
  }
}
