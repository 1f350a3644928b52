package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.Planner;
import dev.lanternfish.planner.keys.EarlierKeys;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.scheduler.CoordinatorRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.TimeAccount;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.tables.backup.Totals;
import io.trino.spi.Page;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans a statement's queries, and starts each plan as it is, under the statement's cancel.
 *
 * @param learnsOrder whether the result's searches may be {@link LearnedSearches}
 */
public record Executions(StatementScope scope, boolean learnsOrder) {
  private static final int BULK_ROWS = 1000;
  private static final int NOTABLE_SECONDS = 3;

  public Executions(StatementScope scope) {
    this(scope, false);
  }

  /** Submits a plan that only serves another. */
  private record Aside(Submitter main) implements Submitter {
    /** Many analysts take samples at once, so each keeps to a few workers. */
    private static final int SAMPLING_WORKERS = 8;

    /** Or to one for so many rows, which it gets through in a few seconds. */
    private static final long ROWS_PER_WORKER = 10_000_000;

    @Override
    public boolean isFresh() {
      return main.isFresh();
    }

    @Override
    public Optional<TimeAccount> time() {
      return main.time();
    }

    @Override
    public void ended(Totals totals) {
      main.ended(totals);
    }

    @Override
    public int mostScanningWorkers(long rows) {
      return Math.clamp(rows / ROWS_PER_WORKER, SAMPLING_WORKERS, Integer.MAX_VALUE);
    }
  }

  PlannedQuery plan(Query query, @Nullable WriteTarget target, long rowLimit) {
    EarlierKeys keys =
        scope.refresh() instanceof Refresh refresh
            ? refresh.earlierKeys()
            : new EarlierAnswers(scope).ofJob();
    PlannedQuery plan = planWith(keys, query, target, rowLimit);
    scope.tracked().planned(plan);
    return plan;
  }

  /** The statement's record does not note this plan. */
  PlannedQuery planWith(
      @Nullable EarlierKeys keys, Query query, @Nullable WriteTarget target, long rowLimit) {
    Query resolved = new SearchScores(scope).resolve(query);
    KeyLayouts layouts =
        scope.refresh() instanceof Refresh refresh ? refresh.layouts() : KeyLayouts.NONE;
    try (var _ = scope.tracked().cancellation()) {
      return planner(layouts)
          .withEarlierKeys(keys)
          .plan(resolved, scope.context(), target, rowLimit);
    }
  }

  /** What a view's query would make its keys of, if those were its last. */
  KeyLayouts layoutsOf(Query query, KeyLayouts recorded) {
    Query resolved = new SearchScores(scope).resolve(query);
    try (var _ = scope.tracked().cancellation()) {
      return planner(recorded).layoutsOf(resolved, scope.context());
    }
  }

  private Planner planner(KeyLayouts layouts) {
    long smallRows = Long.parseLong(scope.caller().settings().get(Setting.SMALL_TABLE_ROWS));
    return scope.services().planner().withSmallTables(smallRows).withLayouts(layouts);
  }

