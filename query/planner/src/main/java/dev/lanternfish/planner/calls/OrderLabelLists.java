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
import dev.lanternfish.planner.rewrite.SpellOutOrder;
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
 * If the query can pair such a list with others by position, all the lists of its aggregate are
 * ordered alike. Values that the query itself lists keep their order, and so do labels with
 * descriptions beside them.
 */
public final class OrderLabelLists {
  private static final Set<String> COLLECTORS = Set.of("array_agg", "string_agg");
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR);
  private static final Term DESCRIPTIONS =
      new Term.Literal(SqlType.TEXT, PromptArgument.DESCRIPTIONS.sqlName());

  private final Set<Variable> asked = new HashSet<>();

  /** The variables that are used in another way than as all that a question takes from the rows. */
  private final Set<Variable> pairable;

  private OrderLabelLists(List<Variable> outputs) {
    this.pairable = new HashSet<>(outputs);
  }

  /** Runs once subqueries are joins, when every such list comes from an aggregate. */
  public static Rel apply(Rel rel, List<Variable> outputs) {
    var rule = new OrderLabelLists(outputs);
    SharedQueries.nodes(rel).forEach(rule::trace);
    return rule.asked.isEmpty() ? rel : rule.order(SharedQueries.rewrite(rel, rule::order));
  }

  /** Sees each node before those that define its variables. */
  private void trace(Rel node) {
    List<Term> terms = new ArrayList<>(Rels.terms(node));
    terms.forEach(this::findQuestions);
    List<Assignment> assignments =
        switch (node) {
          case Rel.Compute compute -> compute.assignments();
          case Rel.Aggregate aggregate -> aggregate.keys();
          case Rel.Shared reader -> Assignment.zip(reader.variables(), reader.columns());
          default -> List.of();
        };
    for (Assignment assignment : assignments) {
      terms.remove(assignment.value());
      if (asked.contains(assignment.variable())) {
        asked.addAll(Terms.variables(assignment.value()));
      }
      Set<Variable> used = outsideQuestions(assignment.value());
      if (used.size() > 1 || pairable.contains(assignment.variable())) {
        pairable.addAll(used);
      }
    }
    terms.forEach(term -> pairable.addAll(outsideQuestions(term)));
  }

  private void findQuestions(Term term) {
    if (term instanceof Term.ModelAnswer call) {
      Set<Variable> used = Terms.variables(call.arguments().subList(1, call.arguments().size()));
      if (!call.arguments().contains(DESCRIPTIONS)) {
        asked.addAll(used);
      }
      if (used.size() > 1) {
        pairable.addAll(used);
      }
    }
    term.arguments().forEach(this::findQuestions);
  }

  private static Set<Variable> outsideQuestions(Term term) {
    return Terms.variables(
        Terms.rewrite(
            term, part -> part instanceof Term.ModelAnswer ? part.arguments().getFirst() : part));
  }

  private Rel order(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Aggregate aggregate && !isWrittenOut(aggregate.input())
                ? orderLists(aggregate)
                : node);
  }

  private Rel orderLists(Rel.Aggregate aggregate) {
    // An answer can be a position, so even a list that only a model sees pairs with the others.
    boolean inStep =
        aggregate.calls().stream()
            .anyMatch(call -> followsRows(call) && pairable.contains(call.variable()));
    List<Ordering> common =
        aggregate.calls().stream()
            .filter(call -> inStep && followsRows(call) && isAsked(call))
            .map(OrderLabelLists::byValue)
            .toList();
    List<Rel.AggregateValue> calls = new ArrayList<>();
    for (Rel.AggregateValue call : aggregate.calls()) {
      if (!common.isEmpty() && followsRows(call)) {
        calls.add(thenBy(call, common, aggregate.input()));
      } else {
        calls.add(isAsked(call) ? thenBy(call, List.of(byValue(call)), aggregate.input()) : call);
      }
    }
    return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  private boolean isAsked(Rel.AggregateValue call) {
    return asked.contains(call.variable())
        && COLLECTORS.contains(call.function())
        && TEXTS.contains(call.arguments().getFirst().type().kind());
  }

  private static boolean followsRows(Rel.AggregateValue call) {
    return !call.distinct() && SpellOutOrder.listsRows(call.function(), call.arguments());
  }

  private static Ordering byValue(Rel.AggregateValue call) {
    return new Ordering(call.arguments().getFirst(), false, false);
  }

  private static Rel.AggregateValue thenBy(
      Rel.AggregateValue call, List<Ordering> keys, Rel input) {
    List<Ordering> orderBy =
        new ArrayList<>(
            call.orderBy().isEmpty() && !call.distinct() ? Rels.order(input) : call.orderBy());
    orderBy.addAll(keys);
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
