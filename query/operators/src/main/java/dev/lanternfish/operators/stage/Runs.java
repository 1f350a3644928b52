package dev.lanternfish.operators.stage;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowOrder;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each run of rows that tie on some keys to a stage of its own. So a sort or an aggregate
 * whose input is in order puts out rows before that input ends, and a LIMIT can stop it.
 */
public final class Runs implements GroupedStage {
  private final List<SqlType> types;
  private final List<Integer> columns;
  private final RowOrder keys;
  private final Supplier<Stage> stages;
  private @Nullable Stage run;
  private Page firstRow = Pages.PAUSE;
  private long runRows;
  private long runPages;
  private long allRows;

  public Runs(List<SqlType> types, List<Integer> keys, Supplier<Stage> stages) {
    this.types = types;
    this.columns = keys;
    this.keys = RowOrder.ofKeys(types, keys);
    this.stages = stages;
  }

  /** For a stage that puts out each of its rows. Only a later row shows that a run has ended. */
  public Operator ofRows() {
    return new PacedOperator(
        this,
        row -> row.only(columns),
        lacking -> PacedOperator.inputFor(lacking, runRows, runPages));
  }

  /** For a stage that puts out one row. */
  public Operator ofGroups() {
    Search search = new Search();
    return new PacedOperator(
        this, row -> row.projected(columns), lacking -> search.nextRows(lacking, allRows));
  }

  @Override
  public Iterator<Page> add(Page page) {
    List<Page> parts = new ArrayList<>();
    for (int start = 0, end = 1; start < page.getPositionCount(); end++) {
      if (end == page.getPositionCount() || keys.compare(page, start, page, end) != 0) {
        parts.add(page.getRegion(start, end - start));
        start = end;
      }
    }
    return Pages.flatMap(
        parts.iterator(),
        part ->
            run != null && keys.compare(firstRow, 0, part, 0) == 0
                ? addToRun(part)
                : Pages.then(finish(), () -> startRun(part)));
  }

  private Iterator<Page> startRun(Page rows) {
    run = stages.get();
    firstRow = rows.getSingleValuePage(0);
    runRows = 0;
    runPages = 0;
    return addToRun(rows);
  }

  private Iterator<Page> addToRun(Page rows) {
    runRows += rows.getPositionCount();
    allRows += rows.getPositionCount();
    runPages++;
    return requireNonNull(run).add(rows);
  }

  @Override
  public Iterator<Page> finish() {
    Stage last = run;
    run = null;
    return last == null ? Pages.none() : last.finish();
  }

  @Override
  public boolean waitsFor(PendingFailure next) {
    return run != null && next.differsFrom(firstRow, types, columns);
  }
}
