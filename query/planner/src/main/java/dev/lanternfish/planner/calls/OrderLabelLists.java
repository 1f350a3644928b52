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
import java.util.stream.Collectors;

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
 * ordered alike. Values that the query itself lists keep their order. So do labels with
 * descriptions beside them, and if those come from another aggregate over the same table, both
 * follow its files.
 */
public final class OrderLabelLists {
  private static final Set<String> COLLECTORS = Set.of("array_agg", "string_agg");
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR);
  private static final Term DESCRIPTIONS =
      new Term.Literal(SqlType.TEXT, PromptArgument.DESCRIPTIONS.sqlName());

  private final Set<Variable> asked = new HashSet<>();

  /** Those of questions with descriptions, which may be written out in the rows' present order. */
  private final Set<Variable> described = new HashSet<>();

  /** The first value of each aggregate that must keep in step with another. */
  private final Set<Variable> inStoredOrder = new HashSet<>();

  /** The variables that are used in another way than as all that a question takes from the rows. */
  private final Set<Variable> pairable;

  private OrderLabelLists(List<Variable> outputs) {
    this.pairable = new HashSet<>(outputs);
  }

  /** Runs once subqueries are joins, when every such list comes from an aggregate. */
  public static Rel apply(Rel rel, List<Variable> outputs) {
    var rule = new OrderLabelLists(outputs);
    SharedQueries.nodes(rel).forEach(rule::trace);
    if (rule.asked.isEmpty() && rule.described.isEmpty()) {
      return rel;
    }
    SharedQueries.nodes(rel).stream()
        .flatMap(node -> TableLists.of(node).stream())
        .filter(lists -> rule.isPairable(lists.aggregate()))
        .collect(Collectors.groupingBy(lists -> lists.scan().source()))
        .values()
        .forEach(rule::align);
    return rule.order(SharedQueries.rewrite(rel, rule::order));
  }

  /** A list that is sorted as labels cannot also keep its table's order. */
  private void align(List<TableLists> siblings) {
    List<Rel.AggregateValue> lists =
        siblings.stream().flatMap(each -> each.aggregate().calls().stream()).toList();
    if (siblings.size() > 1
        && lists.stream().anyMatch(call -> described.contains(call.variable()))
        && lists.stream().noneMatch(call -> followsRows(call) && isAsked(call))) {
      siblings.forEach(each -> inStoredOrder.add(each.aggregate().calls().getFirst().variable()));
    }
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
      if (described.contains(assignment.variable())) {
        described.addAll(Terms.variables(assignment.value()));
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
      (call.arguments().contains(DESCRIPTIONS) ? described : asked).addAll(used);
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

  /** An answer can be a position, so even a list that only a model sees pairs with the others. */
  private boolean isPairable(Rel.Aggregate aggregate) {
    return aggregate.calls().stream()
        .anyMatch(call -> followsRows(call) && pairable.contains(call.variable()));
  }

  private Rel orderLists(Rel.Aggregate aggregate) {
    boolean inStep = isPairable(aggregate);
    if (inStep && inStoredOrder.contains(aggregate.calls().getFirst().variable())) {
      var file = new Variable("file", SqlType.TEXT);
      var position = new Variable("position", SqlType.BIGINT);
      return orderLists(
          TableLists.of(aggregate).orElseThrow().withPlaces(file, position),
          List.of(Ordering.ascending(file), Ordering.ascending(position)));
    }
    return orderLists(
        aggregate,
        aggregate.calls().stream()
            .filter(call -> inStep && followsRows(call) && isAsked(call))
            .map(OrderLabelLists::byValue)
            .toList());
  }

  private Rel orderLists(Rel.Aggregate aggregate, List<Ordering> common) {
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
