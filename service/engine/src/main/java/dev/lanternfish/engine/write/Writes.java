package dev.lanternfish.engine.write;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.Compaction;
import dev.lanternfish.engine.query.Executions;
import dev.lanternfish.engine.query.FileSources;
import dev.lanternfish.engine.query.LiteralRows;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.Provenances;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.query.ScratchTables;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.WriteLoads;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.bind.RowPlaces;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that write rows, and stages their files in the transaction. */
public final class Writes {
  /** So many tiny files are merged before the commit. Nobody waits for a job to do that. */
  private static final int TOO_MANY_FILES = 256;

  private static final int TOO_MANY_FILES_OF_A_JOB = 16;

  private final StatementScope scope;
  private final Queries queries;
  private final CatalogWrites catalogs;

  public Writes(StatementScope scope) {
    this.scope = scope;
    this.queries = new Queries(scope);
    this.catalogs = new CatalogWrites(scope);
  }

  /** How many rows a statement wrote, and those that it returns. */
  private record Written(long count, RowStream returned) {
    Written(long count) {
      this(count, () -> null);
    }
  }

  public Result run(DataStatement statement) {
    return run(statement, null);
  }

  /**
   * @param recheck for a job that has lost a race
   */
  public Result run(DataStatement statement, @Nullable Recheck recheck) {
    if (statement instanceof DataStatement.Materializing view) {
      return new Result.Command(materialize(view));
    }
    if (statement instanceof DataStatement.CreateTableAs create && skips(create)) {
      return new Result.Command("CREATE TABLE AS");
    }
    BoundStatement write = queries.bind(statement);
    if (catalogs.tableOf(statement, write).orElse(null) instanceof RelationEntry outside) {
      long rows = catalogs.write(outside, statement, write);
      scope.tracked().countRows(rows);
      return new Result.Command(tag(statement).formatted(rows));
    }
    if (new FileSources(scope).renewOtherSources()) {
      return run(statement, recheck);
    }
    WriteLoads loads = WriteLoads.choose(scope, statement, write, recheck != null);
    BoundStatement checked =
        recheck == null
            ? loads.narrow(write)
            : recheck.apply(statement, write, loads, table(target(statement, write)));
    Written written =
        switch (checked) {
          case BoundStatement.Rows bound ->
              new Written(
                  append(
                      create((DataStatement.CreateTableAs) statement, bound),
                      bound.query(),
                      Map.of()));
          case BoundStatement.Append bound when LiteralRows.isInsertOf(bound) ->
              hold(bound.table(), bound.query(), 0);
          case BoundStatement.Append bound ->
              new Written(append(table(bound.table()), bound.query(), Map.of()));
          case BoundStatement.Rewrite bound when LiteralRows.isInsertOf(bound) ->
              hold(bound.table(), bound.query(), BoundStatement.Rewrite.FIRST_VALUE);
          case BoundStatement.Rewrite bound -> rewrite(bound);
        };
    QualifiedName target = target(statement, write);
    recordLoads(target, loads.toRecord(), recheck);
    new ColumnRules(scope, write).passOnTo(target);
    Provenances.record(scope, target, write.query(), written.count());
    scope.tracked().countRows(written.count());
    String tag = tag(statement).formatted(written.count());
    if (statement.returnsRows()) {
      return new Result.Rows(((BoundStatement.Rewrite) write).returned(), written.returned(), tag);
    }

    return new Result.Command(tag);
  }

  private void recordLoads(QualifiedName target, List<Load> loads, @Nullable Recheck recheck) {
    if (loads.isEmpty()) {
      return;
    }
    if (recheck != null && recheck.leftOut() > 0) {
      throw new ConflictException(
          "another writer changed the rows that the job's new files change. Nothing was loaded: drop the job and submit it again");
    }
    scope.transaction().changeTables().recordLoads(table(target).name(), loads);
    FileSources.warningOf(scope.caller().pinnedFiles()).ifPresent(scope.caller()::notice);
  }

