package dev.lanternfish.tables.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that holds one snapshot of a server for all who read for a statement. It also holds
 * the tables' locks, since a snapshot does not outlast a TRUNCATE or a rewrite.
 */
public final class ExportedSnapshot implements AutoCloseable {
  private record Division(PostgresRead read, Extent extent, List<String> parts, long rows) {}

  private final PostgresServer server;
  private final PostgresSession session;
  private final @Nullable String earlier;
  private volatile @Nullable String id;

  ExportedSnapshot(
      PostgresServer server, UnaryOperator<String> secrets, @Nullable ExportedSnapshot repeated) {
    earlier = repeated == null ? null : repeated.id;
    this.server = server;
    session = new PostgresSession(server, secrets);
  }

  /**
   * Takes the snapshot, on a thread of its own. Gives each read's source at it. Call it once.
   *
   * @param scans how many may be open at once
   */
  public CompletableFuture<List<ScanSource.Remote>> take(List<PostgresRead> reads, int scans) {
    return CompletableFuture.supplyAsync(() -> export(reads, scans), Thread::startVirtualThread);
  }

  private List<ScanSource.Remote> export(List<PostgresRead> reads, int scans) {
    try {
      session.begin(earlier, earlier == null ? ServerRoom.FOR_STATEMENT : ServerRoom.FOR_READER);
      // One side of a join holds its connections while it waits for the other.
      int most =
          scans > 1
              ? Math.clamp(ServerRoom.forReaders(session) / scans, 1, server.connections())
              : server.connections();
      List<Division> divisions = new ArrayList<>();
      String exported;
      do {
        divisions.clear();
        for (PostgresRead read : reads) {
          divisions.add(lockAndDivide(read, most));
        }
        exported = session.query("SELECT pg_export_snapshot()", row -> row.getString(1)).getFirst();
      } while (!haveSameMembers(divisions));
      id = exported;
      List<ScanSource.Remote> sources = new ArrayList<>();
      for (Division each : divisions) {
        // No lock keeps a label from being renamed.
        boolean checked = each.extent.isOpenEnded() || !each.read.source().enums().isEmpty();
        sources.add(
            each.read
                .source()
                .at(
                    new ScanSource.Remote.Snapshot(
                        exported, each.parts, each.rows, each.read.limit(), checked, scans > 1)));
      }
      return sources;
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  private Division lockAndDivide(PostgresRead read, int mostParts) throws SQLException {
    PostgresTable table = PostgresTable.of(read.source());
    JsonNode plan = session.explain(read.plainSql());
    requireUnchanged(read, table);
    // Each part would repeat a search of an index.
    boolean scansAll =
        read.limit() == Limit.ALL && plan.findValuesAsText("Node Type").contains("Seq Scan");
    Extent extent = Extent.of(session, read.source(), scansAll);
    if (earlier != null) {
      new SnapshotCheck(session).requireTablesUnchanged();
    }
    return new Division(
        read, extent, extent.parts(read, mostParts), plan.path("Plan Rows").asLong());
  }

  /** False if a partition was attached meanwhile, which the snapshot may hold rows of. */
  private boolean haveSameMembers(List<Division> divisions) throws SQLException {
    for (Division each : divisions) {
      if (!Extent.of(session, each.read.source(), false).members().equals(each.extent.members())) {
        return false;
      }
    }
    return true;
  }

  /** A column's new type would be cast to its old one, and a renamed one would escape its rules. */
  private void requireUnchanged(PostgresRead read, PostgresTable table) throws SQLException {
    List<List<Object>> then = identities(read.source());
    ScanSource.Remote now =
        PostgresSchema.find(session, server, table.schema(), table.name()).orElse(null);
    if (now == null
        || !identities(now).containsAll(Lists.transform(read.columns(), then::get))
        || !hasSameLabels(read, now)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" was altered or replaced after the statement was submitted"
              .formatted(read.source().name()));
    }
  }

  /** The plan orders an enum by the labels that it knows. */
  private static boolean hasSameLabels(PostgresRead read, ScanSource.Remote now) {
    Map<String, List<String>> known = read.source().enums();
    return read.selected()
        .map(Column::name)
        .allMatch(name -> Objects.equals(known.get(name), now.enums().get(name)));
  }

  private static List<List<Object>> identities(ScanSource.Remote source) {
    PostgresTable table = PostgresTable.of(source);
    return Streams.zip(
            source.columns().stream(),
            table.attributes().stream(),
            (column, attribute) -> List.<Object>of(table.oid(), column, attribute))
        .toList();
  }

  /** Does not wait. Any thread may call it, which also stops {@link #take}. */
  @Override
  public void close() {
    session.close();
  }
}
