package dev.lanternfish.expr.value;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;

/** The ranges of the integer types, which all lie in longs. */
public final class Integers {
  private Integers() {}

  public static boolean fits(long value, Kind kind) {
    return switch (kind) {
      case SMALLINT -> value == (short) value;
      case INTEGER -> value == (int) value;
      case OID -> value >>> Integer.SIZE == 0;
      default -> true;
    };
  }

  public static long check(long value, SqlType type) {
    if (!fits(value, type.kind())) {
      throw Errors.outOfRange(type);
    }
    return value;
  }
}