  private static String tag(DataStatement statement) {
    return switch (statement) {
      case DataStatement.Insert _ -> "INSERT 0 %d";
      case DataStatement.Update _ -> "UPDATE %d";
      case DataStatement.Delete _ -> "DELETE %d";
      case DataStatement.Merge _ -> "MERGE %d";
      case DataStatement.CreateTableAs create when !create.withData() -> "CREATE TABLE AS";
      case DataStatement.CreateTableAs _, DataStatement.Query _, DataStatement.Materializing _ ->
          "SELECT %d";
    };
  }

  private String materialize(DataStatement.Materializing statement) {
    Optional<Long> rows =
        MaterializedViews.refreshOf(scope, statement)
            .map(
                refresh ->
                    refresh.run(
                        statement.withData(),
                        statement instanceof DataStatement.CreateMaterializedView));
    rows.ifPresent(scope.tracked()::countRows);
    if (statement instanceof DataStatement.Refresh) {
      return "REFRESH MATERIALIZED VIEW";
    }
    return rows.filter(_ -> statement.withData())
        .map(count -> "SELECT " + count)
        .orElse("CREATE MATERIALIZED VIEW");
  }

  /** Fails as running the statement would, short of reading a row. Roll back afterwards. */
  public void check(DataStatement statement) {
    if (statement instanceof DataStatement.Materializing view) {
      MaterializedViews.previewOf(scope, view)
          .ifPresent(refresh -> new Executions(scope).lookUpDescribed(refresh.check()));
      return;
    }
    BoundStatement bound = queries.bind(statement);
    if (!(statement instanceof DataStatement.CreateTableAs create && skips(create))) {
      checkTarget(statement, bound);
    }
    WriteLoads.check(scope, statement, bound);
    PlannedQuery plan = plan(bound);
    new Executions(scope).lookUpDescribed(plan);
    queries.remarkOnJob(plan);
  }

  private void checkTarget(DataStatement statement, BoundStatement bound) {
    if (catalogs.tableOf(statement, bound).orElse(null) instanceof RelationEntry outside) {
      catalogs.check(outside, statement, bound);
    } else if (statement instanceof DataStatement.CreateTableAs create) {
      create(create, (BoundStatement.Rows) bound);
    }
  }

  /** The plan with its estimates, for which it reads samples of the tables. */
  public List<String> explain(BoundStatement statement) {
    PlannedQuery plan = plan(statement);
    return statement instanceof BoundStatement.Rows
        ? queries.explainSelect(plan)
        : queries.explain(plan);
  }

