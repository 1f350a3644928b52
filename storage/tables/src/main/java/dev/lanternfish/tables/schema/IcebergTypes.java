package dev.lanternfish.tables.schema;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Which Iceberg type stores each SQL type, and how Iceberg holds a value of it. */
public final class IcebergTypes {
  private static final int MAX_DECIMAL_DIGITS = 38;

  private IcebergTypes() {}

  static Type of(SqlType type, IntSupplier nextFieldId) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT, OID -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      // A decimal has one scale for all its values, and an unbounded numeric has not.
      case NUMERIC ->
          isDecimal(type)
              ? Types.DecimalType.of(type.precision(), type.scale())
              : Types.StringType.get();
      case TEXT, VARCHAR, CHAR, NAME, JSON, JSONB, UNKNOWN -> Types.StringType.get();
      case BYTEA, INTERVAL -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case ARRAY ->
          Types.ListType.ofOptional(nextFieldId.getAsInt(), of(type.elementType(), nextFieldId));
    };
  }

  /**
   * The SQL type of another engine's column. A nested one is jsonb, as is one that cannot be read.
   */
  public static SqlType toSql(Type type) {
    return switch (type) {
      case Types.BooleanType _ -> SqlType.BOOLEAN;
      case Types.IntegerType _ -> SqlType.INTEGER;
      case Types.LongType _ -> SqlType.BIGINT;
      case Types.FloatType _ -> SqlType.REAL;
      case Types.DoubleType _ -> SqlType.DOUBLE;
      case Types.DecimalType decimal -> SqlType.numeric(decimal.precision(), decimal.scale());
      case Types.StringType _ -> SqlType.TEXT;
      case Types.BinaryType _, Types.FixedType _ -> SqlType.BYTEA;
      case Types.UUIDType _ -> SqlType.UUID;
      case Types.DateType _ -> SqlType.DATE;
      case Types.TimeType _ -> SqlType.TIME;
      case Types.TimestampType time -> timestamp(time.shouldAdjustToUTC());
      case Types.TimestampNanoType time -> timestamp(time.shouldAdjustToUTC());
      case Types.ListType list when list.elementType().isPrimitiveType() ->
          SqlType.arrayOf(toSql(list.elementType()));
      default -> SqlType.JSONB;
    };
  }

  public static SqlType timestamp(boolean withZone) {
    return withZone ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP;
  }

  public static boolean isDecimal(SqlType type) {
    return type.kind() == Kind.NUMERIC
        && type.precision() <= MAX_DECIMAL_DIGITS
        && type.scale() >= 0
        && type.scale() <= type.precision();
  }

  /**
   * Whether Iceberg compares the stored values as SQL does, so that bounds and partitions can rule
   * rows out. Floats are left out for their NaN and negative zero.
   */
  public static boolean isOrdered(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN,
          SMALLINT,
          INTEGER,
          BIGINT,
          TEXT,
          VARCHAR,
          CHAR,
          NAME,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ ->
          true;
      default -> isDecimal(type);
    };
  }

  /** A value of an ordered type, from the form of {@link Values} to Iceberg's. */
  public static Object value(SqlType type, Object value) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, DATE -> Integer.valueOf(Math.toIntExact((Long) value));
      case NUMERIC -> ((BigDecimal) value).setScale(type.scale(), RoundingMode.HALF_UP);
      default -> value;
    };
  }

  /** A field's value in the rows that are older than it, in the form of {@link Values}. */
  public static @Nullable Object initialDefault(Types.NestedField field) {
    if (field.initialDefault() != null && field.type() instanceof Types.TimestampNanoType) {
      throw unreadableDefault(field);
    }
    return switch (field.initialDefault()) {
      case null -> null;
      case Boolean _, Long _, Double _, BigDecimal _ -> field.initialDefault();
      case String text when text.indexOf(0) < 0 -> text;
      case Integer number -> Long.valueOf(number);
      case Float number -> Double.valueOf(number);
      case UUID id -> id.toString();
      case ByteBuffer bytes -> Slices.wrappedBuffer(ByteBuffers.toByteArray(bytes));
      default -> throw unreadableDefault(field);
    };
  }

  private static SqlException unreadableDefault(Types.NestedField field) {
    return SqlException.unsupported("the Iceberg default of \"" + field.name() + "\"");
  }
}
