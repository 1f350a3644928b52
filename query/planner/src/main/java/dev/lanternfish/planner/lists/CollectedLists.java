package dev.lanternfish.planner.lists;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.rewrite.SpellOutOrder;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The lists that a statement collects from rows, and where they go. A list is the variable of an
 * {@code array_agg} or its kind, in a group or a window, or an ARRAY subquery. A call's question is
 * its arguments after the text.
 */
public final class CollectedLists {
  private static final Term DESCRIPTIONS =
      new Term.Literal(SqlType.TEXT, PromptArgument.DESCRIPTIONS.sqlName());

  private final ColumnLineage lineage;

  /** The node that collects each list that is a variable. */
  private final Map<Variable, Rel> collectors = new HashMap<>();

  public CollectedLists(Rel rel) {
    lineage = new ColumnLineage(new Query(rel, List.of()));
    for (Rel relation : SharedQueries.relations(rel)) {
      for (Rel node : Rels.allNodes(relation)) {
        collectedBy(node).forEach(list -> collectors.put(list, node));
      }
    }
  }

  static List<Variable> collectedBy(Rel node) {
    return switch (node) {
      case Rel.Aggregate aggregate ->
          aggregate.calls().stream()
              .filter(call -> SpellOutOrder.listsRows(call.function(), call.arguments()))
              .map(Rel.AggregateValue::variable)
              .toList();
      case Rel.Window window ->
          window.calls().stream()
              .filter(
                  call ->
                      Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE)))
              .filter(call -> SpellOutOrder.listsRows(call.function(), call.arguments()))
              .map(Rel.WindowValue::variable)
              .toList();
      default -> List.of();
    };
  }

  /** Whether rows that tie in its ORDER BY give equal elements, so that their order cannot show. */
  static boolean isSortedByValue(Rel.AggregateValue list) {
    return list.orderBy().stream().anyMatch(key -> key.value().equals(list.arguments().getFirst()));
  }

  static List<Term> question(Term.ModelAnswer call) {
    return call.arguments().subList(1, call.arguments().size());
  }

  /** A call's labels and their descriptions, which it pairs by position. */
  static List<Term> labelsAndDescriptions(Term.ModelAnswer call) {
    List<Term> question = question(call);
    return IntStream.iterate(1, name -> name + 1 < question.size(), name -> name + 2)
        .filter(name -> question.get(name).equals(DESCRIPTIONS))
        .mapToObj(name -> List.of(question.getFirst(), question.get(name + 1)))
        .findFirst()
        .orElse(List.of());
  }

  public boolean reachAQuestion() {
    return calls().stream().anyMatch(call -> !in(question(call)).isEmpty());
  }

  List<Term.ModelAnswer> calls() {
    return lineage.calls();
  }

  /** For a plan whose subqueries are joins. */
  Rel collectorOf(Term list) {
    return Objects.requireNonNull(collectors.get((Variable) list));
  }

  /** The call that collects a list, unless a window does. */
  Optional<Rel.AggregateValue> aggregateOf(Term list) {
    return collectorOf(list) instanceof Rel.Aggregate aggregate
        ? aggregate.calls().stream().filter(call -> call.variable().equals(list)).findFirst()
        : Optional.empty();
  }

  /** The lists that some values are made from. It looks neither into them nor behind an answer. */
  Set<Term> in(Collection<? extends Term> values) {
    Set<Term> lists = new HashSet<>();
    Set<Term> visited = Sets.newIdentityHashSet();
    Deque<Term> unvisited = new ArrayDeque<>(values);
    while (unvisited.poll() instanceof Term term) {
      if (!visited.add(term)) {
        continue;
      }
      switch (term) {
        case Variable list when collectors.containsKey(list) -> lists.add(list);
        case Variable variable -> unvisited.addAll(lineage.madeFrom(variable));
        case Term.Subquery list when list.kind() == Term.Subquery.Kind.ARRAY -> lists.add(list);
        case Term.Subquery subquery -> unvisited.add(subquery.value());
        case Term.ModelAnswer _ -> {}
        default -> unvisited.addAll(term.arguments());
      }
    }
    return lists;
  }
}
