package dev.lanternfish.server.console;

import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.engine.session.QueryResult;
import java.util.Map;

/** What the page shows of the cluster. It is read by SQL as the user, so their grants apply. */
record Overview(Coordinator coordinator, GatewayHistory history, MissingNodes missingNodes) {
  /** Each of these two gives all that is running, and the last $1 that have ended. */
  private static final String JOBS =
      """
      SELECT name, name IN (SELECT name FROM system.schedules) AS scheduled, query_id, user_name, state, waiting_for, late,
        extract(epoch FROM deadline) AS deadline,
        left(sql, 300) AS sql, progress, seconds_left,
             CASE WHEN ended_at IS NULL THEN rows_done ELSE rows END AS rows, failed_rows, calls, proxy_answers, cost,
             extract(epoch FROM submitted_at) AS started, extract(epoch FROM ended_at) AS ended,
             coalesce(seconds, 0) AS seconds, total
      FROM (SELECT *, row_number() OVER (ORDER BY ended_at DESC NULLS LAST) AS place, count(*) OVER () AS total
            FROM system.jobs) AS jobs
        LEFT JOIN (SELECT query_id, sum(seconds) AS seconds FROM system.job_time GROUP BY 1) AS times USING (query_id)
      WHERE ended_at IS NULL OR place <= $1 ORDER BY ended_at DESC NULLS FIRST, name""";

  private static final String STATEMENTS =
      """
      SELECT query_id, user_name, state, left(sql, 300) AS sql, progress,
             CASE WHEN ended_at IS NULL THEN greatest(rows, rows_done) ELSE rows END AS rows, failed_rows, calls, proxy_answers, cost,
             extract(epoch FROM started_at) AS started, extract(epoch FROM ended_at) AS ended,
             extract(epoch FROM coalesce(ended_at, now()) - started_at) AS seconds, total
      FROM (SELECT *, row_number() OVER (ORDER BY ended_at DESC NULLS LAST) AS place, count(*) OVER () AS total
            FROM system.queries WHERE job IS NULL) AS statements
      WHERE ended_at IS NULL OR place <= $1 ORDER BY ended_at DESC NULLS FIRST, started_at""";

  private static final String SCHEDULES =
"""
SELECT s.name, s.user_name, s.state, s.schedule, s.time_zone, left(s.sql, 300) AS sql,
  extract(epoch FROM s.next_run_at) AS next, j.state AS last_state, j.query_id,
  extract(epoch FROM j.submitted_at) AS last, j.cost, s.after, s.waiting_for,
  greatest(0, extract(epoch FROM coalesce(j.ended_at, now()) - j.submitted_at)) AS seconds
FROM system.schedules s LEFT JOIN system.jobs j ON j.query_id = s.last_query_id
ORDER BY s.name""";

  private static final String STEP =
"""
SELECT s.sql, s.state, j.state AS last_state, s.sql <> j.sql AS replaced
FROM system.schedules s LEFT JOIN system.jobs j ON j.query_id = s.last_query_id WHERE s.name = $1""";

  private static final String DEPENDENCIES = "SELECT * FROM system.job_dependencies ORDER BY 1, 2";

  /** The statements of the last $1 days whose user, tag, job or text has $2 in it. */
  private static final String FOUND =
"""
FROM system.query_history WHERE ended_at > now() - $1::int * interval '1 day'
  AND strpos(lower(concat_ws(' ', user_name, query_tag, job, sql)), lower($2)) > 0
""";

  private static final String HISTORY_TOTALS =
"""
SELECT query_tag, count(*) AS statements, sum(calls) AS calls, sum(input_tokens) AS input_tokens,
  sum(output_tokens) AS output_tokens, sum(cost) AS cost
"""
          + FOUND
          + "GROUP BY 1 ORDER BY cost DESC, 1 LIMIT 50";

