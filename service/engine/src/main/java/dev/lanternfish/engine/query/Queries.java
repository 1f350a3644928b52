package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.proxy.Passes;
import dev.lanternfish.engine.proxy.StatementProxies;
import dev.lanternfish.engine.settings.Setting;
import dev.lanternfish.engine.system.BuiltInTables;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.scheduler.CoordinatorRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.sql.Binder;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.WrittenFile;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds, plans and runs the queries of one statement. */
public final class Queries {
  private static final int BULK_ROWS = 1000;
  private static final int NOTABLE_SECONDS = 3;

  private final Scope scope;

  public Queries(Scope scope) {
    this.scope = scope;
  }

  public Binder binder() {
    return binder(new StatementCatalog(scope));
  }

  public Binder binder(StatementCatalog catalog) {
    return new Binder(catalog, scope.context());
  }

  /** Binds a statement that is about to run. */
  public BoundStatement bind(DataStatement statement) {
    var effects = new BindingEffects();
    Supplier<BoundStatement> bind =
        () -> {
          try (var _ = scope.activity().effort()) {
            return binder(new StatementCatalog(scope, effects)).bind(statement, scope.parameters());
          }
        };
    BoundStatement bound = bind.get();
    boolean stale = !LiteralRows.isInsertOf(bound) && scope.transaction().writeHeldRows();
    if (effects.prepare(scope, bound) || stale) {
      bound = bind.get();
    }
    effects.noteReads(scope.transaction());
    return bound;
  }

  /** Runs a query for its pages. */
  RowStream stream(Query query) {
    return start(plan(query, null, Long.MAX_VALUE), Map.of());
  }

  /**
   * @param rowLimit how many rows the client asks for at first, or {@code Long.MAX_VALUE}
   */
  public Result.Rows select(DataStatement.Query query, long rowLimit) {
    var bound = (BoundStatement.Rows) bind(query);
    return new Result.Rows(
        bound.columns(), start(plan(bound.query(), null, rowLimit), Map.of()), "SELECT %d");
  }

  PlannedQuery plan(Query query, @Nullable WriteTarget target, long rowLimit) {
    long smallRows = Long.parseLong(scope.caller().settings().get(Setting.SMALL_TABLE_ROWS));
    try (var _ = scope.activity().effort()) {
      return scope
          .services()
          .planner()
          .withSmallTables(smallRows)
          .plan(query, scope.context(), target, rowLimit);
    }
  }

  /** Runs a query to its end, and returns its rows, of which there must be few. */
  public List<List<@Nullable Object>> collect(Query query) {
    return collect(plan(query, null, Long.MAX_VALUE), Map.of());
  }

  private List<List<@Nullable Object>> collect(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    List<SqlType> types = plan.plan().root().root().types();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Consumer<Page> keep = page -> rows.addAll(Values.rows(types, page));
    try {
      start(plan, inputs).forEach(keep);
    } catch (StatementProxies.Refuted refuted) {
      scope.remark(refuted.getMessage() + "; starting again without it");
      rows.clear();
      execute(plan, inputs, false).forEach(keep);
    }
    return rows;
  }

  /**
   * Writes a query's rows to files that no table holds yet.
   *
   * @param inputs the rows of the sources that only this statement has, by name
   */
  public List<WrittenFile> write(Query query, Table table, Map<String, Iterator<Page>> inputs) {
    return collect(plan(query, table.writeTarget(), Long.MAX_VALUE), inputs).stream()
        .map(
            row ->
                new WrittenFile(
                    (Long) requireNonNull(row.get(0)), (Slice) requireNonNull(row.get(1))))
        .toList();
  }

  /** The plan with its estimates, for which it reads samples of the tables. */
  List<String> explain(PlannedQuery plan) {
    return proxied().explain(plan);
  }

  private RowStream start(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    return proxied().start(plan, ready -> execute(ready, inputs, false));
  }

  private ProxiedQueries proxied() {
    return new ProxiedQueries(
        scope,
        new Passes() {
          @Override
          public PlannedQuery plan(Query query) {
            return Queries.this.plan(query, null, Long.MAX_VALUE);
          }

          @Override
          public void run(
              PlannedQuery plan, Map<String, Iterator<Page>> inputs, Consumer<Page> rows) {
            execute(plan, inputs, true).forEach(rows);
          }
        });
  }

  /**
   * @param aside whether the plan only serves another, so that a job keeps no pieces of it
   */
  private RowStream execute(PlannedQuery plan, Map<String, Iterator<Page>> inputs, boolean aside) {
    Activity activity = scope.activity();
    if (!plan.plan().callSites().isEmpty()) {
      scope.services().limits().admit(activity);
    }
    Map<String, Page> builtIn = readBuiltInTables(plan.plan(), inputs.keySet());
    CoordinatorRows rows =
        source ->
            requireNonNullElseGet(
                inputs.get(source.name()),
                () -> Iterators.singletonIterator(builtIn.get(source.name())));
    Execution execution =
        scope
            .services()
            .runner()
            .start(
                plan.plan(),
                scope.context(),
                rows,
                aside ? scope.caller()::isFresh : scope.caller());
    activity.attach(plan, execution, aside);
    return new RowStream() {
      private boolean paced;

      @Override
      public @Nullable Page next() {
        Page page = execution.nextPage();
        if (page == null) {
          activity.detach();
          long seconds = execution.slackWait().toSeconds();
          if (seconds >= NOTABLE_SECONDS) {
            scope.remark(
                "for %d s, the LIMIT's bound on spare calls kept this query from asking about more rows at once; a larger model_sub_batch makes it faster"
                    .formatted(seconds));
          }
        }
        return page;
      }

      @Override
      public void want(long totalRows) {
        // Pacing also narrows the exchanges, which would only slow a bulk read of plain rows.
        paced = paced || totalRows < BULK_ROWS || !plan.plan().callSites().isEmpty();
        if (paced) {
          execution.want(totalRows);
        }
      }
    };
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
        name -> BuiltInTables.read(name, scope, requireNonNull(columns.get(name))));
  }
}
