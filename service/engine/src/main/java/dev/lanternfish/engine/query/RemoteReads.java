package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.postgres.ExportedSnapshot;
import dev.lanternfish.tables.postgres.PostgresRead;
import dev.lanternfish.tables.postgres.PostgresScanner;
import dev.lanternfish.tables.postgres.PostgresServer;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Fixes the rows that a plan reads from other databases. A statement holds a snapshot of each until
 * it ends. A job may outlive any connection, so it copies the rows to the store first. See
 * journal/postgresql-catalogs.md.
 */
record RemoteReads(StatementScope scope) {
  /** What a plan asks of each table, unless a view hides that. */
  static Stream<String> describe(PlannedQuery plan) {
    return PostgresRead.in(plan.plan()).stream()
        .filter(_ -> plan.showsRows())
        .map(PostgresRead::describe);
  }

  /** Call it before any other decision about the plan, since it plans again. */
  PlannedQuery pin(PlannedQuery plan) {
    StaleViews.refuseInJob(scope, RequiredPrivilege.OnLocation.class::isInstance);
    List<PostgresRead> reads =
        PostgresRead.in(plan.plan()).stream()
            .filter(read -> read.source().snapshot() == null)
            .toList();
    if (reads.isEmpty()) {
      return plan;
    }
    describe(plan).forEach(scope.tracked()::addToPlan);
    // A statement that is queued must hold nothing on the server.
    scope.services().admission().enter(scope.tracked(), scope.workload());
    Map<ScanSource, ScanSource.Remote> pinned =
        scope
            .caller()
            .stagingFolder()
            .map(folder -> staged(reads, folder))
            .orElseGet(() -> atSnapshots(reads, scansIn(plan), scope.tracked()::whenTryEnds));
    UnaryOperator<Rel> rule =
        node ->
            node instanceof Rel.Scan scan
                    && pinned.get(scan.source()) instanceof ScanSource.Remote source
                ? new Rel.Scan(source, scan.variables(), scan.positions())
                : node;
    return plan.resume(
        Phase.NORMALIZE, whole -> SharedQueries.everywhere(whole, rel -> Rels.rewrite(rel, rule)));
  }

  /**
   * @param later is given what releases each snapshot
   */
  private Map<ScanSource, ScanSource.Remote> atSnapshots(
      List<PostgresRead> reads, int scans, Consumer<Runnable> later) {
    Map<ScanSource, ScanSource.Remote> pinned = new HashMap<>();
    Multimaps.asMap(Multimaps.index(reads, read -> PostgresTable.of(read.source()).server()))
        .forEach(
            (server, its) -> {
              Optional<OutsideSnapshots> kept = scope.caller().keptSnapshots();
              ExportedSnapshot earlier = kept.flatMap(all -> all.of(server)).orElse(null);
              ExportedSnapshot snapshot = postgres().snapshotOf(server, earlier);
              later.accept(snapshot::close);
              Streams.forEachPair(
                  its.stream().map(PostgresRead::source),
                  scope.tracked().await(snapshot.take(its, scans)).stream(),
                  pinned::put);
              if (kept.isPresent() && earlier == null) {
                kept.get().keep(server, copyOf(server, snapshot));
              }
            });
    return pinned;
  }

  /** The copy holds no lock, so it may stay open while the client thinks. */
  private ExportedSnapshot copyOf(PostgresServer server, ExportedSnapshot snapshot) {
    ExportedSnapshot copy = postgres().snapshotOf(server, snapshot);
    try {
      var _ = scope.tracked().await(copy.take(List.of(), 0));
      return copy;
    } catch (RuntimeException | Error e) {
      copy.close();
      throw e;
    }
  }

  private static int scansIn(PlannedQuery plan) {
    return (int)
        plan.plan().fragments().stream()
            .flatMap(fragment -> fragment.scan().stream())
            .filter(scan -> scan.source() instanceof ScanSource.Remote)
            .count();
  }

  private PostgresScanner postgres() {
    return scope.services().storage().catalogs().postgres();
  }

  String nameOfCopies(List<PostgresRead> reads, String folder) {
    byte[] asked = Json.write(reads.stream().map(PostgresRead::withoutLabels).toList());
    return scope.services().storage().store().uri(folder) + Hashing.sha256().hashBytes(asked);
  }

  /** All copies are recorded in one step, so no run mixes two snapshots. */
  Map<ScanSource, ScanSource.Remote> staged(List<PostgresRead> reads, String folder) {
    String location = scope.services().storage().store().uri(folder);
    byte[] copies =
        scope
            .caller()
            .oncePerSnapshot(
                nameOfCopies(reads, folder), () -> Json.write(copyAll(reads, location)));
    Map<ScanSource, ScanSource.Remote> pinned = new HashMap<>();
    Streams.forEachPair(
        reads.stream().map(PostgresRead::source),
        Stream.of(Json.read(copies, ScanSource.Table[].class)),
        (source, copy) -> pinned.put(source, source.copiedTo(copy)));
    return pinned;
  }

  /**
   * A job's plan keeps its catalog's first options, since its pieces and copies are found by it.
   */
  private PostgresRead withPresentOptions(PostgresRead read) {
    return read.through(
        ((CatalogConfig.Postgres)
                OutsideTables.requireSameAddress(read.source(), scope.caller().definitions()))
            .server());
  }

  private ScanSource.Table[] copyAll(List<PostgresRead> planned, String location) {
    List<PostgresRead> reads = planned.stream().map(this::withPresentOptions).toList();
    StaleViews.refuseInJob(
        scope,
        need -> need instanceof RequiredPrivilege.OnRelation on && on.relation().isOutside());
    List<Runnable> releases = new ArrayList<>();
    try {
      scope.tracked().waitFor("PostgreSQL: a snapshot of " + reads.getFirst().source().name());
      Map<ScanSource, ScanSource.Remote> sources = atSnapshots(reads, 1, releases::add);
      return reads.stream()
          .map(
              read ->
                  copy(
                      requireNonNull(sources.get(read.source())),
                      read.columns(),
                      location + "/" + UUID.randomUUID()))
          .toArray(ScanSource.Table[]::new);
    } finally {
      releases.forEach(Runnable::run);
    }
  }

  private ScanSource.Table copy(
      ScanSource.Remote source, List<Integer> positions, String location) {
    List<Column> columns = positions.stream().map(source::copiedColumn).toList();
    List<Variable> values =
        columns.stream().map(column -> new Variable(column.name(), column.type())).toList();
    try (var scratch = ScratchTables.in(scope, location)) {
      // Rows that are only counted need a column too.
      Table table =
          scratch.create(
              source.name(),
              columns.isEmpty() ? List.of(new Column("present", SqlType.BOOLEAN)) : columns);
      var rows =
          new Query(
              new Rel.Scan(source, values, positions),
              values.isEmpty() ? List.of(Logic.TRUE) : List.<Term>copyOf(values));
      scope
          .transaction()
          .changeTables()
          .append(table.name(), new Queries(scope).writeAside(rows, table.writeTarget()));
      return scratch.current(table).source();
    }
  }
}
