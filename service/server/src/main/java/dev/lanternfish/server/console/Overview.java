package dev.lanternfish.server.console;

import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.session.LocalSession;
import java.util.Map;

/** What the page shows of the cluster. It is read by SQL as the user, so their grants apply. */
record Overview(Coordinator coordinator, GatewayHistory history, MissingNodes missingNodes) {
  /** Each of these two gives all that is running, and the last $1 that have ended. */
  private static final String JOBS =
      """
      SELECT name, query_id, user_name, state, waiting_for, left(sql, 300) AS sql, progress, seconds_left,
             CASE WHEN ended_at IS NULL THEN rows_done ELSE rows END AS rows, failed_rows, calls, cost,
             extract(epoch FROM submitted_at) AS started, extract(epoch FROM ended_at) AS ended,
             extract(epoch FROM coalesce(ended_at, now()) - submitted_at) AS seconds, total
      FROM (SELECT *, row_number() OVER (ORDER BY ended_at DESC NULLS LAST) AS place, count(*) OVER () AS total
            FROM system.jobs) AS jobs
      WHERE ended_at IS NULL OR place <= $1 ORDER BY ended_at DESC NULLS FIRST, name""";

  private static final String STATEMENTS =
      """
      SELECT query_id, user_name, state, left(sql, 300) AS sql, progress,
             CASE WHEN ended_at IS NULL THEN greatest(rows, rows_done) ELSE rows END AS rows, failed_rows, calls, cost,
             extract(epoch FROM started_at) AS started, extract(epoch FROM ended_at) AS ended,
             extract(epoch FROM coalesce(ended_at, now()) - started_at) AS seconds, total
      FROM (SELECT *, row_number() OVER (ORDER BY ended_at DESC NULLS LAST) AS place, count(*) OVER () AS total
            FROM system.queries WHERE job IS NULL) AS statements
      WHERE ended_at IS NULL OR place <= $1 ORDER BY ended_at DESC NULLS FIRST, started_at""";

  private static final String SPEND =
      "SELECT * FROM system.usage WHERE day = (now() AT TIME ZONE 'UTC')::date ORDER BY cost DESC, calls DESC";
  private static final String NODES =
      "SELECT * FROM system.nodes ORDER BY role, length(name), name";

  /** A job's own row comes first, since it outlasts its coordinator and covers all its runs. */
  private static final String DETAILS =
      """
      SELECT *, (SELECT max(plan) FROM system.query_plans WHERE query_id = $1) AS plan
      FROM (SELECT name AS job, sql, error, failure_reasons, calls, cost FROM system.jobs WHERE query_id = $1
            UNION ALL
            SELECT NULL, sql, error, failure_reasons, calls, cost FROM system.queries WHERE query_id = $1) AS found
      ORDER BY job NULLS LAST LIMIT 1""";

  private static final String SITES =
      "SELECT * FROM system.call_sites WHERE query_id = $1 ORDER BY site";

  Map<String, Object> read(String user, int endedJobs, int endedStatements) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      return Map.of(
          "gateways", history.samples(),
          "jobs", Rows.of(session.query(JOBS, String.valueOf(endedJobs))),
          "statements", Rows.of(session.query(STATEMENTS, String.valueOf(endedStatements))),
          "spend", Rows.of(session.query(SPEND)),
          "nodes", Rows.of(session.query(NODES)),
          "missingNodes", missingNodes.list());
    }
  }

  Map<String, Object> details(String user, String queryId) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      return Map.of(
          "statement", Rows.of(session.query(DETAILS, queryId)),
          "sites", Rows.of(session.query(SITES, queryId)));
    }
  }
}
