package dev.lanternfish.tables.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What is needed of one table.
 *
 * @param columns positions in the source's
 * @param condition in the server's SQL
 * @param limit how many of the rows that pass it are enough
 */
public record PostgresRead(
    ScanSource.Remote source, List<Integer> columns, String condition, long limit) {
  /** A value that the server stores in fewer bytes is not worth measuring. */
  private static final int SHORT_BYTES = 16 << 10;

  /** One for each table, which covers all the plan's scans of it. Refuses unreadable columns. */
  public static List<PostgresRead> in(DistributedPlan plan) {
    Map<String, PostgresRead> reads = new TreeMap<>();
    for (Fragment fragment : plan.fragments()) {
      if (fragment.scan().orElse(null) instanceof Scan scan
          && scan.source() instanceof ScanSource.Remote source) {
        reads.merge(
            source.table() + source.only(), of(scan, limitIn(fragment)), PostgresRead::union);
      }
    }
    return List.copyOf(reads.values());
  }

  static PostgresRead of(Scan scan, long limit) {
    var source = (ScanSource.Remote) scan.source();
    PostgresTable table = PostgresTable.of(source);
    for (int column : scan.columns()) {
      if (table.attributes().get(column).refusedType() instanceof String type) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column \"%s\" of \"%s\" has type %s, which is not supported: leave it out, or cast it in a view on that server"
                .formatted(source.columns().get(column).name(), source.name(), type));
      }
    }
    return new PostgresRead(source, scan.columns(), PushedFilter.of(scan).sql(), limit);
  }

  /** The same read, with other options for its server. */
  public PostgresRead through(PostgresServer server) {
    return new PostgresRead(PostgresTable.through(server, source), columns, condition, limit);
  }

  /** What a job knows its copy by. It may learn the labels of enums after it has made that. */
  public PostgresRead withoutLabels() {
    return new PostgresRead(source.withEnums(Map.of()), columns, condition, limit);
  }

  private static long limitIn(Fragment fragment) {
    return fragment
        .root()
        .descendants()
        .mapToLong(
            node ->
                node instanceof Limit limit && keepsAllSent(limit.input())
                    ? LongMath.saturatedAdd(limit.offset(), limit.count())
                    : Limit.ALL)
        .min()
        .orElseThrow();
  }

  /** Whether a node gives a row for each that the server sends. */
  private static boolean keepsAllSent(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case Project project -> keepsAllSent(project.input());
      case Filter filter ->
          filter.input() instanceof Scan scan
              && filter.condition().equals(scan.filter())
              && PushedFilter.of(scan).whole();
      default -> false;
    };
  }

  private PostgresRead union(PostgresRead other) {
    return new PostgresRead(
        source,
        Stream.concat(columns.stream(), other.columns.stream()).distinct().toList(),
        condition.equals(other.condition)
            ? condition
            : "(%s) OR (%s)".formatted(condition, other.condition),
        Limit.ALL);
  }

  /** A line for EXPLAIN. */
  public String describe() {
    return "Asked of %s: %s%s%s"
        .formatted(
            (source.only() ? "ONLY " : "") + source.name(),
            columns.isEmpty() ? "no column" : selected().map(Column::name).collect(joining(", ")),
            condition.equals("true")
                ? ""
                : " WHERE " + Ascii.truncate(condition.replace("::pg_catalog.", "::"), 1000, "..."),
            limitClause());
  }

  /** A query with its plan and its count of rows. */
  String plainSql() {
    return select("0", selected().map(PostgresRead::value).toList(), whole());
  }

  String whole() {
    return part(source.only(), "true");
  }

  /** The clauses that choose those of its rows which also meet a second condition. */
  String part(boolean only, String range) {
    PostgresTable table = PostgresTable.of(source);
    return "FROM %s%s WHERE %s AND (%s) AND %s"
        .formatted(only ? "ONLY " : "", table.sql(), table.identityCheck(), condition, range);
  }

  /**
   * The query for a {@link #part}. Its first column is 0 in the table's rows. The driver takes in a
   * row before we see its length, so one of over a megabyte follows a row of NULLs that has its
   * whole megabytes there.
   */
  String sql(String part) {
    List<String> values = selected().map(PostgresRead::value).toList();
    String bytes = longBytes();
    if (bytes.isEmpty()) {
      return select("0", values, part);
    }
    List<String> names = IntStream.range(0, values.size()).mapToObj(i -> "c" + i).toList();
    return """
        SELECT note, %s FROM (
          SELECT unnest(array_remove(ARRAY[megabytes, 0], NULL)) AS note, * FROM (%s) r (megabytes, %s)) noted"""
        .formatted(
            names.stream().map("CASE note WHEN 0 THEN %s END"::formatted).collect(joining(", ")),
            select("nullif((%s - 1) / 1048576, 0)::int4".formatted(bytes), values, part),
            String.join(", ", names));
  }

  private String select(String first, List<String> values, String part) {
    return "SELECT %s %s%s"
        .formatted(
            Stream.concat(Stream.of(first), values.stream()).collect(joining(", ")),
            part,
            limitClause());
  }

  /** The cast turns an enum or a domain into the type that we read. */
  static String value(Column column) {
    return SqlText.cast(SqlText.identifier(column.name()), column.type());
  }

  /** The size of a row's long values. Empty if it can have none. */
  private String longBytes() {
    return selected()
        .filter(
            column ->
                column.type().layout() == Layout.BYTES || column.type().layout() == Layout.ARRAY)
        .map(
            column ->
                "CASE WHEN pg_column_size(%1$s) > %2$d THEN octet_length(%1$s%3$s)::int8 ELSE 0 END"
                    .formatted(
                        SqlText.identifier(column.name()),
                        SHORT_BYTES,
                        column.type().kind() == Kind.BYTEA ? "" : "::text"))
        .collect(joining(" + "));
  }

  Stream<Column> selected() {
    return columns.stream().map(source.columns()::get);
  }

  private String limitClause() {
    return limit == Limit.ALL ? "" : " LIMIT " + limit;
  }
}
