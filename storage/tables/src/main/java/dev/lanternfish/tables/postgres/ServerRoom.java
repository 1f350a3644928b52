package dev.lanternfish.tables.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * How many of a server's connections a new one must leave free. The server counts for all our
 * nodes.
 */
enum ServerRoom {
  /** Half, so that those who hold snapshots can also read. */
  FOR_STATEMENT("ours = 1 OR ours <= least(free, users_free, databases_free)"),

  /** A quarter, for the server's other clients. */
  FOR_READER("ours <= 2 OR ours <= 3 * free");

  /**
   * A pooler's idle connections may still bear our name, and are told apart by their last query.
   */
  private static final String QUERY =
      """
      SELECT %s FROM (
        SELECT count(*) FILTER (WHERE application_name = 'lanternfish' AND usename = session_user
            AND (state <> 'idle' OR query = '' OR query = current_query())) AS ours,
          current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
            - count(datid) AS free,
          (SELECT nullif(rolconnlimit, -1) FROM pg_roles WHERE rolname = session_user)
            - count(*) FILTER (WHERE usename = session_user) AS users_free,
          (SELECT nullif(datconnlimit, -1) FROM pg_database WHERE datname = current_database())
            - count(*) FILTER (WHERE datname = current_database()) AS databases_free
        FROM pg_stat_activity) counts""";

  private final String condition;

  ServerRoom(String condition) {
    this.condition = condition;
  }

  /** How many more readers the server would let in now. */
  static int forReaders(PostgresSession session) throws SQLException {
    boolean visible =
        session.hasRows(
            "SELECT WHERE has_table_privilege('pg_stat_activity', 'SELECT') AND has_table_privilege('pg_roles', 'SELECT') AND has_table_privilege('pg_database', 'SELECT') AND has_function_privilege('pg_stat_get_activity(int)', 'EXECUTE')");
    return visible
        ? session
            .query(
                QUERY.formatted("least((3 * free - ours) / 4, users_free, databases_free)"),
                row -> row.getInt(1))
            .getFirst()
        : Integer.MAX_VALUE;
  }

  boolean isLeftBy(Connection connection) {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(QUERY.formatted(condition))) {
      return row.next() && row.getBoolean(1);
    } catch (SQLException _) {
      // The server may hide its counts. Any other failure shows at the next query.
      return true;
    }
  }
}
