package dev.lanternfish.planner.calls;

import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes a list of labels or fields come out the same in every run, since its order is part of the
 * question and so of each answer's key. An aggregate that feeds one is ordered by its values, after
 * any order that it has.
 *
 * <pre>
 * ai_classify(body, labels)                    ai_classify(body, labels)
 *   labels := array_agg(topic)           =>      labels := array_agg(topic ORDER BY topic)
 * </pre>
 *
 * Values that the query itself lists keep their order. So do labels with descriptions beside them,
 * which sorting would pair wrongly.
 */
public final class OrderLabelLists {
  private static final Set<String> COLLECTORS = Set.of("array_agg", "string_agg");
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR);
  private static final Term DESCRIPTIONS =
      new Term.Literal(SqlType.TEXT, PromptArgument.DESCRIPTIONS.sqlName());

  private final Set<Variable> asked = new HashSet<>();

  private OrderLabelLists() {}

  /** Runs once subqueries are joins, when every such list comes from an aggregate. */
  public static Rel apply(Rel rel) {
    var rule = new OrderLabelLists();
    SharedQueries.nodes(rel).forEach(rule::trace);
    return rule.asked.isEmpty() ? rel : rule.order(SharedQueries.rewrite(rel, rule::order));
  }

  /** Sees each node before those that define its variables. */
  private void trace(Rel node) {
    Rels.terms(node).forEach(this::findQuestions);
    List<Assignment> assignments =
        switch (node) {
          case Rel.Compute compute -> compute.assignments();
          case Rel.Aggregate aggregate -> aggregate.keys();
          case Rel.Shared reader -> Assignment.zip(reader.variables(), reader.columns());
          default -> List.of();
        };
    for (Assignment assignment : assignments) {
      if (asked.contains(assignment.variable())) {
        asked.addAll(Terms.variables(assignment.value()));
      }
    }
  }

  private void findQuestions(Term term) {
    if (term instanceof Term.ModelAnswer call && !call.arguments().contains(DESCRIPTIONS)) {
      asked.addAll(Terms.variables(call.arguments().subList(1, call.arguments().size())));
    }
    term.arguments().forEach(this::findQuestions);
  }

  private Rel order(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Aggregate aggregate && !isWrittenOut(aggregate.input())
                ? new Rel.Aggregate(
                    aggregate.input(),
                    aggregate.keys(),
                    aggregate.calls().stream().map(call -> order(call, aggregate.input())).toList())
                : node);
  }

  private Rel.AggregateValue order(Rel.AggregateValue call, Rel input) {
    if (!asked.contains(call.variable())
        || !COLLECTORS.contains(call.function())
        || !TEXTS.contains(call.arguments().getFirst().type().kind())) {
      return call;
    }
    List<Ordering> orderBy =
        new ArrayList<>(
            call.orderBy().isEmpty() && !call.distinct() ? Rels.order(input) : call.orderBy());
    orderBy.add(new Ordering(call.arguments().getFirst(), false, false));
    return new Rel.AggregateValue(
        call.variable(),
        call.function(),
        call.arguments(),
        call.distinct(),
        call.filter(),
        orderBy);
  }

  private static boolean isWrittenOut(Rel rows) {
    return Rels.nodes(rows).stream()
        .allMatch(
            node ->
                node instanceof Rel.Rows
                    || node instanceof Rel.Generate
                    || node instanceof Rel.Compute
                    || node instanceof Rel.Filter);
  }
}
