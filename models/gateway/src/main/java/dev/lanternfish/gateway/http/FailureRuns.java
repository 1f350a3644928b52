package dev.lanternfish.gateway.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the connections that get only errors. A TCP balancer ties each connection to one replica,
 * so only a new one can get away from a replica that is broken.
 */
final class FailureRuns {
  private static final int FEWEST_FAILURES = 4;

  /** Failures come back before answers, so a busy connection has short runs all the time. */
  private static final long SHORTEST_RUN = TimeUnit.SECONDS.toNanos(1);

  private record Run(long since, int failures) {}

  private final Map<Connection, Run> runs = new HashMap<>();

  /** Takes in a reply. A rate limit says nothing about the replica. */
  boolean showsBroken(Connection connection, int status, long now) {
    if (status == 200 || status == 429) {
      forget(connection);
      return false;
    }
    Run before = runs.getOrDefault(connection, new Run(now, 0));
    Run run = new Run(before.since, before.failures + 1);
    runs.put(connection, run);
    return run.failures >= FEWEST_FAILURES && now - run.since >= SHORTEST_RUN;
  }

  void forget(Connection connection) {
    runs.remove(connection);
  }
}
