package dev.lanternfish.pgwire;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;

/** How PostgreSQL's protocol and catalog describe a type. */
public final class WireTypes {
  private static final int MODIFIER_OFFSET = 4;
  private static final int SCALE_MASK = 0x7ff;
  private static final int ALL_INTERVAL_FIELDS = 0x7fff << 16;

  private WireTypes() {}

  /** The type's {@code typlen}: its width in bytes, or -1 if that varies. */
  public static int length(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, OID, REAL, DATE -> 4;
      case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
      case UUID, INTERVAL -> 16;
      case NAME -> 64;
      default -> -1;
    };
  }

  /** The type's {@code atttypmod}: its length, or precision and scale, or -1. */
  public static int modifier(SqlType type) {
    if (type.kind() == Kind.ARRAY) {
      return modifier(type.elementType());
    }
    if (type.precision() == SqlType.UNBOUNDED) {
      return -1;
    }
    return switch (type.kind()) {
      case NUMERIC -> MODIFIER_OFFSET + (type.precision() << 16 | type.scale() & SCALE_MASK);
      case VARCHAR, CHAR -> MODIFIER_OFFSET + type.precision();
      case INTERVAL -> ALL_INTERVAL_FIELDS | type.precision();
      default -> type.precision();
    };
  }
}
