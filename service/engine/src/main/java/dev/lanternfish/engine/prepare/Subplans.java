package dev.lanternfish.engine.prepare;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs queries on a statement's behalf, under its snapshot, budgets and cancel. */
public interface Subplans {
  PlannedQuery plan(Query query);

  /**
   * @param inputs the rows of the sources that only this query has, by name
   */
  void run(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Purpose purpose, Consumer<Page> rows);

  /**
   * Begins again if a worker is lost, even after rows have come.
   *
   * @param forget drops the rows that have come so far
   */
  void runWithReplay(PlannedQuery plan, Purpose purpose, Runnable forget, Consumer<Page> rows);

  /** Runs a plan that makes no call. */
  default void run(PlannedQuery plan, Consumer<Page> rows) {
    run(plan, Map.of(), new Purpose(Purpose.Kind.SAMPLE, Map.of()), rows);
  }

  /** Of a plan that makes no call, and gives at most one. */
  default Optional<List<Term.Literal>> firstRow(PlannedQuery plan, List<SqlType> types) {
    List<Page> pages = new ArrayList<>();
    run(plan, pages::add);
    return pages.stream()
        .filter(page -> page.getPositionCount() > 0)
        .findFirst()
        .map(
            page ->
                IntStream.range(0, types.size())
                    .mapToObj(
                        i ->
                            new Term.Literal(
                                types.get(i), Values.read(types.get(i), page.getBlock(i), 0)))
                    .toList());
  }

  /** Whether the statement's own calls may be bought at a discount, which a subplan's never are. */
  boolean hasDeadline();

  /** Any thread may call it. */
  void checkNotCancelled();

  ModelSettings.Cache cache();

  /** What a job's first run made under this name. Other statements just make it. */
  byte[] once(String name, Supplier<byte[]> make);

  /** Empty unless the statement refreshes a materialized view. */
  Optional<ViewDecisions> view();
}
