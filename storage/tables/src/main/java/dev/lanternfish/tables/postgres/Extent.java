package dev.lanternfish.tables.postgres;

import com.google.common.base.Strings;
import dev.lanternfish.plan.ScanSource;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a table's rows lie on the server.
 *
 * @param members the table, and all that inherit from it
 * @param computed whether the server runs a view, a row policy or a wrapper to read it
 * @param addressable whether we may read its system columns
 * @param divisible whether a range of its pages costs less than a whole scan
 * @param longest the pages of its largest member
 */
record Extent(
    String members,
    boolean computed,
    boolean addressable,
    boolean divisible,
    long longest,
    long pages) {
  /** A part is worth a connection from 8 MB. */
  private static final int PAGES_PER_PART = 1024;

  private static final String QUERY =
      """
      WITH RECURSIVE tree(oid) AS (
          SELECT '%1$d'::oid
        UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid AND NOT %2$b)
      SELECT string_agg(c.oid::text, ',' ORDER BY c.oid) AS members,
        bool_or(relkind IN ('v', 'f') OR relrowsecurity) AS computed,
        has_table_privilege('%1$d'::oid, 'SELECT') AS addressable,
        bool_and(relkind = 'p' OR amname IS NOT DISTINCT FROM 'heap')
          AND current_setting('server_version_num')::int >= 140000 AS divisible,
        max(pages) AS longest, sum(pages) AS pages
      FROM tree JOIN pg_class c USING (oid) LEFT JOIN pg_am a ON a.oid = relam,
        LATERAL (SELECT CASE WHEN %3$b
          THEN pg_relation_size(c.oid) / current_setting('block_size')::int END AS pages) size
      """;

  /**
   * @param measured whether to count the pages, which waits for each member's lock
   */
  static Extent of(PostgresSession session, ScanSource.Remote source, boolean measured)
      throws SQLException {
    return session
        .query(
            QUERY.formatted(PostgresTable.of(source).oid(), source.only(), measured),
            row ->
                new Extent(
                    Strings.nullToEmpty(row.getString("members")),
                    row.getBoolean("computed"),
                    row.getBoolean("addressable"),
                    row.getBoolean("divisible"),
                    row.getLong("longest"),
                    row.getLong("pages")))
        .getFirst();
  }

  boolean hasChildren() {
    return members.contains(",");
  }

  /** Whether a reader may meet tables besides the members. */
  boolean isOpenEnded() {
    return computed || (hasChildren() && !addressable);
  }

  /**
   * They read these members alone, since no lock of ours keeps a filled table from being attached.
   */
  List<String> parts(PostgresRead read, int most) {
    String ours =
        hasChildren() && addressable ? " AND tableoid = ANY ('{%s}')".formatted(members) : "";
    return ranges(most).map(range -> read.part(!hasChildren(), range + ours)).toList();
  }

  /** Ranges of pages. The last has no end, since the table may grow before the snapshot. */
  private Stream<String> ranges(int most) {
    int count = Math.clamp(pages / PAGES_PER_PART, 1, most);
    if (!addressable || !divisible || count == 1) {
      return Stream.of("true");
    }
    long each = Math.ceilDiv(longest, count);
    return IntStream.range(0, count)
        .mapToObj(
            part ->
                "ctid >= '(%d,0)'".formatted(part * each)
                    + (part == count - 1
                        ? ""
                        : " AND ctid < '(%d,0)'".formatted((part + 1) * each)));
  }
}
