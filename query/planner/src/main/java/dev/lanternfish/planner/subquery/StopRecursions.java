package dev.lanternfish.planner.subquery;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a correlated subquery wants only the first row of a recursion that passes a test, no round
 * goes on from such a row. The recursion will run for all outer rows at once, and so cannot be
 * stopped from above. Where several are wanted, a path ends once it has that many.
 *
 * <pre>
 * Limit 1                   Limit 1
 *   Filter n % 4 = 0          Filter n % 4 = 0
 *     Recursive                 Recursive
 *       start                     start
 *       Compute n + 1             Compute n + 1
 *         LastRound                 Filter NOT n % 4 = 0
 *                                     LastRound
 * </pre>
 */
public final class StopRecursions {
  private StopRecursions() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Limit limit && limit.count() != Limit.ALL
                ? Rels.withInput(
                    limit, untilEnoughPass(limit.input(), Logic.TRUE, limit.rowsRead()))
                : Rels.mapTerms(node, StopRecursions::inSearches));
  }

  private static Term inSearches(Term term) {
    if (term instanceof Term.Subquery(var kind, Rel query, Term value)) {
      return new Term.Subquery(
          kind,
          kind == Term.Subquery.Kind.ANY ? untilEnoughPass(query, value, 1) : query,
          inSearches(value));
    }
    return Terms.hasSubquery(term) ? term.mapArguments(StopRecursions::inSearches) : term;
  }

  private static Rel untilEnoughPass(Rel rows, Term test, long wanted) {
    if (!(base(rows) instanceof Rel.Recursive recursive) || Rels.free(recursive).isEmpty()) {
      return rows;
    }
    Rel tests = new Rel.Filter(withBase(rows, Rel.ONE_ROW), test);
    if (Rels.hasCalls(tests) || Rels.draws(tests) || !Sharing.canCopy(tests)) {
      return rows;
    }
    if (wanted > 1) {
      return counting(recursive, tests, wanted)
          .map(counted -> withBase(rows, counted))
          .orElse(rows);
    }
    UnaryOperator<Rel> stop =
        node ->
            node instanceof Rel.LastRound last && last.round().equals(recursive.round())
                ? failing(last, recursive.variables(), tests)
                : node;
    Query step = new Query(Rels.rewrite(recursive.step().rel(), stop), recursive.step().outputs());
    return withBase(
        rows,
        new Rel.Recursive(
            recursive.start(), step, recursive.variables(), recursive.round(), recursive.repeat()));
  }

  /**
   * The last round's rows that do not pass the tests, which are in terms of the recursion's
   * columns.
   */
  private static Rel failing(Rel.LastRound last, List<Variable> columns, Rel tests) {
    return readsAll(last, columns)
        ? new Rel.Filter(last, Logic.not(passes(last, columns, tests)))
        : last;
  }

  /**
   * Each row counts its ancestors that pass. Under UNION that would tell equal rows apart, and a
   * cycle would no longer end.
   */
  private static Optional<Rel> counting(Rel.Recursive recursive, Rel tests, long wanted) {
    List<Variable> columns = recursive.variables();
    List<Rel> readers =
        Rels.allNodes(recursive.step().rel()).stream()
            .filter(node -> Rels.terms(node).contains(recursive.round()))
            .toList();
    if (recursive.distinct()
        || readers.size() != 1
        || !(readers.getFirst() instanceof Rel.LastRound last)
        || !readsAll(last, columns)) {
      return Optional.empty();
    }
    Variable before = new Variable("passed", SqlType.BIGINT);
    Assignment now =
        Assignment.of(
            "passed",
            new Term.Call(
                "+",
                List.of(
                    before,
                    Logic.choose(passes(last, columns, tests), Terms.bigint(1), Terms.bigint(0))),
                SqlType.BIGINT));
    Rel counted =
        new Rel.Compute(
            new Rel.LastRound(
                last.round(),
                append(last.variables(), before),
                append(last.positions(), columns.size())),
            List.of(now));
    Rel goingOn = new Rel.Filter(counted, Logic.compare(now.variable(), "<", Terms.bigint(wanted)));
    Rel step = Rels.rewrite(recursive.step().rel(), node -> node.equals(last) ? goingOn : node);
    boolean rowByRow =
        Rels.nodes(step).stream()
            .noneMatch(node -> node instanceof Rel.Window || node instanceof Rel.Limit);
    return rowByRow && Rels.variables(step).contains(now.variable())
        ? Optional.of(
            new Rel.Recursive(
                new Query(
                    recursive.start().rel(), append(recursive.start().outputs(), Terms.bigint(0))),
                new Query(step, append(recursive.step().outputs(), now.variable())),
                append(columns, before.fresh()),
                recursive.round(),
                recursive.repeat()))
        : Optional.empty();
  }

  private static <T> List<T> append(List<T> items, T last) {
    return Stream.concat(items.stream(), Stream.of(last)).toList();
  }

  private static boolean readsAll(Rel.LastRound last, List<Variable> columns) {
    return last.positions().equals(IntStream.range(0, columns.size()).boxed().toList());
  }

  private static Term passes(Rel.LastRound last, List<Variable> columns, Rel tests) {
    Rel row = new Rel.Compute(Rel.ONE_ROW, Assignment.zip(columns, last.variables()));
    return new Term.Subquery(
        Term.Subquery.Kind.ANY, Rels.copy(withBase(tests, row), new HashMap<>()), Logic.TRUE);
  }

  /** What lies below the nodes that only compute and test each row. */
  private static Rel base(Rel rel) {
    return rel instanceof Rel.Compute || rel instanceof Rel.Filter
        ? base(((Rel.Unary) rel).input())
        : rel;
  }

  private static Rel withBase(Rel rel, Rel base) {
    return base(rel) == rel ? base : Rels.mapInputs(rel, input -> withBase(input, base));
  }
}
