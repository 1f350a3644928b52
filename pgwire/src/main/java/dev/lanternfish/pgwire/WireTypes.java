package dev.lanternfish.pgwire;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** How PostgreSQL's protocol and catalog describe a type. */
public final class WireTypes {
  private static final int MODIFIER_OFFSET = 4;
  private static final Map<Integer, SqlType> BY_OID = new HashMap<>();

  static {
    BY_OID.put(0, SqlType.UNKNOWN);
    for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.ARRAY))) {
      BY_OID.put(kind.oid(), SqlType.of(kind));
      BY_OID.putIfAbsent(kind.arrayOid(), SqlType.arrayOf(SqlType.of(kind)));
    }
  }

  private WireTypes() {}

  public static Optional<SqlType> ofOid(int oid) {
    return Optional.ofNullable(BY_OID.get(oid));
  }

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
    return MODIFIER_OFFSET
        + (type.kind() == Kind.NUMERIC ? type.precision() << 16 | type.scale() : type.precision());
  }
}
