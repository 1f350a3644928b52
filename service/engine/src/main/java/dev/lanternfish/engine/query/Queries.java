package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.RecallSite;
import dev.lanternfish.planner.rewrite.RemoteBounds;
import dev.lanternfish.planner.rewrite.SeedDraws;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.postgres.PostgresRead;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds, plans and runs the queries of one statement. */
public final class Queries {
  private final StatementScope scope;
  private final Executions executions;
  private final StrategyRunner strategies;

  public Queries(StatementScope scope) {
    this.scope = scope;
    executions = new Executions(scope);
    strategies = new StrategyRunner(scope, executions);
  }

  public Binder binder() {
    return binder(new StatementCatalog(scope));
  }

  public Binder binder(BinderCatalog catalog) {
    return new Binder(catalog, scope.context(), scope.tracked()::cancellation);
  }

  /** Binds a statement that is about to run. */
  public BoundStatement bind(DataStatement statement) {
    return bind(statement, new BindingEffects());
  }

  private BoundStatement bind(DataStatement statement, BindingEffects effects) {
    Supplier<BoundStatement> bind =
        () -> binder(new StatementCatalog(scope, effects)).bind(statement, scope.parameters());
    BoundStatement bound = bind.get();
    if (!(statement instanceof DataStatement.Query) || scope.refreshing().isPresent()) {
      effects.requireStorable();
    }
    boolean stale = !LiteralRows.isInsertOf(bound) && scope.transaction().writeHeldRows();
    if (effects.prepare(scope, bound) || stale) {
      bound = bind.get();
    }
    effects.noteReads(scope.transaction());
    if (scope.caller().hasFixedSnapshot()
        && FileSources.hasNewFiles(scope.caller().pinnedFiles())) {
      effects.requireUnchangedSources(scope.transaction(), scope.services().catalog().snapshot());
    }
    return bound;
  }

  public BoundQuery bindQuery(DataStatement.Query query) {
    var effects = new BindingEffects();
    var bound = (BoundStatement.Rows) bind(query, effects);
    return new BoundQuery(
        bound.query(), bound.columns(), effects.relations.values(), effects.isRepeatable());
  }

  /** Runs a query for its pages. */
  public RowStream stream(Query query) {
    return strategies.stream(planToRun(query, null, Long.MAX_VALUE), Map.of());
  }

  /**
   * @param rowLimit how many rows the client asks for at first, or {@code Long.MAX_VALUE}
   */
  public Result.Rows select(BoundQuery query, long rowLimit) {
    return run(query, rowLimit, new StrategyRunner(scope, new Executions(scope, learnsOrder())));
  }

  /** As {@link #select}, for rows that are written out. Its searches keep the plain order. */
  public Result.Rows export(DataStatement.Query query) {
    return run(bindQuery(query), Long.MAX_VALUE, strategies);
  }

  private boolean learnsOrder() {
    return LearnedSearches.areAllowed(scope.caller().settings());
  }

  private Result.Rows run(BoundQuery bound, long rowLimit, StrategyRunner runner) {
    PlannedQuery plan = planToRun(bound.query(), null, rowLimit);
    return bound.withRows(
        rowLimit == Long.MAX_VALUE ? runner.streamAll(plan) : runner.stream(plan, Map.of()));
  }

  public PlannedQuery plan(Query query, @Nullable WriteTarget target, long rowLimit) {
    PlannedQuery plan = executions.plan(query, target, rowLimit);
    // It refuses the columns that cannot be read.
    var _ = PostgresRead.in(plan.plan());
    return plan;
  }

  private PlannedQuery planToRun(Query written, @Nullable WriteTarget target, long rowLimit) {
    Query query = scope.caller().seed().map(seed -> SeedDraws.apply(written, seed)).orElse(written);
    Query bounded =
        scope.catalog().isEmpty(CatalogEntry.KEYSPACE)
            ? query
            : RemoteBounds.apply(query, this::onlyValue);
    new UnlabelledCopies(scope).check(bounded, each -> executions.plan(each, target, rowLimit));
    PlannedQuery planned = new RemoteReads(scope).pin(executions.plan(bounded, target, rowLimit));
    UnfilledViews.refuse(scope, planned.plan());
    return planned;
  }

  /** Empty if its data makes it fail, since the statement may never need the value. */
  private Optional<Term> onlyValue(Query query) {
    try {
      List<List<@Nullable Object>> rows = collectAside(query);
      return Optional.of(
          new Term.Literal(
              query.outputs().getFirst().type(),
              rows.isEmpty() ? null : rows.getFirst().getFirst()));
    } catch (SqlException e) {
      if (!isCausedByData(e)) {
        throw e;
      }
      scope.tracked().detach();
      return Optional.empty();
    }
  }

  static boolean isCausedByData(SqlException failure) {
    return failure.state().code().startsWith("22")
        || failure.state() == SqlState.CARDINALITY_VIOLATION;
  }

  /** Runs a query to its end, and returns its rows, of which there must be few. */
  public List<List<@Nullable Object>> collect(Query query) {
    return collect(planToRun(query, null, Long.MAX_VALUE), Map.of());
  }

  private List<List<@Nullable Object>> collect(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    return rows(plan, strategies.collect(plan, inputs));
  }

