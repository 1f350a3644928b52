package dev.lanternfish.planner.physical;

import com.google.common.collect.Iterables;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.DropConstantKeys;
import dev.lanternfish.planner.rewrite.ListedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a sort by the positions in a list that may be endless. The list streams past the other
 * side of each join instead, so a LIMIT gets its first rows without waiting for its last.
 *
 * <pre>
 * Sort by n                        Sort by n, in order already
 *   Join                             Join
 *     Scan                             Generate WITH ORDINALITY n
 *     Generate WITH ORDINALITY n       Scan
 * </pre>
 */
final class StreamedLists {
  private static final double MANY_PARTNERS = 100;
  private static final double MANY_PAIRS = 100_000_000;

  /** The joins that can hold either side. */
  private static final Set<JoinKind> REVERSIBLE =
      Set.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  /**
   * @param keys by how many of the sort's keys the rows are in order
   * @param unique whether no two rows tie on those
   */
  private record Streamed(Rel rel, int keys, boolean unique, boolean mayBeLong) {
    Streamed under(Rel node) {
      return new Streamed(Rels.withInput(node, rel), keys, unique, mayBeLong);
    }
  }

  private final List<Ordering> order;
  private final Estimator estimator;

  private StreamedLists(List<Ordering> order, Estimator estimator) {
    this.order = order;
    this.estimator = estimator;
  }

  /** The sort's rows, which one driver then gives in its order. Empty if it has to stay. */
  static Optional<Rel> inPlaceOf(Rel.Sort written, Estimator estimator) {
    if (written.presorted() > 0
        || !(DropConstantKeys.of(written) instanceof Rel.Sort sort)
        || sort.presorted() > 0) {
      return Optional.empty();
    }
    return new StreamedLists(sort.orderBy(), estimator)
        .streamed(sort.input())
        .filter(rows -> rows.keys > 0)
        .filter(rows -> rows.mayBeLong || estimator.of(sort).rows() > ListedRows.MOST_SORTED_ROWS)
        .map(
            rows ->
                rows.keys == sort.orderBy().size()
                    ? rows.rel
                    : new Rel.Sort(rows.rel, sort.orderBy(), rows.keys));
  }

  /** The same for the window that numbers the rows of a computed LIMIT. */
  static Rel numberedAsTheyCome(Rel rel, Function<Rel.Sort, Optional<Rel>> inPlaceOf) {
    return switch (rel) {
      case Rel.Compute compute ->
          Rels.withInput(rel, numberedAsTheyCome(compute.input(), inPlaceOf));
      case Rel.Join join ->
          Rels.rejoin(join, numberedAsTheyCome(join.left(), inPlaceOf), join.right());
      case Rel.Window window when window.partitionBy().isEmpty() && RowNumbers.areAllOf(window) ->
          inPlaceOf
              .apply(new Rel.Sort(window.input(), window.orderBy()))
              .<Rel>map(rows -> new Rel.Window(rows, List.of(), List.of(), window.calls()))
              .orElse(rel);
      default -> rel;
    };
  }

  /** A side that has no end cannot be held. */
  static Optional<Rel.Join> ledByEndlessSide(Rel.Join join) {
    return Optional.of(
            join.kind() == JoinKind.INNER && !ListedRows.hasNoEnd(join.left())
                ? Rels.rejoin(join, join.right(), join.left())
                : join)
        .filter(led -> led.kind() != JoinKind.FULL && ListedRows.hasNoEnd(led.left()));
  }

  private Optional<Streamed> streamed(Rel rel) {
    if (Rels.hasAtMostOneRow(rel)) {
      // The LIMIT brings the row into one driver.
      return Optional.of(
          new Streamed(rel instanceof Rel.Rows ? rel : new Rel.Limit(rel, 0, 1), 0, true, false));
    }
    return switch (rel) {
      case Rel.Rows rows when risesByFirstKey(rows) ->
          Optional.of(new Streamed(rel, 1, true, false));
      case Rel.Numbered(Rel rows, Variable id) when isKey(0, id) ->
          Optional.of(new Streamed(rel, 1, true, true)).filter(_ -> isRecursion(rows));
      case Rel.Numbered(Rel input, Variable id) ->
          streamed(input)
              .filter(rows -> isKey(rows.keys, id))
              .map(
                  rows ->
                      new Streamed(
                          Rels.withInput(rel, rows.rel), rows.keys + 1, true, rows.mayBeLong));
      case Rel.SetOperation union when risesByFirstKey(union) -> Optional.of(inTurn(union));
      case Rel.Generate generate ->
          streamed(generate.input()).map(rows -> generated(generate, rows));
      case Rel.Join join when join.kind() == JoinKind.INNER ->
          joined(join).or(() -> joined(Rels.rejoin(join, join.right(), join.left())));
      case Rel.Join join when join.kind() != JoinKind.FULL -> joined(join);
      case Rel.Filter _, Rel.Compute _, Rel.Barrier _, Rel.Limit _ ->
          streamed(((Rel.Unary) rel).input()).map(rows -> rows.under(rel));
      case Rel.Window window when window.partitionBy().isEmpty() && window.orderBy().isEmpty() ->
          streamed(window.input()).map(rows -> rows.under(rel));
      case Rel.Sort sort ->
          streamed(sort.input()).filter(rows -> order.subList(0, rows.keys).equals(sort.orderBy()));
      default -> Optional.empty();
    };
  }

