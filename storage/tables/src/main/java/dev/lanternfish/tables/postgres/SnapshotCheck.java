package dev.lanternfish.tables.postgres;

import java.sql.SQLException;

/**
 * Finds changes that a snapshot does not hide. The server resolves names and partitions as they are
 * now, and a table that was truncated or rewritten looks empty at an older snapshot. Its catalogs'
 * rows are read at the snapshot, while its functions tell the present, so the two are compared.
 */
record SnapshotCheck(PostgresSession session) {
  /** A row's xmax is set as soon as another transaction starts to change it. */
  private static final String ANY_CHANGE =
      """
      SELECT FROM pg_class WHERE xmax <> 0 AND relkind IN ('r', 'p', 'm', 'v', 'f') AND relpersistence <> 't'
      UNION ALL SELECT FROM pg_namespace WHERE xmax <> 0 LIMIT 1""";

  private static final String LOCKED =
      "SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'";

  /** A new partition is rightly empty. Lower numbers than 16384 are the server's own. */
  private static final String CHANGED =
      """
      SELECT FROM (%s) locked
        CROSS JOIN pg_identify_object_as_address('pg_class'::regclass, relation, 0) present
        LEFT JOIN pg_class c ON c.oid = relation LEFT JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relation >= 16384 AND present.type IN ('table', 'view', 'materialized view', 'foreign table')
        AND CASE WHEN c.oid IS NULL THEN coalesce(pg_partition_root(relation) = relation, true)
          ELSE relfilenode <> coalesce(pg_relation_filenode(relation), relfilenode)
            OR ARRAY[nspname, relname]::text[] <> object_names COLLATE "C"
            OR relispartition <> coalesce(pg_partition_root(relation) <> relation, false) END"""
          .formatted(LOCKED);

  /** Whether any table may have changed. It takes no table's lock. */
  boolean isInDoubt() throws SQLException {
    return session.hasRows(ANY_CHANGE);
  }

  /** Fails unless every table that the session has read, also in functions, is as it was. */
  void requireTablesUnchanged() throws SQLException {
    refuseIfAny(CHANGED);
  }

  /** Fails if a member has left the table since the snapshot. */
  void requireMembers(PostgresTable table, Extent then) throws SQLException {
    // An unfiltered plan locks all of today's members.
    var _ = session.explain("SELECT FROM " + table.sql());
    refuseIfAny("SELECT unnest('{%s}'::oid[]) EXCEPT %s".formatted(then.members(), LOCKED));
  }

  private void refuseIfAny(String query) throws SQLException {
    if (session.hasRows(query)) {
      throw new SQLException(
          "a table was truncated, rewritten, renamed or repartitioned after the snapshot was taken: try again");
    }
  }
}
