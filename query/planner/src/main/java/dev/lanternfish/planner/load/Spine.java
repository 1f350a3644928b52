package dev.lanternfish.planner.load;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * The nodes through which the rows of a call with {@code only_new} reach the write.
 *
 * @param nodes from the statement's root down to the call's scan
 */
public record Spine(Query statement, List<Rel> nodes) {
  /**
   * Empty if the statement has no such call. It fails unless there is just one, which is read once,
   * in a place from which each row can be written.
   */
  public static Optional<Spine> of(Query statement, Predicate<ScanSource> isLoad) {
    var readings = new Readings(isLoad);
    int count = readings.in(new Rel.Compute(statement.rel(), LoadPlan.assigned(statement)));
    if (count == 0) {
      return Optional.empty();
    }
    if (count > 1) {
      throw refusal(
          "a statement may have one call with only_new, and may read it once: give each call a statement of its own, or load the rows into a staging table. To compare files, read their path without only_new in a subquery");
    }
    List<Rel> nodes = new ArrayList<>(List.of(statement.rel()));
    while (!(nodes.getLast() instanceof Rel.Scan)) {
      Rel node = nodes.getLast();
      Rel next =
          (node instanceof Rel.Shared reader ? List.of(reader.query().rel()) : Rels.inputs(node))
              .stream()
                  .filter(input -> readings.in(input) > 0)
                  .findFirst()
                  .orElseThrow(() -> misplaced("in a subquery"));
      requireFeeds(node, next);
      nodes.add(next);
    }
    return Optional.of(new Spine(statement, nodes));
  }

  private static void requireFeeds(Rel node, Rel input) {
    switch (node) {
      case Rel.Join join
          when join.kind() == JoinKind.FULL
              || join.kind() == (isSame(input, join.left()) ? JoinKind.RIGHT : JoinKind.LEFT) ->
          throw misplaced("on the optional side of an outer join");
      case Rel.SetOperation set
          when (set.kind() == Rel.SetKind.EXCEPT || set.kind() == Rel.SetKind.EXCEPT_ALL)
              && isSame(input, set.branches().getLast().rel()) ->
          throw misplaced("after EXCEPT");
      case Rel.Recursive _ -> throw misplaced("in a recursive query");
      case Rel.Limit _ -> throw misplaced("under a LIMIT");
      default -> {}
    }
  }

  private static SqlException misplaced(String place) {
    return refusal(
        "a call with only_new may not stand %s, where its rows might never be written: load them into a staging table, and read that"
            .formatted(place));
  }

  static SqlException refusal(String message) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
  }

  public ScanSource.Files source() {
    return (ScanSource.Files) scan().source();
  }

  Rel.Scan scan() {
    return (Rel.Scan) nodes.getLast();
  }

  /** The statement with these nodes rebuilt, lowest first. The rule gets each as it was and is. */
  Query rebuild(BinaryOperator<Rel> rule) {
    Rel rebuilt = rule.apply(scan(), scan());
    for (int i = nodes.size() - 2; i >= 0; i--) {
      Rel node = nodes.get(i);
      Rel before = nodes.get(i + 1);
      Rel after = rebuilt;
      rebuilt =
          rule.apply(
              node,
              node instanceof Rel.Shared reader
                  ? reader.of(reader.query().with(after))
                  : Rels.mapInputs(node, input -> isSame(input, before) ? after : input));
    }
    return new Query(rebuilt, statement.outputs());
  }

  /** Equality would compare whole plans. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(Rel one, Rel other) {
    return one == other;
  }

  /** Counts how often a relation reads such calls, up to two. */
  private static final class Readings {
    private final Predicate<ScanSource> isLoad;
    private final Map<SharedQuery, Integer> shared = new HashMap<>();

    Readings(Predicate<ScanSource> isLoad) {
      this.isLoad = isLoad;
    }

    int in(Rel rel) {
      int count = 0;
      for (Rel node : Rels.allNodes(rel)) {
        if (node instanceof Rel.Scan scan && isLoad.test(scan.source())) {
          count++;
        } else if (node instanceof Rel.Shared reader) {
          count += in(reader.query());
        }
      }
      return Math.min(count, 2);
    }

    private int in(SharedQuery query) {
      Integer count = shared.get(query);
      if (count == null) {
        count = in(query.rel());
        shared.put(query, count);
      }
      return count;
    }
  }
}
