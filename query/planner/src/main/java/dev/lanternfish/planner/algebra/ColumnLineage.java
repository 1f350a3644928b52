package dev.lanternfish.planner.algebra;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Recall;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Which stored columns the values of a bound query are made from. A column that only chooses, as in
 * WHERE, ON, ORDER BY or WHEN, is no part of them. A model's answer is made from its arguments.
 */
public final class ColumnLineage {
  public record StoredColumn(ScanSource source, int position) {}

  private final Map<Variable, StoredColumn> stored = new HashMap<>();
  private final ListMultimap<Variable, Term> madeFrom = ArrayListMultimap.create();
  private final Map<Variable, Term> computed = new HashMap<>();
  private final List<Term.ModelAnswer> calls = new ArrayList<>();
  private final Map<Term, List<Variable>> recursions = new HashMap<>();
  private final Set<Object> seen = Sets.newIdentityHashSet();

  public ColumnLineage(Query query) {
    add(query.rel());
    query.outputs().forEach(this::add);
  }

  public List<Term.ModelAnswer> calls() {
    return List.copyOf(calls);
  }

  public Set<StoredColumn> of(Term value) {
    return of(List.of(value), _ -> false);
  }

  /** The columns that reach any of the values by a way that passes through no such term. */
  public Set<StoredColumn> of(List<Term> values, Predicate<Term> isBarrier) {
    Set<StoredColumn> found = new LinkedHashSet<>();
    Set<Term> visited = Sets.newIdentityHashSet();
    Deque<Term> unvisited = new ArrayDeque<>(values);
    while (!unvisited.isEmpty()) {
      Term term = unvisited.remove();
      if (!visited.add(term) || isBarrier.test(term)) {
        continue;
      }
      unvisited.addAll(valuesIn(term));
      if (term instanceof Term.Subquery subquery) {
        unvisited.add(subquery.value());
      } else if (term instanceof Variable variable) {
        unvisited.addAll(madeFrom.get(variable));
        Optional.ofNullable(stored.get(variable)).ifPresent(found::add);
      }
    }
    return found;
  }

  private static List<Term> valuesIn(Term term) {
    List<Term> parts = term.arguments();
    if (!Logic.is(term, Expr.Form.CASE)) {
      return parts;
    }
    return IntStream.range(0, parts.size())
        .filter(i -> i % 2 == 1 || i == parts.size() - 1)
        .mapToObj(parts::get)
        .toList();
  }

  private void add(Term term) {
    if (!seen.add(term)) {
      return;
    }
    if (term instanceof Term.ModelAnswer call) {
      calls.add(call);
      if (call.recall() instanceof Recall recall && recall.embedding() instanceof Model model) {
        // The planner embeds parts of these, to rank the pairs.
        call.arguments().stream()
            .filter(text -> !(text instanceof Term.Literal))
            .forEach(
                text ->
                    calls.add(
                        new Term.ModelAnswer(ModelFunction.EMBED, model, List.of(text), 0, null)));
      }
    } else if (term instanceof Term.Subquery subquery) {
      add(subquery.query());
      add(subquery.value());
    } else if (term instanceof Term.Let let) {
      madeFrom.put(let.variable(), let.value());
    }
    term.arguments().forEach(this::add);
  }

  private void add(Rel root) {
    if (seen.add(root)) {
      for (Rel node : Rels.nodes(root)) {
        define(node);
        Rels.terms(node).forEach(this::add);
      }
    }
  }

  private void define(Rel node) {
    switch (node) {
      case Rel.Scan scan -> {
        for (int i = 0; i < scan.variables().size(); i++) {
          if (scan.positions().get(i) >= 0) {
            stored.put(
                scan.variables().get(i), new StoredColumn(scan.source(), scan.positions().get(i)));
          }
        }
      }
      case Rel.Shared shared -> {
        pair(shared.variables(), shared.columns());
        pair(shared.query().parameters(), shared.arguments());
        // Within a recursion's step, one of those may be its round.
        for (int i = 0; i < shared.arguments().size(); i++) {
          if (recursions.get(shared.arguments().get(i)) instanceof List<Variable> columns) {
            recursions.put(shared.query().parameters().get(i), columns);
          }
        }
        add(shared.query().rel());
      }
      case Rel.Recursive recursive -> {
        recursions.put(recursive.round(), recursive.variables());
        pair(recursive.variables(), recursive.start().outputs());
        pair(recursive.variables(), recursive.step().outputs());
      }
      case Rel.LastRound last ->
          pair(
              last.variables(),
              Lists.transform(last.positions(), requireNonNull(recursions.get(last.round()))::get));
      case Rel.Rows rows -> rows.rows().forEach(row -> pair(rows.variables(), row));
      case Rel.SetOperation set ->
          set.branches().forEach(branch -> pair(set.variables(), branch.outputs()));
      case Rel.Compute compute -> assign(compute.assignments());
      case Rel.Expand expand -> assign(expand.keys());
      case Rel.Aggregate aggregate -> {
        assign(aggregate.keys());
        aggregate.calls().stream()
            .filter(call -> !call.function().equals("count"))
            .forEach(call -> madeFrom.putAll(call.variable(), call.arguments()));
      }
      case Rel.Window window ->
          window.calls().forEach(call -> madeFrom.putAll(call.variable(), call.arguments()));
      // Whatever else a node defines is taken to be made from all its terms.
      default -> Rels.defined(node).forEach(each -> madeFrom.putAll(each, Rels.terms(node)));
    }
  }

  private void assign(List<Assignment> assignments) {
    for (Assignment each : assignments) {
      madeFrom.put(each.variable(), each.value());
      computed.put(each.variable(), each.value());
    }
  }

  private void pair(List<Variable> variables, List<? extends Term> values) {
    Streams.forEachPair(variables.stream(), values.stream(), madeFrom::put);
  }

  /** The one term that a variable stands for, if it only names an expression. */
  public Optional<Term> definition(Variable variable) {
    return Optional.ofNullable(computed.get(variable));
  }

  /** The terms that a variable's value is made from. */
  public List<Term> madeFrom(Variable variable) {
    return Collections.unmodifiableList(madeFrom.get(variable));
  }

  public Optional<StoredColumn> storedAs(Variable variable) {
    return Optional.ofNullable(stored.get(variable));
  }
}
