package dev.lanternfish.expr.type;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Types as SQL text and the wire protocol name them. */
public final class TypeNames {
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_STRING_LENGTH = 10_485_760;
  private static final Map<String, Kind> KINDS = kindsByName();
  private static final Set<String> UNSUPPORTED =
      Set.of(
          "timetz",
          "anyelement",
          "anyarray",
          "anycompatible",
          "anycompatiblearray",
          "time with time zone",
          "money",
          "inet",
          "cidr",
          "macaddr",
          "xml",
          "bit",
          "varbit",
          "bit varying",
          "point",
          "tsvector",
          "tsquery",
          "serial",
          "bigserial",
          "smallserial",
          "jsonpath",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange",
          "tstzrange",
          "record",
          "int4multirange",
          "int8multirange",
          "nummultirange",
          "datemultirange",
          "tsmultirange",
          "tstzmultirange",
          "tid",
          "xid",
          "polygon",
          "circle",
          "box");

  private TypeNames() {}

  /**
   * @param name in lower case with single spaces, such as {@code double precision} or {@code
   *     int4[]}
   * @param modifiers the numbers in parentheses
   */
  public static SqlType resolve(String name, List<Integer> modifiers) {
    if (name.endsWith("[]")) {
      SqlType element = resolve(name.substring(0, name.length() - 2), modifiers);
      return element.kind() == Kind.ARRAY ? element : SqlType.arrayOf(element);
    }
    if (name.startsWith("_") && KINDS.containsKey(name.substring(1))) {
      return resolve(name.substring(1) + "[]", modifiers);
    }
    Kind kind = KINDS.get(name);
    if (kind == null) {
      throw UNSUPPORTED.contains(name)
          ? SqlException.unsupported("type " + name)
          : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    }
    if (modifiers.isEmpty()) {
      return kind == Kind.CHAR && !name.equals("bpchar")
          ? new SqlType(kind, 1, 0, null)
          : SqlType.of(kind);
    }
    int first = modifiers.getFirst();
    if (name.equals("float")) {
      return bounded("precision for type float", first, 53) <= 24 ? SqlType.REAL : SqlType.DOUBLE;
    }
    return switch (kind) {
      case NUMERIC ->
          SqlType.numeric(
              bounded("NUMERIC precision", first, MAX_NUMERIC_PRECISION),
              modifiers.size() > 1 ? scale(modifiers.get(1)) : 0);
      case VARCHAR, CHAR ->
          new SqlType(kind, bounded("length for type " + name, first, MAX_STRING_LENGTH), 0, null);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          first >= 6 ? SqlType.of(kind) : new SqlType(kind, first, 0, null);
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
    };
  }

  public static boolean isKnown(String name) {
    return KINDS.containsKey(name);
  }

  public static Optional<SqlType> byOid(int oid) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind != Kind.ARRAY)
        .map(SqlType::of)
        .flatMap(type -> Stream.of(type, SqlType.arrayOf(type)))
        .filter(type -> oid != 0 && type.oid() == oid)
        .findFirst();
  }

  private static int bounded(String what, int value, int most) {
    if (value < 1 || value > most) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, what + " must be between 1 and " + most);
    }
    return value;
  }

  private static int scale(int scale) {
    if (Math.abs(scale) > MAX_NUMERIC_PRECISION) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "NUMERIC scale must be between -1000 and 1000");
    }
    return scale;
  }

  private static Map<String, Kind> kindsByName() {
    Map<String, Kind> kinds =
        new HashMap<>(
            Map.of(
                "int",
                Kind.INTEGER,
                "float",
                Kind.DOUBLE,
                "decimal",
                Kind.NUMERIC,
                "dec",
                Kind.NUMERIC,
                "char",
                Kind.CHAR,
                "char varying",
                Kind.VARCHAR));
    for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.ARRAY))) {
      kinds.put(kind.sqlName(), kind);
      kinds.put(kind.catalogName(), kind);
    }
    return Map.copyOf(kinds);
  }
}
