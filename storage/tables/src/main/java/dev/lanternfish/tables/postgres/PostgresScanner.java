package dev.lanternfish.tables.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Scans of PostgreSQL's tables. Each split is read through a connection of its own. */
public final class PostgresScanner implements Scanner {
  private static final long SAMPLE_ROWS = 20_000;

  private final UnaryOperator<String> secrets;

  /**
   * @param secrets gives the value of a variable
   */
  public PostgresScanner(UnaryOperator<String> secrets) {
    this.secrets = secrets;
  }

  /**
   * Does not contact the server yet.
   *
   * @param repeated an open one that it is to equal, or null for a new one
   */
  public ExportedSnapshot snapshotOf(PostgresServer server, @Nullable ExportedSnapshot repeated) {
    return new ExportedSnapshot(server, secrets, repeated);
  }

  /** A split's start is the number of its part. EXPLAIN reads in one part, at no snapshot. */
  @Override
  public List<Split> splits(Scan scan) {
    var source = (ScanSource.Remote) scan.source();
    var table = new ScanSource.File(source.name(), 0, 0);
    if (!(source.snapshot() instanceof ScanSource.Remote.Snapshot snapshot)) {
      return List.of(Split.whole(table, (long) PostgresTable.of(source).rows()));
    }
    int parts = snapshot.parts().size();
    return IntStream.range(0, parts)
        .mapToObj(
            part -> new Split(table, part, 1, Math.ceilDiv(snapshot.rows(), parts), List.of()))
        .toList();
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    checkArgument(split.length() <= 1, "a split is one part");
    return ((ScanSource.Remote) scan.source()).snapshot()
            instanceof ScanSource.Remote.Snapshot snapshot
        ? new CopyPages(
            session(scan),
            snapshot,
            PostgresRead.of(scan, snapshot.limit()).sql(snapshot.parts().get((int) split.start())),
            scan)
        : first(Limit.ALL, scan);
  }

  /** Hands over a scan's first rows, and returns how many of its rows each stands for. */
  public double sample(Scan scan, Consumer<SourcePage> rows) {
    long taken = 0;
    try (PageSource pages = first(SAMPLE_ROWS, scan)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        taken += page.getPositionCount();
        rows.accept(page);
      }
    }
    if (taken < SAMPLE_ROWS) {
      return 1;
    }
    PostgresSession session = session(scan);
    try (session) {
      session.begin(null);
      return Math.max(
          1,
          session.explain(PostgresRead.of(scan, Limit.ALL).plainSql()).path("Plan Rows").asDouble()
              / taken);
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  private PageSource first(long rows, Scan scan) {
    PostgresRead read = PostgresRead.of(scan, rows);
    return new CopyPages(session(scan), null, read.sql(read.whole()), scan);
  }

  private PostgresSession session(Scan scan) {
    return new PostgresSession(
        PostgresTable.of((ScanSource.Remote) scan.source()).server(), secrets);
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return new TableStatistics(
        PostgresTable.of((ScanSource.Remote) scan.source()).rows(), Map.of());
  }
}
