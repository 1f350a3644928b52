package dev.lanternfish.tables.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A transaction that holds one snapshot of a server for all who read for a statement. It also holds
 * the tables' locks, since a snapshot does not outlast a TRUNCATE or a rewrite.
 */
public final class ExportedSnapshot implements AutoCloseable {
  /** A part is worth a connection from 8 MB. */
  private static final int PAGES_PER_PART = 1024;

  /** Of a table with all its partitions. Before version 14, a range of pages costs a whole scan. */
  private static final String EXTENT =
      """
      WITH RECURSIVE tree(oid) AS (
        SELECT :table::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid)
      SELECT bool_and(relkind = 'p' OR amname IS NOT DISTINCT FROM 'heap')
          AND has_table_privilege(:table::oid, 'SELECT')
          AND current_setting('server_version_num')::int >= 140000 AS divisible,
        max(pages) AS longest, sum(pages) AS pages, string_agg(c.oid::text, ',') AS members
      FROM tree JOIN pg_class c USING (oid) LEFT JOIN pg_am a ON a.oid = relam,
        LATERAL (SELECT pg_relation_size(c.oid) / current_setting('block_size')::int AS pages) size
      """;

  private record Extent(boolean divisible, long longest, long pages, String members) {}

  private record Division(List<String> parts, long rows) {}

  private final PostgresServer server;
  private final PostgresSession session;

  ExportedSnapshot(PostgresServer server, UnaryOperator<String> secrets) {
    this.server = server;
    session = new PostgresSession(server, secrets);
  }

  /** Takes the snapshot, on a thread of its own. Gives each read's source at it. Call it once. */
  public CompletableFuture<List<ScanSource.Remote>> take(List<PostgresRead> reads) {
    return CompletableFuture.supplyAsync(() -> export(reads), Thread::startVirtualThread);
  }

  private List<ScanSource.Remote> export(List<PostgresRead> reads) {
    try {
      session.begin(null);
      List<Division> divisions = new ArrayList<>();
      for (PostgresRead read : reads) {
        divisions.add(lockAndDivide(read));
      }
      String id = session.query("SELECT pg_export_snapshot()", row -> row.getString(1)).getFirst();
      return Streams.zip(
              reads.stream(),
              divisions.stream(),
              (read, division) ->
                  read.source()
                      .at(
                          new ScanSource.Remote.Snapshot(
                              id, division.parts, division.rows, read.limit())))
          .toList();
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  private Division lockAndDivide(PostgresRead read) throws SQLException {
    PostgresTable table = PostgresTable.of(read.source());
    JsonNode plan = session.explain(read.sql("true"));
    requireUnchanged(read, table);
    // Each part would repeat a search of an index.
    boolean scansAll =
        read.limit() == Limit.ALL && plan.findValuesAsText("Node Type").contains("Seq Scan");
    List<String> ranges = scansAll ? parts(table) : List.of("true");
    return new Division(
        ranges.stream().map(range -> "(%s) AND %s".formatted(read.condition(), range)).toList(),
        plan.path("Plan Rows").asLong());
  }

  /** A column's new type would be cast to its old one, and a renamed one would escape its rules. */
  private void requireUnchanged(PostgresRead read, PostgresTable table) throws SQLException {
    List<?> then = identities(read.source());
    List<?> now =
        PostgresSchema.find(session, server, table.schema(), table.name())
            .map(ExportedSnapshot::identities)
            .orElse(List.of());
    if (!read.columns().stream().map(then::get).allMatch(now::contains)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" was altered or replaced after the statement was submitted"
              .formatted(read.source().name()));
    }
  }

  private static List<List<Object>> identities(ScanSource.Remote source) {
    PostgresTable table = PostgresTable.of(source);
    return Streams.zip(
            source.columns().stream(),
            table.attributes().stream(),
            (column, attribute) -> List.<Object>of(table.oid(), column, attribute))
        .toList();
  }

  /** Ranges of pages. The last has no end, since the table may grow before the snapshot. */
  private List<String> parts(PostgresTable table) throws SQLException {
    Extent extent =
        session
            .query(
                EXTENT.replace(":table", "'" + table.oid() + "'"),
                row ->
                    new Extent(
                        row.getBoolean("divisible"),
                        row.getLong("longest"),
                        row.getLong("pages"),
                        row.getString("members")))
            .getFirst();
    int count = Math.clamp(extent.pages / PAGES_PER_PART, 1, server.connections());
    if (!extent.divisible || count == 1) {
      return List.of("true");
    }
    // Our lock does not keep a partition from being attached, which only some parts would see.
    String members =
        extent.members.contains(",")
            ? " AND tableoid = ANY ('{%s}')".formatted(extent.members)
            : "";
    long pages = Math.ceilDiv(extent.longest, count);
    return IntStream.range(0, count)
        .mapToObj(
            part ->
                "ctid >= '(%d,0)'".formatted(part * pages)
                    + (part == count - 1
                        ? ""
                        : " AND ctid < '(%d,0)'".formatted((part + 1) * pages))
                    + members)
        .toList();
  }

  /** Does not wait. Any thread may call it, which also stops {@link #take}. */
  @Override
  public void close() {
    session.close();
  }
}
