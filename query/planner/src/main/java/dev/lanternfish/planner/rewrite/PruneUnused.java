package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Drops the columns, values, subqueries and sorts that nothing above uses, and their model calls
 * with them.
 */
public final class PruneUnused {
  private PruneUnused() {}

  public static Rel apply(Rel rel, Collection<Variable> outputs) {
    return prune(rel, new HashSet<>(outputs), true);
  }

  private static Rel prune(Rel rel, Set<Variable> needed, boolean orderNeeded) {
    Rel node =
        switch (rel) {
          case Rel.Scan scan -> {
            List<Integer> kept = kept(scan.variables(), needed);
            yield new Rel.Scan(
                scan.source(), pick(scan.variables(), kept), pick(scan.positions(), kept));
          }
          case Rel.Shared shared -> {
            List<Integer> kept = kept(shared.variables(), needed);
            yield new Rel.Shared(
                shared.query(),
                pick(shared.variables(), kept),
                pick(shared.columns(), kept),
                shared.arguments());
          }
          case Rel.LastRound last -> {
            List<Integer> kept = kept(last.variables(), needed);
            yield new Rel.LastRound(
                last.round(), pick(last.variables(), kept), pick(last.positions(), kept));
          }
          case Rel.Recursive recursive when !recursive.distinct() ->
              withUnusedAsNull(recursive, needed);
          case Rel.Rows rows -> {
            List<Integer> kept = kept(rows.variables(), needed);
            yield new Rel.Rows(
                pick(rows.variables(), kept),
                rows.rows().stream().map(row -> pick(row, kept)).toList());
          }
          case Rel.SetOperation union -> {
            List<Integer> kept = kept(union.variables(), needed);
            yield new Rel.SetOperation(
                union.kind(),
                union.branches().stream()
                    .map(branch -> new Query(branch.rel(), pick(branch.outputs(), kept)))
                    .toList(),
                pick(union.variables(), kept));
          }
          case Rel.Compute compute ->
              new Rel.Compute(
                  compute.input(),
                  compute.assignments().stream()
                      .filter(one -> needed.contains(one.variable()))
                      .toList());
          case Rel.Aggregate aggregate ->
              new Rel.Aggregate(
                  aggregate.input(),
                  aggregate.keys(),
                  aggregate.calls().stream()
                      .filter(call -> needed.contains(call.variable()))
                      .toList());
          case Rel.Window window ->
              new Rel.Window(
                  window.input(),
                  window.partitionBy(),
                  window.orderBy(),
                  window.calls().stream()
                      .filter(call -> needed.contains(call.variable()))
                      .toList());
          default -> rel;
        };
    return switch (node) {
      case Rel.Compute compute when compute.assignments().isEmpty() ->
          prune(compute.input(), needed, orderNeeded);
      case Rel.Window window when window.calls().isEmpty() -> prune(window.input(), needed, false);
      case Rel.Aggregate aggregate when Rels.defined(aggregate).isEmpty() -> Rel.ONE_ROW;
      case Rel.Numbered numbered when !needed.contains(numbered.id()) ->
          prune(numbered.input(), needed, orderNeeded);
      case Rel.Sort sort when !orderNeeded -> prune(sort.input(), needed, false);
      case Rel.Join join when addsNothing(join, needed) -> prune(join.left(), needed, false);
      case Rel.Join join -> pruneSides(join, with(needed, Terms.variables(join.condition())));
      default -> {
        Set<Variable> below = with(needed, Terms.variables(Rels.terms(node)));
        boolean orderBelow =
            node instanceof Rel.Limit
                || node instanceof Rel.TryCandidates
                || (orderNeeded && Rels.keepsOrder(node));
        yield Rels.mapInputs(node, input -> prune(input, below, orderBelow));
      }
    };
  }

  /** A column is also needed if a needed one of the next round is made from it. */
  private static Rel withUnusedAsNull(Rel.Recursive recursive, Set<Variable> needed) {
    Set<Integer> kept = new TreeSet<>(kept(recursive.variables(), needed));
    boolean grew = true;
    while (grew) {
      Rel step =
          apply(
              recursive.step().rel(),
              Terms.variables(pick(recursive.step().outputs(), List.copyOf(kept))));
      grew = kept.addAll(Rels.fedBack(recursive, step));
    }
    UnaryOperator<Query> blank =
        query ->
            new Query(
                query.rel(),
                IntStream.range(0, query.outputs().size())
                    .mapToObj(
                        i ->
                            kept.contains(i)
                                ? query.outputs().get(i)
                                : Terms.nullOf(recursive.variables().get(i).type()))
                    .toList());
    return new Rel.Recursive(
        blank.apply(recursive.start()),
        blank.apply(recursive.step()),
        recursive.variables(),
        recursive.round(),
        recursive.repeat());
  }

  private static Rel pruneSides(Rel.Join join, Set<Variable> needed) {
    Rel right = prune(join.right(), needed, false);
    Rel left = prune(join.left(), with(needed, Rels.free(right)), false);
    return Rels.rejoin(join, left, right);
  }

  private static boolean addsNothing(Rel.Join join, Set<Variable> needed) {
    return switch (join.kind()) {
      case MARK -> !needed.contains(join.mark());
      case SINGLE -> Collections.disjoint(needed, Rels.variables(join.right()));
      case LEFT ->
          Collections.disjoint(needed, Rels.variables(join.right())) && findsAtMostOneRow(join);
      default -> false;
    };
  }

  /** Whether no left row can have two partners. */
  public static boolean findsAtMostOneRow(Rel.Join join) {
    return Rels.hasAtMostOneRow(join.right()) || isUniqueIn(join.right(), rightKeys(join));
  }

  private static Set<Term> rightKeys(Rel.Join join) {
    Set<Variable> left = Rels.variables(join.left());
    Set<Variable> right = Rels.variables(join.right());
    return Logic.conjuncts(join.condition()).stream()
        .flatMap(conjunct -> Equality.between(conjunct, left, right).stream())
        .map(Equality::right)
        .collect(Collectors.toSet());
  }

  /** Whether no two rows are equal in all these terms. */
  private static boolean isUniqueIn(Rel rel, Set<Term> keys) {
    return switch (rel) {
      case Rel.Aggregate aggregate ->
          keys.containsAll(Terms.definitions(aggregate.keys()).keySet());
      case Rel.Filter _, Rel.Compute _, Rel.Barrier _ ->
          isUniqueIn(((Rel.Unary) rel).input(), keys);
      case Rel.Join join -> !join.kind().putsOutPairs() && isUniqueIn(join.left(), keys);
      default -> false;
    };
  }

  private static Set<Variable> with(Set<Variable> variables, Set<Variable> more) {
    return new HashSet<>(Sets.union(variables, more));
  }

  private static List<Integer> kept(List<Variable> variables, Set<Variable> needed) {
    return IntStream.range(0, variables.size())
        .filter(i -> needed.contains(variables.get(i)))
        .boxed()
        .toList();
  }

  private static <T> List<T> pick(List<T> items, List<Integer> indexes) {
    return indexes.stream().map(items::get).toList();
  }
}
