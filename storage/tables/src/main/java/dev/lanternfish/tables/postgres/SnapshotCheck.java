package dev.lanternfish.tables.postgres;

import java.sql.SQLException;

/**
 * Finds changes that a snapshot does not hide. The server resolves names and partitions as they are
 * now, and a table that was truncated or rewritten looks empty at an older snapshot. Its catalogs'
 * rows are read at the snapshot, while its functions tell the present, so the two are compared.
 */
record SnapshotCheck(PostgresSession session) {
  /** The transaction that has changed a catalog's row, or tried to, with its epoch. */
  private static final String CHANGER =
      """
      (SELECT next + (xmax::text::int8 - next)::bit(32)::int4
        FROM txid_snapshot_xmax(txid_current_snapshot()) next)""";

  /** One that is older than the snapshot was rolled back, or we would not see the row. */
  private static final String IS_TOUCHED =
      "CASE WHEN xmax = 0 THEN false ELSE NOT txid_visible_in_snapshot(%s, txid_current_snapshot()) END"
          .formatted(CHANGER);

  private static final String ANY_CHANGE =
      """
      SELECT FROM (
          SELECT xmax FROM pg_class WHERE relkind IN ('r', 'p', 'm', 'v', 'f') AND relpersistence <> 't'
          UNION ALL SELECT xmax FROM pg_namespace UNION ALL SELECT xmax FROM pg_enum) definitions
      WHERE %s LIMIT 1"""
          .formatted(IS_TOUCHED);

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

  private static final String IS_REPLACED =
      "CASE WHEN %s THEN txid_status(%s) = 'committed' END".formatted(IS_TOUCHED, CHANGER);

  /** Views' queries, partitions, and the labels of the columns' enums. */
  private static final String REDEFINED =
      """
      WITH RECURSIVE locked AS (%s), types(oid) AS (
          SELECT atttypid FROM pg_attribute WHERE attrelid IN (TABLE locked)
        UNION
          SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
          FROM pg_type JOIN types USING (oid))
      SELECT FROM (
          SELECT xmax FROM pg_rewrite WHERE ev_class IN (TABLE locked)
          UNION ALL SELECT xmax FROM pg_inherits WHERE inhparent IN (TABLE locked)
          UNION ALL SELECT xmax FROM pg_enum WHERE enumtypid IN (TABLE types)) definitions
      WHERE %s"""
          .formatted(LOCKED, IS_REPLACED);

  /** For each altered column, a query that has a row if it was only a grant or the like. */
  private static final String COLUMN_TESTS =
      """
      SELECT format('SELECT FROM pg_identify_object_as_address(''pg_class''::regclass, %%s, %%s), (SELECT (NULL::%%s).%%I) c (v)
          WHERE object_names[3] = %%L AND pg_typeof(v)::oid = %%s AND %%s',
        attrelid, attnum, attrelid::regclass, attname, attname, atttypid,
        CASE WHEN attcollation = 0 THEN 'true' ELSE format('pg_collation_for(v) = %%L',
          (SELECT quote_ident(collname) FROM pg_collation WHERE oid = attcollation)) END)
      FROM pg_attribute WHERE attrelid IN (%s) AND %s"""
          .formatted(LOCKED, IS_REPLACED);

  /** Whether any table may have changed. It takes no table's lock. */
  boolean isInDoubt() throws SQLException {
    return session.hasRows(ANY_CHANGE);
  }

  /** Fails unless every table that the session has read, also in functions, is as it was. */
  void requireTablesUnchanged() throws SQLException {
    if (session.hasRows(CHANGED + " UNION ALL (" + REDEFINED + ")") || !hasSameColumns()) {
      throw new SQLException(
          "a table or an enum was truncated, rewritten or altered after the snapshot was taken: try again");
    }
  }

  private boolean hasSameColumns() throws SQLException {
    for (String test : session.query(COLUMN_TESTS, row -> row.getString(1))) {
      try {
        if (!session.hasRows(test)) {
          return false;
        }
      } catch (SQLException _) {
        // No column has that name any more.
        return false;
      }
    }
    return true;
  }
}
