package dev.lanternfish.engine.write;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.OneTableCatalog;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.ScratchTables;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.WriteLoads;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.decision.Decisions;
import dev.lanternfish.planner.decision.Versions;
import dev.lanternfish.planner.decision.Versions.Fills;
import dev.lanternfish.planner.matching.RecallPlacement;
import dev.lanternfish.scheduler.piece.StageKey;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.schema.TableColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a job that has lost a race from acting on a state that never existed: its target as it is
 * now, with its sources and time as they were at SUBMIT. It compares four readings of the
 * statement.
 *
 * <pre>
 *                          target at SUBMIT   target now
 *   sources, time at SUBMIT    first            own
 *   sources, time now          stale            later
 * </pre>
 *
 * The job makes a change of its own reading only if the first or the later has it too, since those
 * saw real snapshots. The others are contested, and are left out. But if such a change may have
 * taken the place of one that the job was submitted to make, the job fails. So it does if the
 * sources have present rows with which it cannot be compared.
 */
public final class Recheck {
  private static final List<Column> READINGS =
      Stream.of("reading", "action", "key", "grounds", "questions", "change")
          .map(name -> new Column(name, SqlType.TEXT))
          .toList();

  /** An update that has a twin in a real reading is as right as that one. */
  private static final String CONTESTED =
      """
      WITH counts AS (
        SELECT action, key, change,
          count(*) FILTER (WHERE reading = 'own') AS own,
          count(*) FILTER (WHERE reading = 'first') AS first,
          count(*) FILTER (WHERE reading = 'later') AS later
        FROM readings GROUP BY action, key, change),
      contested AS (
        SELECT * FROM counts
        WHERE own > greatest(first, later) AND (action <> 'update' OR first + later = 0))
      """;

  /**
   * A change has been displaced if the job no longer makes it, because of its row, and would not
   * make it on the old row either, because of the sources or the time. Rows have no identity, so
   * its successor may be any contested change with its key. Only an insertion succeeds nothing but
   * an insertion, since the row was deleted.
   */
  private static final String CLASHES =
      """
      , displaced AS (
        SELECT action, key FROM readings GROUP BY action, key, grounds
        HAVING count(*) FILTER (WHERE reading = 'first') > greatest(
          count(*) FILTER (WHERE reading = 'own'),
          count(*) FILTER (WHERE reading = 'stale')))
      SELECT count(*) FROM contested c
      WHERE first > 0
        OR EXISTS (
          SELECT FROM displaced d WHERE d.key = c.key AND (c.action <> 'insert' OR d.action = 'insert'))
      """;

  private static final String COUNT = "SELECT coalesce(sum(own), 0)::bigint FROM contested";

  private static final String QUESTIONS =
      """
      SELECT DISTINCT questions FROM readings
      WHERE reading = 'own' AND change IN (SELECT change FROM contested)
      """;

  /** The classes of errors of cardinality, data, constraints and a model's answers. */
  private static final Set<String> ERRORS_OF_ROWS = Set.of("21", "22", "23", "38");

  /** The statement at the later time, and its sources' later versions. */
  private record Present(Decisions decisions, Map<String, ScanSource.Table> sources) {
    Query list(String label, Map<String, ScanSource.Table> target, Fills fills) {
      return reading(decisions.list(label), target, fills);
    }

    Query listOnly(String label, ScanSource questions, Fills fills) {
      return reading(decisions.list(label, questions), Map.of(), fills);
    }

    private Query reading(Query list, Map<String, ScanSource.Table> target, Fills fills) {
      Map<String, ScanSource.Table> versions = new HashMap<>(sources);
      versions.putAll(target);
      return Versions.reading(versions, fills, list);
    }
  }

  private final StatementScope scope;
  private final StatementScope later;
  private final ConcurrentChanges concurrent;
  private long leftOut;

  /**
   * @param later the same statement at the time of the job's latest snapshot
   */
  public Recheck(StatementScope scope, StatementScope later, ConcurrentChanges concurrent) {
    this.scope = scope;
    this.later = later;
    this.concurrent = concurrent;
  }