  /** As {@link #collect}, for {@link Purpose.Kind#BOOKKEEPING}. */
  List<List<@Nullable Object>> collectAside(Query query) {
    return runAside(query, null);
  }

  /** As {@link #write}, for {@link Purpose.Kind#BOOKKEEPING}. */
  List<WrittenFile> writeAside(Query query, WriteTarget target) {
    return files(runAside(query, target));
  }

  private List<List<@Nullable Object>> runAside(Query query, @Nullable WriteTarget target) {
    return collectAside(planToRun(query, target, Long.MAX_VALUE));
  }

  List<List<@Nullable Object>> collectAside(PlannedQuery plan) {
    UnfilledViews.refuse(scope, plan.plan());
    // What it buys is counted.
    return collect(
        plan,
        plan.plan().callSites().isEmpty()
            ? Purpose.BOOKKEEPING
            : new Purpose(Purpose.Kind.SAMPLE, Map.of()));
  }

  /** As {@link #writeAside}, with NULL for each answer that is not stored. */
  List<WrittenFile> writeStored(Query query, WriteTarget target) {
    return files(collect(planToRun(query, target, Long.MAX_VALUE), Purpose.LOOK_UP));
  }

  /** As {@link #collectAside}, with NULL for each answer that is not stored. */
  List<List<@Nullable Object>> collectStored(Query query) {
    return collect(planToRun(query, null, Long.MAX_VALUE), Purpose.LOOK_UP);
  }

  List<List<@Nullable Object>> collect(PlannedQuery plan, Purpose purpose) {
    List<Page> pages = new ArrayList<>();
    executions.start(plan, Map.of(), purpose).forEach(pages::add);
    return rows(plan, pages);
  }

  private static List<List<@Nullable Object>> rows(PlannedQuery plan, List<Page> pages) {
    List<SqlType> types = plan.plan().root().root().types();
    return pages.stream().flatMap(page -> Values.rows(types, page).stream()).toList();
  }

  /**
   * Writes a query's rows to files that no table holds yet.
   *
   * @param query gives the table's columns, and then the rows' identity if they are to keep it
   * @param inputs the rows of the sources that only this statement has, by name
   */
  public List<WrittenFile> write(Query query, Table table, Map<String, Iterator<Page>> inputs) {
    WriteTarget target =
        query.outputs().size() > table.columns().size()
            ? table.rewriteTarget()
            : table.writeTarget();
    return write(planToRun(query, target, Long.MAX_VALUE), inputs);
  }

  /** The same for a table outside the store. */
  public List<WrittenFile> write(Query query, WriteTarget target) {
    return write(planToRun(query, target, Long.MAX_VALUE), Map.of());
  }

  /** As {@link #stream}, for {@link Purpose.Kind#BOOKKEEPING}. A job does not run it in pieces. */
  public RowStream streamAside(Query query) {
    return executions.start(planToRun(query, null, Long.MAX_VALUE), Map.of(), Purpose.BOOKKEEPING);
  }

  List<WrittenFile> write(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    return files(collect(plan, inputs));
  }

  private static List<WrittenFile> files(List<List<@Nullable Object>> rows) {
    return rows.stream()
        .map(
            row ->
                new WrittenFile(
                    (Long) requireNonNull(row.get(0)), (Slice) requireNonNull(row.get(1))))
        .toList();
  }

  /** The plan with its estimates, for which it reads samples of the tables. */
  public List<String> explain(PlannedQuery plan) {
    return strategies.explain(plan, this::describe);
  }

  /** Says if an index will make a job's result approximate, since its run has no client to tell. */
  public void remarkOnJob(PlannedQuery plan) {
    new IndexStrategy(scope, strategies, scope::remark).previewJob(plan);
  }

  /** As {@link #explain}, for a plan that {@link #select} would run. */
  public List<String> explainSelect(PlannedQuery plan) {
    List<String> lines = new ArrayList<>(explain(plan));
    if (learnsOrder()) {
      lines.addAll(LearnedSearches.explain(plan.plan()));
    }
    return lines;
  }

  /**
   * A view that hides rows also hides columns, which pass its barrier. So only policies are priced.
   */
  private PlannedQuery withVisiblePrices(PlannedQuery plan) {
    if (plan.showsRows()
        || !scope.isUnderPolicies()
        || plan.plan().callSites().isEmpty()
        || scope.tracked().readsHidingView()
        || RecallSite.of(plan).isPresent()) {
      return plan;
    }
    try {
      return scope
          .services()
          .planner()
          .priceVisibleRows(plan, scope.context(), part -> collect(part, Purpose.BOOKKEEPING));
    } catch (SqlException e) {
      if (!isCausedByData(e)) {
        throw e;
      }
      scope.tracked().detach();
      return plan;
    }
  }

  private List<String> describe(PlannedQuery plan) {
    PlannedQuery priced = withVisiblePrices(plan);
    List<String> lines;
    try (var _ = scope.tracked().cancellation()) {
      lines = priced.explain(new StoredAnswers(scope, executions)::share);
    }
    // A sample that fails is only left out.
    scope.tracked().checkNotCancelled();
    return Stream.concat(lines.stream(), RemoteReads.describe(plan)).toList();
  }
}
