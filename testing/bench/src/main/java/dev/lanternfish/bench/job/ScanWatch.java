package dev.lanternfish.bench.job;

import com.google.common.collect.HashMultiset;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the rows that large scans have read, by their progress, since few of them end in a night.
 * A scan whose coordinator dies keeps its last reading.
 */
final class ScanWatch {
  private final Rig rig;
  private final Repeaters.Question scan;
  private final Map<String, Double> progress = new ConcurrentHashMap<>();
  private final double earlierRows;

  ScanWatch(Rig rig, Repeaters.Question scan) throws SQLException, InterruptedException {
    this.rig = rig;
    this.scan = scan;
    earlierRows = readAll();
  }

  /** The rows read since this was created. */
  double rows() throws SQLException, InterruptedException {
    return readAll() - earlierRows;
  }

  /** Waits for this long, and returns the rows read in each second of it. */
  double rateOver(Duration period) throws SQLException, InterruptedException {
    double before = rows();
    long start = System.nanoTime();
    Thread.sleep(period);
    return (rows() - before) / ((System.nanoTime() - start) / 1e9);
  }

  private double readAll() throws SQLException, InterruptedException {
    String query =
        "SELECT query_id, progress FROM system.queries WHERE progress > 0 AND sql = "
            + Sql.literal(scan.sql());
    try (var session = new RetryingSession(rig::connect, HashMultiset.create())) {
      for (var row : session.call(sql -> sql.rows(query))) {
        progress.merge(row.get(0), Double.parseDouble(row.get(1)), Math::max);
      }
    }
    return scan.answer() * progress.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
