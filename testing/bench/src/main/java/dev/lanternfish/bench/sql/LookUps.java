package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.tickets.Tickets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Fetches tickets by random ids from many connections, and checks each text. */
final class LookUps {
  private static final int CONNECTIONS = 16;

  private LookUps() {}

  /** Runs for this long to warm up, and as long again to measure. */
  static void report(LocalCluster cluster, Engines engines, Tickets tickets, Duration time)
      throws InterruptedException, ExecutionException {
    var _ = run(cluster, tickets, time);
    long cpuMillis = Timing.cpuMillis(engines.nodes);
    long count = run(cluster, tickets, time);
    System.out.printf(
        "look-ups: %.2f ms of the nodes' CPU each, %d a second%n",
        (double) (Timing.cpuMillis(engines.nodes) - cpuMillis) / count, count / time.toSeconds());
  }

  private static long run(LocalCluster cluster, Tickets tickets, Duration time)
      throws InterruptedException, ExecutionException {
    long end = System.nanoTime() + time.toNanos();
    Callable<Long> client =
        () -> {
          long count = 0;
          try (Connection connection = cluster.connect(0);
              PreparedStatement query =
                  connection.prepareStatement("SELECT * FROM tickets WHERE id = ?")) {
            for (; System.nanoTime() < end; count++) {
              long id = ThreadLocalRandom.current().nextLong(tickets.rows());
              query.setLong(1, id);
              try (ResultSet rows = query.executeQuery()) {
                checkState(
                    rows.next()
                        && rows.getString("body").equals(tickets.get(id).body())
                        && !rows.next(),
                    "ticket %s is wrong",
                    id);
              }
            }
          }
          return count;
        };
    try (var clients = Executors.newFixedThreadPool(CONNECTIONS)) {
      long count = 0;
      for (Future<Long> done : clients.invokeAll(Collections.nCopies(CONNECTIONS, client))) {
        count += done.get();
      }
      return count;
    }
  }
}