  /**
   * @param inputs the rows of the sources that only this plan has, by name
   */
  RowStream start(PlannedQuery plan, Map<String, Iterator<Page>> inputs, Purpose purpose) {
    boolean asks = !plan.plan().callSites().isEmpty();
    // A view keeps answers of its own, and no two rows share a random answer.
    plan.plan().callSites().stream()
        .map(CallSite::model)
        .filter(model -> model.common() == null && model.reuseAnswers())
        .forEach(
            model ->
                scope.requireWhileRunning(
                    new RequiredPrivilege.AnswersKept(
                        model.name(), model.origin().generation(), model.cacheGeneration())));
    boolean looksUp = purpose.kind() == Purpose.Kind.LOOK_UP;
    try (var _ = scope.caller().spend(Step.QUEUE)) {
      scope.services().admission().enter(scope.tracked(), scope.workload());
      if (asks && !looksUp) {
        scope.services().admission().expectCalls(scope.tracked(), plan.estimatedCalls());
        scope.services().limits().admit(scope.tracked());
      }
    }
    Deferral deferral =
        asks && !purpose.isAside()
            ? scope
                .caller()
                .advancePurchase()
                .buy(scope, plan, (part, how) -> survey(plan, part, how))
            : Deferral.NONE;
    Map<String, Page> builtIn = readBuiltInTables(plan.plan(), inputs.keySet());
    CoordinatorRows rows =
        source ->
            inputs.get(source.name()) instanceof Iterator<Page> input
                ? scope.tracked().idleTime().awaiting(input)
                : Iterators.singletonIterator(builtIn.get(source.name()));
    Execution execution =
        reading(
            () ->
                scope
                    .services()
                    .runner()
                    .start(
                        plan.plan(),
                        scope.context(looksUp ? ModelSettings.Cache.ONLY : cache(), deferral),
                        rows,
                        purpose.isAside() ? new Aside(scope.submitter()) : scope.submitter()));
    if (learnsOrder && !purpose.isAside()) {
      execution.searchOrder().allowLearning();
    }
    scope.tracked().attach(plan, execution, purpose);
    if (!plan.showsRows()) {
      try (var _ = scope.tracked().cancellation()) {
        plan.prepareText();
      }
    }
    return new RowStream() {
      private boolean paced;
      private boolean toldOfOrder;

      @Override
      public @Nullable Page next() {
        Page page;
        try {
          page = reading(execution::nextPage);
        } finally {
          // An error, too, can quote a row.
          try (var _ = scope.caller().spend(Step.AUDIT)) {
            scope.tracked().awaitStartRecord();
          }
        }
        if (!toldOfOrder && execution.searchOrder().wasLearned()) {
          toldOfOrder = true;
          scope.remark(LearnedSearches.NOTICE);
        }
        if (page == null) {
          scope.tracked().detach();
          remarkOnSlack(execution.slackWait().toSeconds());
        }
        return page;
      }

      @Override
      public void want(long totalRows) {
        // Pacing also narrows the exchanges, which would only slow a bulk read of plain rows.
        paced = paced || totalRows < BULK_ROWS || asks;
        if (paced) {
          execution.want(totalRows);
        }
      }
    };
  }

  private boolean survey(PlannedQuery whole, DistributedPlan part, Deferral deferral) {
    Execution execution =
        reading(
            () ->
                scope
                    .services()
                    .runner()
                    .start(
                        part,
                        scope.context(cache(), deferral),
                        _ -> Collections.emptyIterator(),
                        scope.caller()::isFresh));
    scope.tracked().attach(whole, execution, Purpose.SURVEY);
    try {
      boolean hasRows = false;
      for (Page page = reading(execution::nextPage);
          page != null;
          page = reading(execution::nextPage)) {
        hasRows |= page.getPositionCount() > 0;
      }
      return hasRows;
    } finally {
      scope.tracked().detach();
    }
  }

  private <T extends @Nullable Object> T reading(Supplier<T> step) {
    return scope.tracked().hidesRows()
        ? HiddenRows.withoutMessages(scope.tracked(), step)
        : step.get();
  }

  private ModelSettings.Cache cache() {
    return scope.caller().settings().models().cache();
  }

  /** Looks up the tables that a plan's catalogs describe, so that a job pins them too. */
  public void lookUpDescribed(PlannedQuery plan) {
    readBuiltInTables(plan.plan(), Set.of());
  }

  private void remarkOnSlack(long seconds) {
    if (seconds >= NOTABLE_SECONDS) {
      scope.remark(
          "for %d s, the LIMIT's bound on spare calls kept this query from asking about more rows at once; a larger model_sub_batch makes it faster"
              .formatted(seconds));
    }
  }

  /**
   * Read up front, since the transaction is for one thread and a cursor may outlive its snapshot.
   */
  private Map<String, Page> readBuiltInTables(DistributedPlan plan, Set<String> otherSources) {
    Map<String, Set<Integer>> columns = new HashMap<>();
    plan.fragments().stream()
        .flatMap(fragment -> fragment.scan().stream())
        .filter(scan -> scan.source() instanceof ScanSource.Coordinator)
        .forEach(
            scan ->
                columns
                    .computeIfAbsent(scan.source().name(), _ -> new HashSet<>())
                    .addAll(scan.columns()));
    columns.keySet().removeAll(otherSources);
    return Maps.toMap(
        columns.keySet(),
        name ->
            scope.system().read(name, scope.forBuiltInTables(), requireNonNull(columns.get(name))));
  }
}
