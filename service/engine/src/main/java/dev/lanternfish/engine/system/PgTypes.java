package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.pgwire.WireTypes;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** pg_type, and the spelling of types' names. */
final class PgTypes {
  private static final List<SqlType> ALL =
      EnumSet.complementOf(EnumSet.of(Kind.ARRAY, Kind.UNKNOWN)).stream()
          .map(SqlType::of)
          .flatMap(type -> Stream.of(type, SqlType.arrayOf(type)))
          .toList();

  static final int TRIGGER = 2279;

  private static final Map<Integer, String> PSEUDO_TYPES =
      ImmutableMap.of(
          Declaration.ANY,
          "\"any\"",
          Declaration.ANY_ARRAY,
          "anyarray",
          Declaration.ANY_ELEMENT,
          "anyelement",
          Declaration.ANY_NON_ARRAY,
          "anynonarray",
          Declaration.RECORD,
          "record",
          TRIGGER,
          "trigger");

  private PgTypes() {}

  static BuiltInTable<SqlType> table() {
    return BuiltInTable.inPgCatalog("pg_type", _ -> ALL)
        .oid("oid", SqlType::oid)
        .name("typname", PgTypes::catalogName)
        .constant(SqlType.OID, Oids.schema(SystemCatalog.PG_CATALOG), "typnamespace")
        .constant(SqlType.OID, Oids.role(Bootstrap.ADMINISTRATOR), "typowner")
        .column("typlen", SqlType.SMALLINT, WireTypes::length)
        .bool("typbyval", type -> type.layout() != Layout.BYTES && type.layout() != Layout.ARRAY)
        .text("typcategory", PgTypes::category)
        .oid("typelem", type -> type.kind() == Kind.ARRAY ? type.elementType().oid() : 0)
        .oid("typarray", type -> type.kind().arrayOid())
        .oid("typcollation", PgTypes::collation)
        .text("typinput", type -> function(type, "in"))
        .text("typoutput", type -> function(type, "out"))
        .text("typreceive", type -> function(type, "recv"))
        .text("typsend", type -> function(type, "send"))
        .constant(SqlType.TEXT, "b", "typtype")
        .constant(SqlType.TEXT, ",", "typdelim")
        .constant(SqlType.BOOLEAN, true, "typisdefined")
        .constant(SqlType.BOOLEAN, false, "typnotnull")
        .constant(SqlType.OID, 0, "typrelid typbasetype")
        .constant(SqlType.INTEGER, -1, "typtypmod")
        .constant(SqlType.INTEGER, 0, "typndims")
        .constant(SqlType.TEXT, null, "typdefault");
  }

  /**
   * The functions that pg_type names, which drivers know types by. Each has the oid of its place.
   */
  static List<String> functions() {
    return ALL.stream()
        .flatMap(type -> Stream.of("in", "out", "recv", "send").map(use -> function(type, use)))
        .distinct()
        .toList();
  }

  private static String function(SqlType type, String use) {
    String name = type.kind() == Kind.ARRAY ? "array" : catalogName(type);
    return name + (name.matches("bool|bytea|name|int.|text|oid|float.|.*char") ? "" : "_") + use;
  }

  static String catalogName(SqlType type) {
    return type.kind() == Kind.ARRAY
        ? "_" + catalogName(type.elementType())
        : type.kind().catalogName();
  }

  static String sqlName(int oid) {
    return TypeNames.byOid(oid)
        .map(SqlType::toString)
        .orElseGet(() -> requireNonNull(PSEUDO_TYPES.get(oid)));
  }

  static boolean isString(SqlType type) {
    return Category.of(type) == Category.STRING;
  }

  static int collation(SqlType type) {
    return isString(type.kind() == Kind.ARRAY ? type.elementType() : type)
        ? Oids.DEFAULT_COLLATION
        : 0;
  }

  /** A SQL expression for {@code format_type}, over expressions for its two arguments. */
  static String formatSql(String oid, String modifier) {
    return Stream.concat(
            ALL.stream()
                .map(
                    type ->
                        " WHEN " + type.oid() + " THEN " + nameSql(type).replace("$M", modifier)),
            PSEUDO_TYPES.entrySet().stream()
                .map(type -> " WHEN " + type.getKey() + " THEN '" + type.getValue() + "'"))
        .collect(
            joining(
                "",
                "CASE " + oid + "::bigint",
                " WHEN 0 THEN '-' ELSE CASE WHEN " + oid + " IS NOT NULL THEN '???' END END"));
  }

  /** Undoes {@link WireTypes#modifier}, for which {@code $M} stands. */
  private static String nameSql(SqlType type) {
    if (type.kind() == Kind.ARRAY) {
      return nameSql(type.elementType()) + " || '[]'";
    }
    String name = type.kind().sqlName();
    String digits =
        switch (type.kind()) {
          case NUMERIC ->
              "(($M - 4) / 65536)::text || ',' || (($M - 4 + 1024) % 2048 - 1024)::text";
          case VARCHAR, CHAR -> "($M - 4)::text";
          case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> "($M % 65536)::text";
          default -> null;
        };
    // The parentheses go before "with time zone".
    int end = name.contains(" with") ? name.indexOf(" with") : name.length();
    return digits == null
        ? "'" + name + "'"
        : "'%s' || CASE WHEN $M >= 0 THEN '(' || %s || ')' ELSE '' END || '%s'"
            .formatted(name.substring(0, end), digits, name.substring(end));
  }

  private static String category(SqlType type) {
    return switch (Category.of(type)) {
      case OTHER -> "U";
      case UNKNOWN -> "X";
      case Category named -> named.name().substring(0, 1);
    };
  }
}