  /** A job's record that no coordinator wrote is of a batch that was billed after the run. */
  private static final String HISTORY =
"""
SELECT query_id, user_name, query_tag, job, left(sql, 300) AS sql, extract(epoch FROM ended_at) AS ended, rows, calls, cost,
  CASE WHEN job IS NOT NULL AND error_code IN ('57P01', '08006') THEN 'interrupted'
       WHEN job IS NOT NULL AND coordinator IS NULL THEN 'billed_later' ELSE state END AS state
"""
          + FOUND
          + "ORDER BY ended_at DESC LIMIT 50";

  private static final String OLD_DETAILS =
      "SELECT NULL AS job, sql, error, failure_reasons, calls, cost FROM system.query_history WHERE query_id = $1 ORDER BY ended_at DESC LIMIT 1";

  /** The runs of a job share its id, so the time tells them apart. */
  private static final String RUN_DETAILS =
      "SELECT job, sql, error, failure_reasons, calls, cost FROM system.query_history WHERE query_id = $1 AND extract(epoch FROM ended_at) = $2::numeric";

  private static final String SPEND =
      "SELECT * FROM system.usage WHERE day = (now() AT TIME ZONE 'UTC')::date ORDER BY cost DESC, calls DESC";
  private static final String GROUPS = "SELECT * FROM system.resource_groups ORDER BY name";

  private static final String NODES =
      "SELECT * FROM system.nodes ORDER BY role, length(name), name";

  /** A job's own row comes first, since it outlasts its coordinator and covers all its runs. */
  private static final String DETAILS =
      """
      SELECT *, (SELECT max(plan) FROM system.query_plans WHERE query_id = $1) AS plan
      FROM (SELECT name AS job, sql, error, failure_reasons, calls, cost, extract(epoch FROM deadline) AS deadline
            FROM system.jobs WHERE query_id = $1
            UNION ALL
            SELECT NULL, sql, error, failure_reasons, calls, cost, NULL FROM system.queries WHERE query_id = $1) AS found
      ORDER BY job NULLS LAST LIMIT 1""";

  private static final String TIMES =
      "SELECT cause, seconds FROM system.job_time WHERE query_id = $1 AND seconds >= 0.05 ORDER BY 2 DESC";

  private static final String SITES =
      "SELECT * FROM system.call_sites WHERE query_id = $1 ORDER BY site";

  Map<String, Object> read(String user, int endedJobs, int endedStatements) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      return Map.of(
          "gateways",
          history.samples(),
          "jobs",
          Rows.of(session.query(JOBS, String.valueOf(endedJobs))),
          "statements",
          Rows.of(session.query(STATEMENTS, String.valueOf(endedStatements))),
          "schedules",
          Rows.of(session.query(SCHEDULES)),
          "dependencies",
          Rows.of(session.query(DEPENDENCIES)),
          "spend",
          Rows.of(session.query(SPEND)),
          "groups",
          Rows.of(session.query(GROUPS)),
          "nodes",
          Rows.of(session.query(NODES)),
          "missingNodes",
          missingNodes.list());
    }
  }

  /** {@code ended} names one run of a job, as the history gives it, or is empty. */
  Map<String, Object> details(String user, String queryId, String ended) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      if (!ended.isEmpty()) {
        return Map.of(
            "statement",
            Rows.of(session.query(RUN_DETAILS, queryId, ended)),
            "sites",
            Rows.of(session.query(SITES, queryId)));
      }
      QueryResult recent = session.query(DETAILS, queryId);
      return Map.of(
          "statement",
          Rows.of(recent.rows().isEmpty() ? session.query(OLD_DETAILS, queryId) : recent),
          "times",
          Rows.of(session.query(TIMES, queryId)),
          "sites",
          Rows.of(session.query(SITES, queryId)));
    }
  }

  /** What a schedule would run if it were started now. */
  Rows step(String user, String name) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      return Rows.of(session.query(STEP, name));
    }
  }

  /** It scans the store, so the page asks only when the user does. */
  Map<String, Object> history(String user, int days, String text) {
    try (LocalSession session = coordinator.openUnlisted(user)) {
      return Map.of(
          "totals",
          Rows.of(session.query(HISTORY_TOTALS, String.valueOf(days), text)),
          "statements",
          Rows.of(session.query(HISTORY, String.valueOf(days), text)));
    }
  }
}
