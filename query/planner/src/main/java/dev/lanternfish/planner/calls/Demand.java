package dev.lanternfish.planner.calls;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a LIMIT wants of a relation: its first {@code rows} rows in some order. Every rule that
 * stops calls early, and EXPLAIN, learn from {@link #on} how far down a plan that reaches.
 *
 * <pre>
 * Limit 10
 *   Sort by id, topic      10 rows
 *     Join on answer       10 rows by id, topic
 *       Calls              10 rows by id. The sort is left to order the ties
 *         Aggregate by id  10 rows by id
 *           Scan           10 groups by id
 * </pre>
 *
 * @param rows {@link Limit#ALL} if no LIMIT is above, or if something in between needs every row
 * @param exact whether each row reaches the LIMIT, so that none need be asked about in advance
 * @param limited whether some rows will go unread, even if the LIMIT cannot pace them
 * @param clause what needs the order. Empty if nothing does.
 * @param obstacle what needs every row, though a LIMIT is above
 */
public record Demand(
    long rows,
    List<Ordering> order,
    boolean exact,
    boolean limited,
    String clause,
    @Nullable Obstacle obstacle) {
  public static final Demand ALL = new Demand(Limit.ALL, List.of(), false, false, "", null);

  /** That of a reader which may stop early, and cannot pace the rows. */
  private static final Demand READ_IN_PART =
      new Demand(Limit.ALL, List.of(), false, true, "", null);

  private static final String GROUPS = "GROUP BY, DISTINCT or an aggregate";

  /** Sorting this many rows takes about as long as one call's share of a large quota. */
  private static final double ROWS_FOR_A_CALL = 100;

  /** What a LIMIT that is not a constant is taken to be, for estimates. */
  private static final long UNKNOWN_COUNT = 10;

  /** This many are sorted in no time. */
  private static final double FEW_ROWS = 100_000;

  /**
   * How a node streams.
   *
   * @param input what it then wants of its input
   * @param keptKeys how many keys of the wanted order its rows have, if its input has all of its
   *     own
   */
  record Step(Demand input, int keptKeys) {}

  public static Demand first(long rows) {
    return new Demand(rows, List.of(), true, true, "", null);
  }

  /**
   * That of a client. It may ask for more later, so the count is only good for estimates.
   *
   * @param rows how many it asks for at first
   */
  public static Demand ofClient(long rows) {
    return rows == Limit.ALL ? ALL : first(rows);
  }

  public boolean isPaced() {
    return rows != Limit.ALL;
  }

  /**
   * Whether so many calls are worth listing and sorting so many rows, so that a LIMIT can stop
   * them.
   */
  public static boolean isWorthSorting(double rows, double calls) {
    return rows <= Math.max(FEW_ROWS, calls * ROWS_FOR_A_CALL);
  }

  /** The demand on one of a node's inputs. */
  public Demand on(Rel node, Rel input, Estimator estimator) {
    return through(node, input, estimator).input;
  }

  Step through(Rel node, Rel input, Estimator estimator) {
    if (node instanceof Rel.Limit limit && passes(limit)) {
      return new Step(
          new Demand(LongMath.saturatedAdd(limit.offset(), rows), List.of(), exact, true, "", null),
          sharedKeys(Rels.order(limit)));
    }
    if (node instanceof Rel.Cutoff cutoff && Rels.free(cutoff).isEmpty()) {
      return new Step(
          new Demand(
              UNKNOWN_COUNT,
              List.of(Ordering.ascending(cutoff.position())),
              true,
              true,
              "ORDER BY",
              null),
          0);
    }
    // A LIMIT that runs again for each outer row or round has no one stream to pace.
    if (node instanceof Rel.Limit limit && limit.count() != Limit.ALL) {
      return Rels.free(limit).isEmpty()
          ? new Step(first(limit.rowsRead()), 0)
          : new Step(READ_IN_PART, 0);
    }
    if (!isPaced()) {
      List<Ordering> keys = node instanceof Rel.Sort sort ? sort.orderBy() : order;
      return new Step(
          new Demand(
              rows, keys, false, limited && !(node instanceof Rel.Aggregate), clause, obstacle),
          0);
    }
    return switch (node) {
      case Rel.Filter _ -> inexact().keeping(order);
      case Rel.Compute compute -> keeping(substitute(order, compute.assignments()));
      case Rel.Calls _, Rel.Generate _, Rel.Numbered _ -> keeping(knownIn(input, order));
      case Rel.Barrier _ ->
          keeping(order.stream().takeWhile(key -> Terms.cannotFail(key.value())).toList());
      case Rel.Sort sort -> sortedBy(sort.orderBy(), sharedKeys(sort.orderBy()), "ORDER BY");
      case Rel.Join join -> throughJoin(join, input, estimator);
      case Rel.Aggregate aggregate -> throughGroups(aggregate, estimator);
      case Rel.Window window -> throughWindow(window, estimator);
      case Rel.FirstPassing first -> throughFirstPassing(first, estimator);
      case Rel.Expand _ -> blocked(Obstacle.GROUPING_SETS);
      case Rel.Limit _ -> blocked(Obstacle.OFFSET);
      case Rel.Cutoff _, Rel.OfTrials _ -> new Step(unpaced(), 0);
      case Rel.SetOperation _ -> blocked(Obstacle.UNION);
      case Rel.Recursive _ -> blocked(Obstacle.RECURSION);
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.LastRound _ ->
          throw new IllegalArgumentException("a leaf has no input");
    };
  }

  /** Whether this goes on below another LIMIT, whose own order decides which rows it keeps. */
  boolean passes(Rel.Limit limit) {
    return rows < limit.count()
        && (order.isEmpty() || sharedKeys(Rels.order(limit)) > 0)
        && Rels.free(limit).isEmpty();
  }

  /** Whether the LIMIT can pace a node that takes these rows in order, and streams. */
  boolean canPace(Rel input) {
    return isPaced() && keeping(knownIn(input, order)).input.isPaced();
  }

  Demand unpaced() {
    return new Demand(Limit.ALL, order, false, true, clause, null);
  }

  private Step throughJoin(Rel.Join join, Rel side, Estimator estimator) {
    Rel other = side == join.left() ? join.right() : join.left();
    boolean full = join.kind() == JoinKind.FULL;
    if (side != join.left() && !full && (join.kind() != JoinKind.INNER || Rels.isLateral(join))) {
      return blocked(Obstacle.HELD_SIDE);
    }
    if (!estimator.of(other).isWorthHolding(Rels.variables(other), estimator.of(side).rows())) {
      return blocked(Obstacle.LARGE_SIDE);
    }
    List<Ordering> keys = knownIn(side, order);
    if (keys.isEmpty() && join.kind() == JoinKind.INNER) {
      keys = knownIn(side, substitute(order, equalColumns(join, other, side)));
    }
    if (full && !keys.isEmpty()) {
      // The other side's rows without a partner come last, with NULL in this side's columns.
      if (keys.getFirst().nullsFirst() || !(keys.getFirst().value() instanceof Variable)) {
        return blocked(Obstacle.HELD_SIDE);
      }
      keys = keys.subList(0, 1);
    }
    return keys.isEmpty() && !order.isEmpty()
        ? blocked(Obstacle.SORTED_BY_OTHER_SIDE)
        : (join.kind().keepsEveryLeftRow() ? this : inexact()).keeping(keys);
  }

  /** The columns of one side of an inner join that have the same value as one of the other. */
  private static List<Assignment> equalColumns(Rel.Join join, Rel from, Rel to) {
    List<Assignment> equal = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(join.condition())) {
      if (Equality.between(conjunct, Rels.variables(from), Rels.variables(to)).orElse(null)
              instanceof Equality(Variable column, Variable value, _)
          && column.type().equals(value.type())) {
        equal.add(new Assignment(column, value));
      }
    }
    return equal;
  }

  /** The rows are sorted into their groups. A gate has to do that anyway. */
  private Step throughGroups(Rel.Aggregate aggregate, Estimator estimator) {
    Rel rows =
        GatedCalls.of(aggregate).map(gated -> gated.calls().input()).orElse(aggregate.input());
    boolean gated = rows != aggregate.input() || rows instanceof Rel.FirstPassing;
    if (!gated && !leavesOutGroups(rows, aggregate.keyValues(), estimator)) {
      return new Step(new Demand(Limit.ALL, List.of(), false, false, GROUPS, Obstacle.GROUPS), 0);
    }
    // A key that tells 5.0 from 5.00 would tear their group.
    List<Ordering> sameInGroup =
        order.stream()
            .takeWhile(
                key ->
                    key.value() instanceof Variable
                        || Terms.variables(key.value()).stream()
                            .noneMatch(used -> used.type().hasSpellings()))
            .toList();
    List<Ordering> ofGroups = knownIn(rows, substitute(sameInGroup, aggregate.keys()));
    return inexact()
        .sortedBy(withKeys(ofGroups, aggregate.keyValues(), List.of()), ofGroups.size(), GROUPS);
  }

  private Step throughWindow(Rel.Window window, Estimator estimator) {
    WindowOrder rows = WindowOrder.of(window, order);
    boolean streams =
        window.calls().stream().allMatch(call -> WindowOrder.needsOnlyNearRows(window, call))
            || leavesOutGroups(window.input(), window.partitionBy(), estimator);
    // Only the window's own sort puts peers in order.
    return streams && window.calls().stream().allMatch(call -> call.peerOrder().isEmpty())
        ? sortedBy(rows.keys(), rows.keptKeys(), "a window function")
        : blocked(Obstacle.WINDOW);
  }

  private Step throughFirstPassing(Rel.FirstPassing first, Estimator estimator) {
    List<Term> keys = first.partitionBy();
    if (keys.isEmpty()
        || first.constantCount().isEmpty()
        || estimator.of(first.input()).distinct(keys) * first.constantCount().getAsLong() <= rows) {
      return blocked(Obstacle.FIRST_OF_EACH_GROUP);
    }
    List<Ordering> ofGroups = order.stream().takeWhile(key -> keys.contains(key.value())).toList();
    return inexact().sortedBy(withKeys(ofGroups, keys, first.orderBy()), ofGroups.size(), GROUPS);
  }

  /**
   * Whether there may be more groups than the LIMIT reads rows, by the keys that are no answers.
   */
  boolean leavesOutGroups(Rel input, List<Term> keys, Estimator estimator) {
    Set<Variable> answers = Rels.answers(input);
    List<Term> plain =
        keys.stream().filter(key -> !Terms.hasCalls(key) && !Terms.uses(key, answers)).toList();
    return estimator.of(input).distinct(plain) > rows;
  }

  /** For a node that keeps the order of its input, which can be sorted by these first keys. */
  private Step keeping(List<Ordering> keys) {
    return sortedBy(keys, keys.size(), clause);
  }

  /** Rows that tie on the kept keys are sorted later, so one key is enough. */
  private Step sortedBy(List<Ordering> keys, int keptKeys, String own) {
    return keptKeys == 0 && !order.isEmpty()
        ? blocked(Obstacle.SORTED_BY_ANSWERS)
        : new Step(
            new Demand(rows, keys, exact, true, keptKeys == 0 ? own : clause, null), keptKeys);
  }

  private Step blocked(Obstacle why) {
    return new Step(new Demand(Limit.ALL, order, false, true, clause, why), 0);
  }

  private Demand inexact() {
    return new Demand(rows, order, false, limited, clause, obstacle);
  }

  private int sharedKeys(List<Ordering> other) {
    return (int)
        IntStream.range(0, Math.min(order.size(), other.size()))
            .takeWhile(i -> order.get(i).equals(other.get(i)))
            .count();
  }

  private static List<Ordering> withKeys(
      List<Ordering> first, List<Term> keys, List<Ordering> last) {
    List<Term> placed = first.stream().map(Ordering::value).toList();
    Stream<Ordering> rest =
        keys.stream().filter(key -> !placed.contains(key)).map(Ordering::ascending);
    return Streams.concat(first.stream(), rest, last.stream()).toList();
  }

  private static List<Ordering> substitute(List<Ordering> order, List<Assignment> assignments) {
    Map<Variable, Term> definitions = Terms.definitions(assignments);
    definitions.values().removeIf(value -> !Terms.canInline(value));
    return order.stream()
        .map(key -> key.withValue(Terms.inline(key.value(), definitions).orElse(key.value())))
        .toList();
  }

  /** The first keys of an order that a relation can be sorted by. */
  private static List<Ordering> knownIn(Rel rel, List<Ordering> order) {
    Set<Variable> variables = Rels.variables(rel);
    return order.stream()
        .takeWhile(
            key ->
                variables.containsAll(Terms.variables(key.value()))
                    && !Terms.isVolatile(key.value())
                    && !Terms.needsItsGuard(key.value()))
        .toList();
  }
}