  /** How many changes were contested. */
  public long leftOut() {
    return leftOut;
  }

  /** The write without its contested changes. Each reading of a load takes the same files. */
  BoundStatement apply(
      DataStatement statement, BoundStatement bound, WriteLoads loads, Table target) {
    BoundStatement write = loads.narrow(bound);
    Map<String, ScanSource.Table> firstTarget =
        Map.of(target.source().metadataLocation(), concurrent.firstTarget());
    var decisions = new Decisions(write);
    Query own = decisions.list("own");
    List<Object> reads = reads(scope, Versions.reading(Map.of(), Fills.NONE, own));
    if (reads.equals(reads(scope, Versions.reading(firstTarget, Fills.NONE, own)))) {
      return write;
    }
    // Its copy may lack the rows that it would now read.
    if (scans(plan(scope, own)).stream()
        .anyMatch(scan -> scan.source() instanceof ScanSource.Remote)) {
      throw refusal(target, "it reads a table of PostgreSQL");
    }
    // The catalogs are read as at SUBMIT, and have no later version to compare with.
    boolean readsCatalogs =
        scans(plan(scope, own)).stream()
            .anyMatch(scan -> scan.source() instanceof ScanSource.Coordinator);
    Present present = readsCatalogs ? null : present(statement, write, loads);
    if (present != null && reads.equals(reads(later, present.list("own", Map.of(), Fills.NONE)))) {
      return write;
    }
    if (!decisions.areRepeatable()) {
      throw refusal(target, "it picks its rows by chance");
    }
    if (RecallPlacement.find(write.query().rel()).isPresent()) {
      throw refusal(target, "it has a join with recall");
    }
    Fills fills = fills(target);
    try (var scratch = new ScratchTables(scope, target)) {
      Table readings = scratch.create("the readings", READINGS);
      ToLongFunction<String> count = sql -> count(scratch.current(readings), sql);
      scratch.append(scope, readings, own);
      scratch.append(
          scope, readings, Versions.reading(firstTarget, fills, decisions.list("first")));
      if (present != null && count.applyAsLong(COUNT) > 0) {
        // The present sources may be the next load, whose values are bought only to avoid failing.
        if (!decisions.buysValues() || count.applyAsLong(CLASHES) > 0) {
          if (appendLater(scratch, readings, present.list("later", Map.of(), fills))
              && count.applyAsLong(COUNT) > 0) {
            var _ = appendLater(scratch, readings, present.list("stale", firstTarget, fills));
          }
        } else if (decisions.canNarrow()) {
          ScanSource asked = store(scratch, "the contested questions", readings, QUESTIONS);
          var _ = appendLater(scratch, readings, present.listOnly("later", asked, fills));
        } else {
          throw refusal(target, "comparing them would buy answers for the source's new rows");
        }
      }
      leftOut = count.applyAsLong(COUNT);
      if (leftOut == 0) {
        return write;
      }
      if (readsCatalogs) {
        throw refusal(target, "it reads a catalog or system table");
      }
      if (count.applyAsLong(CLASHES) > 0) {
        throw refusal(target, "both changes touch the same rows");
      }
      if (!decisions.canLeaveOut()) {
        throw refusal(target, "it has an aggregate or ARRAY that needs an ORDER BY");
      }
      return write.over(
          decisions.without(
              store(scratch, "the contested changes", readings, "SELECT change FROM contested")));
    }
  }

  /** Keeps the one column that a query of the readings gives. */
  private ScanSource store(ScratchTables scratch, String name, Table readings, String sql) {
    Table table = scratch.create(name, List.of(READINGS.getLast()));
    scratch.append(scope, table, query(scratch.current(readings), sql));
    return scratch.current(table).source();
  }

