package dev.lanternfish.sql.syntax;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A type as written, under its name in pg_type: {@code integer} is {@code int4}.
 *
 * @param modifiers the numbers in parentheses
 */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_STRING_LENGTH = 10 * 1024 * 1024;
  private static final int MICROSECOND_DIGITS = 6;

  /** Types that PostgreSQL has and we lack, so that naming one is not reported as a mistake. */
  private static final Pattern UNSUPPORTED =
      Pattern.compile(
          "timetz|money|bit|varbit|inet|cidr|macaddr8?|xml|tsvector|tsquery|jsonpath|record|point"
              + "|line|lseg|box|path|polygon|circle|\\w+range|(small|big)?serial[248]?|reg\\w+");

  public static TypeName of(String name) {
    return new TypeName(name, List.of(), false);
  }

  public SqlType resolve() {
    SqlType element = withModifiers(kind());
    return array ? SqlType.arrayOf(element) : element;
  }

  private Kind kind() {
    if (name.equals("char")) {
      return Kind.TEXT;
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.ARRAY && kind != Kind.UNKNOWN && kind.catalogName().equals(name)) {
        return kind;
      }
    }
    throw UNSUPPORTED.matcher(name).matches()
        ? SqlException.unsupported("type " + name)
        : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }

  private SqlType withModifiers(Kind kind) {
    if (modifiers.isEmpty()) {
      return SqlType.of(kind);
    }
    int precision = modifiers.getFirst();
    if (modifiers.size() > (kind == Kind.NUMERIC ? 2 : 1)) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
    }
    return switch (kind) {
      case NUMERIC -> {
        checkRange("NUMERIC precision", precision, MAX_NUMERIC_PRECISION);
        int scale = modifiers.size() == 2 ? modifiers.get(1) : 0;
        if (scale < 0 || scale > precision) {
          throw SqlException.unsupported("a NUMERIC scale outside 0 to the precision");
        }
        yield SqlType.numeric(precision, scale);
      }
      case VARCHAR, CHAR -> {
        checkRange("length for type " + name, precision, MAX_STRING_LENGTH);
        yield new SqlType(kind, precision, 0, null);
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
        if (precision < MICROSECOND_DIGITS) {
          throw SqlException.unsupported("type " + name + " with a precision below 6");
        }
        yield SqlType.of(kind);
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
    };
  }

  private static void checkRange(String what, int value, int max) {
    if (value < 1 || value > max) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, what + " " + value + " must be between 1 and " + max);
    }
  }
}
