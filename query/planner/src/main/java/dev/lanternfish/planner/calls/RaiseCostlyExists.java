package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves the join of a subquery that calls a model above the joins that call none, as if it had been
 * written in the outermost query. Then only the rows that those keep are asked about.
 *
 * <pre>
 * Join                       Join semi on ai(body)
 *   Join semi on ai(body)      Join
 *     tickets                    tickets
 *     notes                      teams
 *   teams                      notes
 * </pre>
 */
public final class RaiseCostlyExists {
  private static final Set<JoinKind> DROP_ROWS =
      Set.of(JoinKind.INNER, JoinKind.SEMI, JoinKind.ANTI);

  private final Predicate<Rel.Join> costly;

  private RaiseCostlyExists(Predicate<Rel.Join> costly) {
    this.costly = costly;
  }

  public static Rel apply(Rel rel) {
    return new RaiseCostlyExists(RaiseCostlyExists::isCostly).raise(rel);
  }

  /**
   * The same for a lateral join that takes answers, since all its left rows will be asked about
   * once it is decorrelated.
   */
  public static Rel laterals(Rel rel) {
    return new RaiseCostlyExists(
            join ->
                !Collections.disjoint(Rels.free(join.right()), Rels.answers(join.left()))
                    && !Rels.draws(join))
        .raise(rel);
  }

  private Rel raise(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            switch (node) {
              case Rel.Join join when DROP_ROWS.contains(join.kind()) ->
                  take(join).map(Taken::restored).orElse(node);
              case Rel.Filter(Rel.Join join, _)
                  when join.kind() == JoinKind.MARK && !Rels.asksAboutPartners(join) ->
                  takeFromSide(join, join.left())
                      .flatMap(taken -> taken.through((Rel.Unary) node))
                      .filter(taken -> !isJoinedOnAnswers(taken.rest))
                      .map(Taken::restored)
                      .orElse(node);
              default -> node;
            });
  }

  /**
   * A relation in two parts.
   *
   * @param raised its costly joins and what uses their variables, lowest first
   * @param rest the rows that are left without those
   */
  private record Taken(List<Rel> raised, Rel rest) {
    Rel restored() {
      Rel rows = rest;
      for (Rel node : raised) {
        rows =
            node instanceof Rel.Join join
                ? Rels.rejoin(join, rows, join.right())
                : Rels.withInput(node, rows);
      }
      return rows;
    }

    Taken raising(Rel node) {
      return new Taken(Stream.concat(raised.stream(), Stream.of(node)).toList(), rest);
    }

    boolean isUsedBy(Term term) {
      return Terms.uses(term, Sets.difference(Rels.variables(restored()), Rels.variables(rest)));
    }

    /** Takes in the Compute or Filter above. */
    Optional<Taken> through(Rel.Unary node) {
      if (!isFree(node)) {
        return Optional.empty();
      }
      if (node instanceof Rel.Compute compute) {
        List<Assignment> later =
            compute.assignments().stream().filter(one -> isUsedBy(one.value())).toList();
        Taken taken =
            new Taken(
                raised,
                Rels.compute(
                    rest,
                    compute.assignments().stream().filter(one -> !later.contains(one)).toList()));
        return Optional.of(later.isEmpty() ? taken : taken.raising(new Rel.Compute(rest, later)));
      }
      List<Term> conjuncts = Logic.conjuncts(((Rel.Filter) node).condition());
      List<Term> later = conjuncts.stream().filter(this::isUsedBy).toList();
      Taken taken =
          new Taken(
              raised,
              Rels.filter(rest, conjuncts.stream().filter(one -> !later.contains(one)).toList()));
      return Optional.of(
          later.isEmpty() ? taken : taken.raising(new Rel.Filter(rest, Logic.and(later))));
    }
  }

  private Optional<Taken> take(Rel.Join join) {
    return takeFromSide(join, join.left())
        .or(
            () ->
                join.kind() == JoinKind.INNER ? takeFromSide(join, join.right()) : Optional.empty())
        .filter(taken -> !isJoinedOnAnswers(taken.rest));
  }

  private Optional<Taken> takeFromSide(Rel.Join join, Rel side) {
    return split(side)
        .filter(taken -> isFree(join) && !Rels.isLateral(join) && !taken.isUsedBy(join.condition()))
        .map(
            taken ->
                new Taken(
                    taken.raised,
                    side == join.left()
                        ? Rels.rejoin(join, taken.rest, join.right())
                        : Rels.rejoin(join, join.left(), taken.rest)));
  }

  private Optional<Taken> split(Rel rel) {
    return switch (rel) {
      case Rel.Join join when costly.test(join) ->
          Optional.of(split(join.left()).orElse(new Taken(List.of(), join.left())).raising(join));
      case Rel.Compute _, Rel.Filter _ ->
          split(((Rel.Unary) rel).input()).flatMap(input -> input.through((Rel.Unary) rel));
      default -> Optional.empty();
    };
  }

  private static boolean isCostly(Rel.Join join) {
    return (searches(join)
            || ((join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI)
                && Rels.hasCalls(join)))
        && !Rels.anyTerm(join, Terms::isVolatile);
  }

  /** Whether a join makes calls for each left row, which cannot be deferred past it. */
  static boolean searches(Rel.Join join) {
    return join.kind() != JoinKind.INNER
        && join.kind() != JoinKind.FULL
        && (Terms.hasCalls(join.condition())
            || Terms.uses(join.condition(), Rels.answers(join.right()))
            || Rels.nodes(join.right()).stream()
                .anyMatch(
                    node ->
                        (node instanceof Rel.Filter
                                || node instanceof Rel.Aggregate
                                || node instanceof Rel.Window)
                            && Rels.hasCalls(node)));
  }

  /** Other calls can wait for the costly join, unless the rest needs them to find its rows. */
  private static boolean isJoinedOnAnswers(Rel rest) {
    return Rels.hasCalls(PruneUnused.apply(rest, List.of()));
  }

  /** Whether a node may see the rows that the costly join would have dropped. */
  private static boolean isFree(Rel node) {
    return Rels.terms(node).stream()
        .noneMatch(term -> Terms.isVolatile(term) || Terms.needsItsGuard(term));
  }
}