  /** The query that makes the statement's calls. */
  private PlannedQuery plan(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Rows bound -> plan(bound.query(), null);
      case BoundStatement.Append bound
          when bound.table().source() instanceof ScanSource.Table table
              && table.outside() != null ->
          plan(
              bound.query(),
              scope.services().storage().catalogs().targets().of(table).writeTarget());
      case BoundStatement.Append bound -> plan(bound.query(), table(bound.table()).writeTarget());
      case BoundStatement.Rewrite bound ->
          plan(bound.changes(), new WriteTarget(changesOf(bound), bound.columns(), ""));
    };
  }

  private static String changesOf(BoundStatement.Rewrite bound) {
    return "the changes of " + bound.table().name().name();
  }

  private PlannedQuery plan(Query query, @Nullable WriteTarget target) {
    return queries.plan(query, target, Long.MAX_VALUE);
  }

  public long append(Table table, Query query, Map<String, Iterator<Page>> inputs) {
    List<WrittenFile> files = queries.write(query, table, inputs);
    if (!files.isEmpty()) {
      scope.transaction().changeTables().append(table.name(), files);
      mergeScattered(table, files);
    }
    return files.stream().mapToLong(WrittenFile::rows).sum();
  }

  /** Many writers, partitions or pieces can leave too many files. */
  private void mergeScattered(Table before, List<WrittenFile> written) {
    int tooMany = scope.tracked().isJob() ? TOO_MANY_FILES_OF_A_JOB : TOO_MANY_FILES;
    if (written.size() < tooMany) {
      return;
    }
    List<String> scattered = before.scatteredFiles(written);
    if (scattered.size() >= tooMany) {
      Table after = scope.transaction().changeTables().table(before.name()).orElseThrow();
      Compaction.merge(scope, after, scattered);
    }
  }

  /**
   * @param first the place of the table's first column. Those after its last are returned.
   */
  private Written hold(Relation.Table target, Query query, int first) {
    Table table = table(target);
    int end = first + target.columns().size();
    Page page;
    try (var _ = scope.tracked().cancellation()) {
      page = LiteralRows.compute(query, scope.context());
    }
    if (page.getPositionCount() > 0) {
      scope.transaction().hold(table, page.getColumns(IntStream.range(first, end).toArray()));
    }
    return new Written(
        page.getPositionCount(),
        RowStream.of(page.getColumns(IntStream.range(end, page.getChannelCount()).toArray())));
  }

  private Written rewrite(BoundStatement.Rewrite bound) {
    Table table = table(bound.table());
    BoundStatement.StoredChanges changes = storeChanges(bound).map(bound.stored()).orElse(null);
    if (changes == null) {
      return new Written(0);
    }
    if (bound.decidesEveryRow()) {
      scope.transaction().changeTables().relyOnRows(table.name());
    }
    Map<String, Long> rowsByFile = new TreeMap<>();
    long changed = 0;
    long inserted = 0;
    for (var count : queries.collect(changes.countByFile())) {
      long rows = (Long) requireNonNull(count.get(1));
      if (count.get(0) instanceof String file) {
        rowsByFile.put(file, rows);
        changed += rows;
      } else {
        inserted = rows;
      }
    }
    Map<String, int[]> marked = positions(changes, List.copyOf(table.filesToMark(rowsByFile)));
    List<String> files =
        rowsByFile.keySet().stream().filter(file -> !marked.containsKey(file)).toList();
    List<WrittenFile> written = new ArrayList<>();
    for (Query part : changes.contents(files, List.copyOf(marked.keySet()), changed, inserted)) {
      written.addAll(queries.write(part, table, Map.of()));
    }
    scope.transaction().changeTables().replace(table.name(), files, marked, written);
    mergeScattered(table, written);
    return bound.returned().isEmpty()
        ? new Written(changed + inserted)
        : new Written(changed + inserted, queries.stream(changes.returned()));
  }

  private Map<String, int[]> positions(BoundStatement.StoredChanges changes, List<String> files) {
    return files.isEmpty()
        ? Map.of()
        : RowPlaces.readPositions(queries.collect(changes.positionsIn(files)));
  }

  /** Runs the change into a scratch table. Empty if no row changes. */
  private Optional<ScanSource> storeChanges(BoundStatement.Rewrite bound) {
    try (var scratch = new ScratchTables(scope, table(bound.table()))) {
      Table changes = scratch.create(changesOf(bound), bound.columns());
      return scratch.append(scope, changes, bound.changes()) == 0
          ? Optional.empty()
          : Optional.of(scratch.current(changes).source());
    }
  }

  private boolean skips(DataStatement.CreateTableAs create) {
    if (catalogs.newTable(create).orElse(null) instanceof RelationEntry outside) {
      return scope.skips(
          create.ifNotExists() && new OutsideTables(scope).exists(outside),
          () -> Keyspace.RELATIONS.duplicate(outside.name()));
    }
    return new RelationCommands(scope).skipsExisting(create.ifNotExists(), name(create));
  }

  private Table create(DataStatement.CreateTableAs create, BoundStatement.Rows bound) {
    List<ColumnDefinition> columns = bound.columns().stream().map(ColumnDefinition::of).toList();
    QualifiedName name = name(create);
    Table table = new RelationCommands(scope).createStored(name, columns, create.options());
    scope.requireCopyInto(scope.names().require(name));
    return table;
  }

  private QualifiedName target(DataStatement statement, BoundStatement write) {
    return switch (write) {
      case BoundStatement.Rows _ -> name((DataStatement.CreateTableAs) statement);
      case BoundStatement.Append append -> append.table().name();
      case BoundStatement.Rewrite rewrite -> rewrite.table().name();
    };
  }

  private QualifiedName name(DataStatement.CreateTableAs create) {
    return scope.names().forCreation(create.name(), create.temporary());
  }

  private Table table(Relation.Table target) {
    return table(target.name());
  }

  private Table table(QualifiedName name) {
    RelationEntry entry = scope.names().require(name);
    scope.requireCopyInto(entry);
    return scope.transaction().table(entry);
  }
}