  /** A row is unchanged if it still has what ADD COLUMN gave it. */
  private Fills fills(Table target) {
    int first = concurrent.firstTarget().columns().size();
    List<TableColumn> now = target.columns();
    List<ColumnDefinition> asAdded =
        IntStream.range(0, now.size())
            .mapToObj(
                i ->
                    new ColumnDefinition(
                        now.get(i).name(),
                        now.get(i).type(),
                        false,
                        i < first ? null : target.firstDefault(i)))
            .toList();
    var table =
        new Relation.Table(StatementCatalog.stored(target).name(), asAdded, target.source());
    try {
      List<Term> row =
          new Queries(scope).binder().bindLoad(table, concurrent.firstTarget()).query().outputs();
      return new Fills(
          target.source().metadataLocation(),
          IntStream.range(first, now.size()).boxed().collect(toMap(i -> i, row::get)));
    } catch (SqlException e) {
      if (AssignmentFailure.passes(e)) {
        throw e;
      }
      // A default may call what is gone, or what this user may not. Its rows then count as changed.
      return Fills.NONE;
    }
  }

  /** Returns false if the present rows make the statement fail, and so confirm nothing. */
  private boolean appendLater(ScratchTables scratch, Table readings, Query reading) {
    try {
      scratch.append(later, readings, reading);
      return true;
    } catch (SqlException e) {
      if (!ERRORS_OF_ROWS.contains(e.state().code().substring(0, 2))) {
        throw e;
      }
      scope.tracked().detach();
      return false;
    }
  }

  /**
   * Null if a source cannot be read as it is now, which leaves the later and stale readings empty.
   * The statement is bound again, since that matches its files and reads a literal such as 'today'.
   */
  private @Nullable Present present(
      DataStatement statement, BoundStatement write, WriteLoads loads) {
    Map<String, ScanSource.Table> sources = concurrent.laterSources();
    if (sources == null
        || scans(plan(scope, write.query())).stream()
            .anyMatch(scan -> losesColumn(scan, sources))) {
      return null;
    }
    try {
      BoundStatement again = new Queries(later).binder().bind(statement, scope.parameters());
      return new Present(new Decisions(loads.narrow(again)), sources);
    } catch (SqlException e) {
      if (AssignmentFailure.passes(e)) {
        throw e;
      }
      return null;
    }
  }

  private static boolean losesColumn(Scan scan, Map<String, ScanSource.Table> versions) {
    return scan.source() instanceof ScanSource.Table own
        && versions.get(own.metadataLocation()) instanceof ScanSource.Table other
        && scan.columns().stream()
            .anyMatch(column -> column >= 0 && Versions.position(column, own, other) < 0);
  }

  /** All that decides a query's rows. */
  private static List<Object> reads(StatementScope at, Query query) {
    DistributedPlan plan = plan(at, query);
    return List.of(
        plan.fragments().stream()
            .map(fragment -> StageKey.of(fragment, List.of(), 0, at.caller().now()))
            .toList(),
        scans(plan).stream().map(Scan::source).toList());
  }

  private static DistributedPlan plan(StatementScope at, Query query) {
    return new Queries(at).plan(query, null, Long.MAX_VALUE).plan();
  }

  private static List<Scan> scans(DistributedPlan plan) {
    return plan.fragments().stream().flatMap(fragment -> fragment.scan().stream()).toList();
  }

  private long count(Table readings, String sql) {
    return (Long)
        requireNonNull(new Queries(scope).collect(query(readings, sql)).getFirst().getFirst());
  }

  private Query query(Table readings, String sql) {
    Relation.Table only = StatementCatalog.stored(readings);
    return new Queries(scope)
        .binder(new OneTableCatalog(new StatementCatalog(scope), only))
        .bind((DataStatement) SqlParser.parse(CONTESTED + sql).getFirst(), List.of())
        .query();
  }

  private ConflictException refusal(Table target, String reason) {
    return new ConflictException(
        ("another writer changed table \"%s\", what the job reads may have changed too, and %s."
                + " Nothing was written: drop the job and submit it again, which reuses its stored answers."
                + " To read a source as it was, add FOR SYSTEM_TIME AS OF '%s'")
            .formatted(target.name(), reason, scope.caller().now()));
  }
}
