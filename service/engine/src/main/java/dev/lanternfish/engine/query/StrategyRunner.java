package dev.lanternfish.engine.query;

import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.estimate.StatementEstimates;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.engine.prepare.ViewDecisions;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.proxy.StatementProxies;
import dev.lanternfish.engine.recall.RecallJoin;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a plan between the preliminary steps and the checks of its {@link Strategy strategies}. */
record StrategyRunner(StatementScope scope, Executions executions) implements Subplans {
  private static final int MOST_REPLAYS = 3;

  /** The stream fails at its end if a decision is refuted. */
  RowStream stream(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    return stream(plan, inputs, strategies(plan, scope::remark));
  }

  /**
   * For a client that wants all rows now. A lone estimate is first tried at its first rates, which
   * spares it a plan and a pass over the table unless many of its texts are NULL.
   */
  RowStream streamAll(PlannedQuery plan) {
    if (StatementEstimates.mayBeTentative(plan)) {
      List<String> remarks = new ArrayList<>();
      try {
        List<Page> pages = new ArrayList<>();
        stream(plan, Map.of(), strategies(plan, remarks::add, true)).forEach(pages::add);
        remarks.forEach(scope::remark);
        Iterator<Page> left = pages.iterator();
        return () -> left.hasNext() ? left.next() : null;
      } catch (SqlException e) {
        if (e.state() != SqlState.NO_DATA_FOUND) {
          throw e;
        }
        checkNotCancelled();
        scope.tracked().detach();
      }
    }
    return stream(plan, Map.of());
  }

  /** All the pages. If a decision is refuted, it runs the plan again without any. */
  List<Page> collect(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    try (var claim = new Heap.Claim()) {
      return collect(plan, inputs, claim);
    }
  }

  private List<Page> collect(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Heap.Claim claim) {
    Strategies strategies = strategies(plan, scope::remark);
    List<Page> pages = new ArrayList<>();
    // A write gives a row for each of its files, of which there may be too many.
    Consumer<Page> keep =
        page -> {
          claim.add(page.getSizeInBytes());
          pages.add(page);
        };
    try {
      stream(plan, inputs, strategies).forEach(keep);
    } catch (Strategy.Refuted refuted) {
      scope.remark(refuted.getMessage() + "; starting again without it");
      strategies.all.forEach(Strategy::withdraw);
      pages.clear();
      PlannedQuery again = plan;
      for (Strategy strategy : neverRefuted(_ -> {}, false)) {
        again = strategy.prepare(again);
      }
      executions.start(again, inputs, strategies.purpose.get()).forEach(keep);
    }
    return pages;
  }

  /**
   * @param describe gives the lines of a plan, which the strategies' remarks follow
   */
  List<String> explain(PlannedQuery plan, Function<PlannedQuery, List<String>> describe) {
    List<String> lines = new ArrayList<>();
    List<Strategy> strategies = strategies(plan, lines::add).all;
    PlannedQuery shown = plan;
    for (Strategy strategy : strategies) {
      shown = strategy.preview(shown);
    }
    lines.addAll(0, describe.apply(shown));
    for (Strategy strategy : strategies) {
      strategy.explain(shown);
    }
    return lines;
  }

  private RowStream stream(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Strategies strategies) {
    PlannedQuery prepared = plan;
    for (Strategy strategy : strategies.all) {
      prepared = strategy.prepare(prepared);
    }
    RowStream rows = executions.start(prepared, inputs, strategies.purpose.get());
    return new RowStream() {
      @Override
      public @Nullable Page next() {
        Page page = rows.next();
        if (page == null) {
          strategies.all.forEach(Strategy::verify);
        }
        return page;
      }

      @Override
      public void want(long totalRows) {
        rows.want(totalRows);
      }
    };
  }

  @Override
  public PlannedQuery plan(Query query) {
    return executions.plan(query, null, Long.MAX_VALUE);
  }

  @Override
  public void run(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Purpose purpose, Consumer<Page> rows) {
    executions.start(plan, inputs, purpose).forEach(rows);
  }

  @Override
  public void runWithReplay(
      PlannedQuery plan, Purpose purpose, Runnable forget, Consumer<Page> rows) {
    for (int replays = 0; ; replays++) {
      try {
        run(plan, Map.of(), purpose, rows);
        return;
      } catch (SqlException e) {
        if (e.state() != SqlState.SERIALIZATION_FAILURE || replays == MOST_REPLAYS) {
          throw e;
        }
        checkNotCancelled();
        scope.tracked().detach();
        forget.run();
      }
    }
  }

  @Override
  public boolean hasDeadline() {
    return !scope.caller().advancePurchase().equals(AdvancePurchase.NONE);
  }

  @Override
  public void checkNotCancelled() {
    scope.tracked().checkNotCancelled();
  }

  @Override
  public ModelSettings.Cache cache() {
    return scope.caller().settings().models().cache();
  }

  @Override
  public byte[] once(String name, Supplier<byte[]> make) {
    return scope.caller().once(name, make);
  }

  @Override
  public Optional<ViewDecisions> view() {
    return Optional.ofNullable(scope.refresh()).map(Refresh::decisions);
  }

  /**
   * @param all in the order of the phases that they resume after, since resuming undoes later
   *     decisions
   * @param purpose what they have to report with the statement's own plan
   */
  private record Strategies(List<Strategy> all, Supplier<Purpose> purpose) {}

  private Strategies strategies(PlannedQuery plan, Consumer<String> remarks) {
    return strategies(plan, remarks, false);
  }

  private Strategies strategies(PlannedQuery plan, Consumer<String> remarks, boolean tentative) {
    var proxies =
        new StatementProxies(
            new ProxyStore(scope.services().storage().store()),
            this,
            () -> scope.login() + "/" + scope.payer().id(),
            scope.caller().now(),
            scope.caller().settings().timeZone(),
            remarks,
            plan.showsRows());
    return new Strategies(
        Stream.concat(neverRefuted(remarks, tentative).stream(), Stream.of(proxies)).toList(),
        proxies::purpose);
  }

  /** A second run keeps these, since it would be costly to go without them. */
  private List<Strategy> neverRefuted(Consumer<String> remarks, boolean tentative) {
    return List.of(
        new StatementEstimates(this, remarks, tentative),
        new ViewCounts(scope, this),
        new SameRowsForBatches(this),
        new IndexStrategy(scope, this, remarks),
        new RecallJoin(this, remarks));
  }
}
