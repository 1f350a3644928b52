package dev.lanternfish.engine.system;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Bootstrap;
import dev.lanternfish.pgwire.WireTypes;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** pg_type, and the spelling of types' names. */
final class PgTypes {
  private static final List<SqlType> ALL =
      EnumSet.complementOf(EnumSet.of(Kind.ARRAY, Kind.UNKNOWN)).stream()
          .map(SqlType::of)
          .flatMap(type -> Stream.of(type, SqlType.arrayOf(type)))
          .toList();

  private PgTypes() {}

  static BuiltInTable<SqlType> table() {
    return BuiltInTable.inPgCatalog("pg_type", _ -> ALL)
        .oid("oid", SqlType::oid)
        .name("typname", PgTypes::catalogName)
        .constant(SqlType.OID, Oids.schema(BuiltInTables.PG_CATALOG), "typnamespace")
        .constant(SqlType.OID, Oids.role(Bootstrap.ADMINISTRATOR), "typowner")
        .column("typlen", SqlType.SMALLINT, WireTypes::length)
        .bool("typbyval", type -> type.layout() != Layout.BYTES && type.layout() != Layout.ARRAY)
        .text("typcategory", PgTypes::category)
        .oid("typelem", type -> type.kind() == Kind.ARRAY ? type.elementType().oid() : 0)
        .oid("typarray", type -> type.kind().arrayOid())
        .oid("typcollation", PgTypes::collation)
        .text("typinput", type -> type.kind() == Kind.ARRAY ? "array_in" : catalogName(type) + "in")
        .text(
            "typreceive",
            type -> type.kind() == Kind.ARRAY ? "array_recv" : catalogName(type) + "recv")
        .constant(SqlType.TEXT, "b", "typtype")
        .constant(SqlType.TEXT, ",", "typdelim")
        .constant(SqlType.BOOLEAN, true, "typisdefined")
        .constant(SqlType.BOOLEAN, false, "typnotnull")
        .constant(SqlType.OID, 0, "typrelid typbasetype")
        .constant(SqlType.INTEGER, -1, "typtypmod")
        .constant(SqlType.INTEGER, 0, "typndims")
        .constant(SqlType.TEXT, null, "typdefault");
  }

  static String catalogName(SqlType type) {
    return type.kind() == Kind.ARRAY
        ? "_" + catalogName(type.elementType())
        : type.kind().catalogName();
  }

  static boolean isString(SqlType type) {
    return category(type).equals("S");
  }

  static int collation(SqlType type) {
    return isString(type.kind() == Kind.ARRAY ? type.elementType() : type)
        ? Oids.DEFAULT_COLLATION
        : 0;
  }

  /** A SQL expression for {@code format_type}, over expressions for its two arguments. */
  static String formatSql(String oid, String modifier) {
    StringBuilder sql = new StringBuilder("CASE ").append(oid).append("::bigint");
    for (SqlType type : ALL) {
      Kind kind = type.kind() == Kind.ARRAY ? type.elementType().kind() : type.kind();
      String digits =
          switch (kind) {
            case NUMERIC -> "((%1$s - 4) / 65536)::text || ',' || ((%1$s - 4) %% 65536)::text";
            case VARCHAR, CHAR -> "(%1$s - 4)::text";
            default -> null;
          };
      sql.append(" WHEN %d THEN '%s".formatted(type.oid(), kind.sqlName()));
      if (digits != null) {
        sql.append(
            ("' || CASE WHEN %1$s >= 4 THEN '(' || " + digits + " || ')' ELSE '' END || '")
                .formatted(modifier));
      }
      sql.append(type.kind() == Kind.ARRAY ? "[]'" : "'");
    }
    return sql.append(" WHEN 0 THEN '-' ELSE CASE WHEN ")
        .append(oid)
        .append(" IS NOT NULL THEN '???' END END")
        .toString();
  }

  private static String category(SqlType type) {
    return switch (type.kind()) {
      case ARRAY -> "A";
      case BOOLEAN -> "B";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case SMALLINT, INTEGER, BIGINT, OID, REAL, DOUBLE, NUMERIC -> "N";
      case TEXT, VARCHAR, CHAR, NAME -> "S";
      case INTERVAL -> "T";
      default -> "U";
    };
  }
}