  /** Each branch gets a sort of its own, which may be left out in its turn. */
  private Streamed inTurn(Rel.SetOperation union) {
    List<Ordering> keys =
        order.stream()
            .takeWhile(
                key -> key.value() instanceof Variable column && union.variables().contains(column))
            .toList();
    List<Query> branches = new ArrayList<>();
    for (Query branch : union.branches()) {
      List<Ordering> own =
          keys.stream()
              .map(key -> key.withValue(Terms.substitute(key.value(), union.columnsOf(branch))))
              .toList();
      branches.add(
          new Query(DropConstantKeys.of(new Rel.Sort(branch.rel(), own)), branch.outputs()));
    }
    return new Streamed(
        new Rel.Sort(
            new Rel.SetOperation(union.kind(), branches, union.variables()), keys, keys.size()),
        keys.size(),
        false,
        true);
  }

  private Streamed generated(Rel.Generate generate, Streamed rows) {
    boolean numbers = rows.unique && isKey(rows.keys, generate.ordinal());
    return new Streamed(
        Rels.withInput(generate, rows.rel),
        numbers ? rows.keys + 1 : rows.keys,
        numbers,
        rows.mayBeLong || ListedRows.mayBeEndless(generate));
  }

  private Optional<Streamed> joined(Rel.Join join) {
    return streamed(join.left())
        .filter(rows -> rows.keys > 0 && !holdsLeft(join))
        .map(
            rows ->
                new Streamed(
                    new Rel.Sort(
                        Rels.rejoin(join, rows.rel, join.right()),
                        order.subList(0, rows.keys),
                        rows.keys),
                    rows.keys,
                    rows.unique
                        && (!join.kind().putsOutPairs() || Rels.hasAtMostOneRow(join.right())),
                    rows.mayBeLong || multiplies(join)));
  }

  /** Whether a left join could make too many pairs to sort. Its estimate may be far too low. */
  private boolean multiplies(Rel.Join join) {
    return join.kind() == JoinKind.LEFT
        && !Rels.hasAtMostOneRow(join.right())
        && Math.max(rows(join.left()), ListedRows.longestSeries(join.left())) * rows(join.right())
            > MANY_PAIRS;
  }

  private double rows(Rel rel) {
    return estimator.of(rel).rows();
  }

  /** Most lists of unknown length are short, and not worth bringing a large table to one node. */
  private boolean holdsLeft(Rel.Join join) {
    return REVERSIBLE.contains(join.kind())
        && (join.kind() == JoinKind.INNER || FirstPartners.hasKey(join))
        && rows(join) <= MANY_PARTNERS * rows(join.right())
        && bytes(join.right()) > Math.max(Estimate.MAX_HELD_BYTES, bytes(join.left()));
  }

  private double bytes(Rel rel) {
    return estimator.of(rel).bytes(Rels.variables(rel));
  }

  private boolean isKey(int index, @Nullable Variable position) {
    return position != null
        && index < order.size()
        && order.get(index).equals(Ordering.ascending(position));
  }

  private boolean risesByFirstKey(Rel.Rows rows) {
    int column = Iterables.indexOf(rows.variables(), variable -> isKey(0, variable));
    return column >= 0 && rise(rows.rows().stream().map(row -> row.get(column)).toList());
  }

  /** A union of tables is sorted sooner on all workers. */
  private boolean risesByFirstKey(Rel.SetOperation union) {
    int column = Iterables.indexOf(union.variables(), variable -> isKey(0, variable));
    return column >= 0
        && Rels.nodes(union).stream().anyMatch(ListedRows::mayBeEndless)
        && rise(
            union.branches().stream()
                .map(branch -> definition(branch.outputs().get(column), branch.rel()))
                .toList());
  }

  private static Term definition(Term value, Rel rows) {
    return switch (rows) {
      case Rel.Compute compute ->
          definition(
              Terms.substitute(value, Terms.definitions(compute.assignments())), compute.input());
      case Rel.Unary node when Rels.keepsOrder(node) || node instanceof Rel.Sort ->
          definition(value, node.input());
      default -> value;
    };
  }

  private static boolean rise(List<Term> values) {
    long last = Long.MIN_VALUE;
    for (Term value : values) {
      if (!(value instanceof Term.Literal(_, Long position)) || position <= last) {
        return false;
      }
      last = position;
    }
    return true;
  }

  private static boolean isRecursion(Rel rel) {
    return switch (rel) {
      case Rel.Filter _, Rel.Compute _ -> isRecursion(((Rel.Unary) rel).input());
      // A subquery that runs for each outer value is joined to that one row.
      case Rel.Join join ->
          !Rels.free(join).isEmpty()
              && ledByEndlessSide(join)
                  .filter(
                      led ->
                          led.kind() == JoinKind.INNER
                              && Rels.hasAtMostOneRow(led.right())
                              && isRecursion(led.left()))
                  .isPresent();
      default -> rel instanceof Rel.Recursive;
    };
  }
}
