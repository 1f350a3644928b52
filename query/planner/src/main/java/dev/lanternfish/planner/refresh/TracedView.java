package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.sql.bind.RowPlaces;
import java.util.List;
import java.util.Optional;

/**
 * A view's query, each of whose rows is made from one row or one group of a table. Its rows are
 * stored with a {@link dev.lanternfish.plan.Scan#TRACE_FILE trace}, by which a refresh finds those
 * that are out of date. See journal/refresh-by-rows.md.
 */
public sealed interface TracedView permits TracedRows, TracedGroups {
  /** Keeps rows for the later queries of a refresh. */
  interface Scratch {
    /** Runs a query that calls no model. Empty if it gives no rows. */
    Optional<ScanSource> store(String name, Query query);
  }

  /**
   * @param stale the places of the view's rows to delete
   * @param fresh the rows to add, with their trace
   */
  record Delta(Optional<RowPlaces> stale, Query fresh) {}

  /** What can be told of a {@link Delta} from the changed files alone. */
  sealed interface Preview {
    record Rows(Query fresh) implements Preview {}

    /**
     * @param count gives the number of groups that have gained a row
     */
    record Groups(Query count) implements Preview {}
  }

  TracedSource source();

  /**
   * The view's columns of which one is NULL wherever a call has failed. Empty if a failure may not
   * show.
   */
  List<Integer> answerColumns();

  /** All the view's rows, with their trace. */
  Query all();

  Delta delta(SourceChanges changes, ScanSource view, Scratch scratch);

  /** For EXPLAIN, which stores nothing. */
  Preview preview(SourceChanges changes, ScanSource view);

  /** Whether a row of the source may reach a call several times. */
  default boolean mayRepeatRows() {
    return Rels.nodes(all().rel()).stream()
        .anyMatch(node -> node instanceof Rel.Join || node instanceof Rel.Generate);
  }

  /** Whether a row is made from a group. */
  default boolean isGrouped() {
    return this instanceof TracedGroups;
  }

  static Rel.AggregateValue bigintAggregate(String function, Term... arguments) {
    return new Rel.AggregateValue(
        new Variable(function, SqlType.BIGINT),
        function,
        List.of(arguments),
        false,
        null,
        List.of());
  }
}
