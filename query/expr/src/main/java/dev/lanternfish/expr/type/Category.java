package dev.lanternfish.expr.type;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.util.EnumSet;
import java.util.Set;

/** PostgreSQL's groups of related types, which guide the choice of an overload or a common type. */
public enum Category {
  BOOLEAN,
  NUMBER,
  STRING,
  DATETIME,
  TIMESPAN,
  ARRAY,
  OTHER,
  UNKNOWN;

  private static final Set<Kind> PREFERRED =
      EnumSet.of(Kind.BOOLEAN, Kind.DOUBLE, Kind.OID, Kind.TEXT, Kind.TIMESTAMPTZ, Kind.INTERVAL);

  public static Category of(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT, INTEGER, BIGINT, OID, REAL, DOUBLE, NUMERIC -> NUMBER;
      case TEXT, VARCHAR, CHAR, NAME -> STRING;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
      case INTERVAL -> TIMESPAN;
      case ARRAY -> ARRAY;
      case BYTEA, UUID, JSON, JSONB -> OTHER;
      case UNKNOWN -> UNKNOWN;
    };
  }

  /** Whether the type wins a tie within its category. */
  public static boolean isPreferred(SqlType type) {
    return PREFERRED.contains(type.kind());
  }
}
