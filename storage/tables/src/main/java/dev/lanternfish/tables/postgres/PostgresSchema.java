package dev.lanternfish.tables.postgres;

import com.google.common.collect.Multimaps;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.plan.ScanSource;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Finds tables and their columns in a server's own catalogs. */
public final class PostgresSchema {
  /** {@code types} follows each domain down to the type that it is made from. */
  private static final String COLUMNS =
      """
      WITH RECURSIVE types(oid, base, modifier) AS (
          SELECT oid, typbasetype, typtypmod FROM pg_type WHERE typtype = 'd'
        UNION ALL
          SELECT types.oid, typbasetype, greatest(modifier, typtypmod)
          FROM types JOIN pg_type t ON t.oid = base AND typtype = 'd'),
      domains AS (SELECT types.* FROM types JOIN pg_type t ON t.oid = base AND typtype <> 'd'),
      tables AS (
        SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND :wanted)
      SELECT c.oid, nspname, relname, attnum, attname, t.oid AS type,
        coalesce(modifier, atttypmod) AS modifier,
        format_type(atttypid, atttypmod) AS type_name,
        t.typtype = 'e' AS is_enum,
        ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid IN (t.oid, t.typelem) ORDER BY enumsortorder) AS labels,
        (SELECT typtype = 'e' FROM pg_type WHERE oid = t.typelem) AS holds_enums,
        getdatabaseencoding() = 'UTF8' AND coalesce(
          (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation), true) AS bytewise
      FROM tables c
        JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        LEFT JOIN domains d ON d.oid = atttypid
        JOIN pg_type t ON t.oid = coalesce(base, atttypid)
      ORDER BY c.oid, attnum
      """;

  /** The server adds this to a length, and to a numeric's precision and scale. */
  private static final int MODIFIER_OFFSET = 4;

  private record Found(
      long oid,
      String schema,
      String table,
      Column column,
      List<String> labels,
      PostgresTable.Attribute attribute) {}

  private final PostgresServer server;
  private final UnaryOperator<String> secrets;

  /**
   * @param secrets gives the value of a variable
   */
  public PostgresSchema(PostgresServer server, UnaryOperator<String> secrets) {
    this.server = server;
    this.secrets = secrets;
  }

  public Optional<ScanSource.Remote> table(String schema, String name) {
    var session = new PostgresSession(server, secrets);
    try (session) {
      session.begin(null);
      if (!(find(session, server, schema, name).orElse(null) instanceof ScanSource.Remote source)) {
        return Optional.empty();
      }
      PostgresTable table = PostgresTable.of(source);
      double rows = session.explain("SELECT FROM " + table.sql()).path("Plan Rows").asDouble();
      return Optional.of(table.withRows(rows).source(source.columns(), source.enums()));
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  /** What a table has become, under any name, or else the table that has taken its name. */
  public Optional<ScanSource.Remote> successor(PostgresTable old) {
    var session = new PostgresSession(server, secrets);
    try (session) {
      session.begin(null);
      Optional<ScanSource.Remote> named = find(session, server, old.schema(), old.name());
      return describe(session, server, "c.oid = " + old.oid()).stream().findFirst().or(() -> named);
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  /** The tables that our user may read, apart from the server's own and from partitions. */
  public List<ScanSource.Remote> tables(int limit) {
    var session = new PostgresSession(server, secrets);
    try (session) {
      session.begin(null);
      return describe(
          session,
          server,
          "nspname !~ '^(pg_|information_schema$)' AND NOT relispartition AND has_any_column_privilege(c.oid, 'SELECT') ORDER BY 2, 3 LIMIT "
              + limit);
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  /**
   * Names are compared as text too: a long one would be cut, and so be a second name for a table.
   */
  static Optional<ScanSource.Remote> find(
      PostgresSession session, PostgresServer server, String schema, String name)
      throws SQLException {
    return describe(
            session,
            server,
            "nspname = %s AND relname = %s"
                .formatted(SqlText.literal(schema), SqlText.literal(name)))
        .stream()
        .filter(found -> found.name().equals(String.join(".", server.catalog(), schema, name)))
        .findFirst();
  }

  private static List<ScanSource.Remote> describe(
      PostgresSession session, PostgresServer server, String wanted) throws SQLException {
    List<ScanSource.Remote> tables = new ArrayList<>();
    List<Found> all = session.query(COLUMNS.replace(":wanted", wanted), PostgresSchema::read);
    for (List<Found> columns : Multimaps.asMap(Multimaps.index(all, Found::oid)).values()) {
      Found first = columns.getFirst();
      tables.add(
          new PostgresTable(
                  server,
                  first.schema,
                  first.table,
                  first.oid,
                  0,
                  columns.stream().map(Found::attribute).toList(),
                  true)
              .source(
                  columns.stream().map(Found::column).toList(),
                  columns.stream()
                      .filter(found -> !found.labels.isEmpty())
                      .collect(Collectors.toMap(found -> found.column.name(), Found::labels))));
    }
    return tables;
  }

  private static Found read(ResultSet row) throws SQLException {
    Optional<SqlType> type = type(row);
    return new Found(
        row.getLong("oid"),
        row.getString("nspname"),
        row.getString("relname"),
        new Column(row.getString("attname"), type.orElse(SqlType.TEXT)),
        List.of((String[]) row.getArray("labels").getArray()),
        new PostgresTable.Attribute(
            row.getInt("attnum"),
            type.isEmpty() ? row.getString("type_name") : null,
            row.getBoolean("bytewise")));
  }

  private static Optional<SqlType> type(ResultSet row) throws SQLException {
    if (row.getBoolean("is_enum")) {
      return Optional.of(SqlType.TEXT);
    }
    if (row.getBoolean("holds_enums")) {
      return Optional.of(SqlType.arrayOf(SqlType.TEXT));
    }
    int modifier = row.getInt("modifier");
    return TypeNames.byOid((int) row.getLong("type"))
        .map(type -> modifier < 0 ? type : bounded(type, modifier));
  }

  /** An unbounded type holds the same values, and so stands for any bound that we lack. */
  private static SqlType bounded(SqlType type, int modifier) {
    String name = type.kind().catalogName();
    int bound = modifier - MODIFIER_OFFSET;
    return switch (type.kind()) {
      case ARRAY -> SqlType.arrayOf(bounded(type.elementType(), modifier));
      case VARCHAR, CHAR -> TypeNames.resolve(name, List.of(bound));
      case TIME, TIMESTAMP, TIMESTAMPTZ -> TypeNames.resolve(name, List.of(modifier));
      case NUMERIC -> {
        int precision = bound >> 16;
        int scale = bound & 0xffff;
        yield scale <= precision ? SqlType.numeric(precision, scale) : type;
      }
      default -> type;
    };
  }
}
