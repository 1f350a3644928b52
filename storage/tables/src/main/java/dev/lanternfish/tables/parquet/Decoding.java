package dev.lanternfish.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.text.Loss;
import io.airlift.slice.Slice;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.spi.block.Block;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.GroupColumnIO;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * How a Parquet column becomes a SQL one.
 *
 * @param read the type in which Trino's reader is asked for it
 * @param comparableBounds whether its statistics are in the units and order of the SQL type
 */
record Decoding(SqlType type, Type read, BlockConversion conversion, boolean comparableBounds) {
  private static final long THOUSAND = 1_000;

  /** In the column's own type. Empty for a rare primitive, or a nested value that holds one. */
  static Optional<Decoding> of(ColumnIO column, Origin origin) {
    return column.getType().isPrimitive() && !column.getType().isRepetition(Repetition.REPEATED)
        ? ofLeaf(column, origin)
        : element(column, origin)
            .map(Decoding::array)
            .or(() -> NestedJson.decoding(column, origin, null, null));
  }

  /** In the type that a table, or the other files of a scan, give the column. */
  static Optional<Decoding> of(ColumnIO stored, FileColumn column, Origin origin) {
    // A table or a view may declare Arrow's times to be the integers that Parquet calls them.
    return declared(stored, column, origin)
        .or(
            () ->
                declared(stored, column, origin.withoutUnits())
                    .filter(plain -> plain.type.kind() != Kind.JSONB));
  }

  private static Optional<Decoding> declared(ColumnIO stored, FileColumn column, Origin origin) {
    SqlType wanted = column.type();
    if (wanted.kind() == Kind.JSONB && !stored.getType().isPrimitive()) {
      return NestedJson.decoding(stored, origin, column.field(), column.mapping());
    }
    if (wanted.kind() == Kind.ARRAY && elementOf(stored).filter(origin::isUntyped).isPresent()) {
      return element(stored, origin).map(nulls -> nulls.asNullsOf(wanted.elementType()).array());
    }
    return wanted.kind() == Kind.ARRAY
        ? element(stored, origin)
            .flatMap(element -> element.as(wanted.elementType()))
            .map(Decoding::array)
        : of(stored, origin).flatMap(own -> own.as(wanted));
  }

  static Optional<Decoding> ofLeaf(ColumnIO leaf, Origin origin) {
    PrimitiveType stored = leaf.getType().asPrimitiveType();
    ArrowTypes.Unit unit = origin.units().get(List.of(leaf.getFieldPath()));
    Optional<Decoding> bare = of(stored, origin.loss());
    if (unit != null && bare.filter(plain -> plain.type.equals(SqlType.BIGINT)).isPresent()) {
      return Optional.ofNullable(counting(unit, origin.loss()));
    }
    return bare.map(
        plain -> plain.writtenBy(origin, stored.getPrimitiveTypeName() == PrimitiveTypeName.INT96));
  }

  private Decoding writtenBy(Origin origin, boolean int96) {
    return switch (type.kind()) {
      case TEXT, JSON ->
          origin.foreign()
              ? then(type, BlockConversion.foreignText(origin.loss()), comparableBounds)
              : this;
      case DATE -> origin.julian() ? eachLong(type, Origin::gregorianDay) : this;
      case TIMESTAMP, TIMESTAMPTZ -> {
        SqlType meant = int96 && origin.spark() ? SqlType.TIMESTAMPTZ : type;
        boolean julian =
            meant.kind() == Kind.TIMESTAMPTZ && (int96 ? origin.julianInt96() : origin.julian());
        yield julian
            ? eachLong(meant, micros -> Origin.gregorianMicros(micros, origin.zone()))
            : new Decoding(meant, read, conversion, comparableBounds);
      }
      default -> this;
    };
  }

  private Decoding eachLong(SqlType result, LongUnaryOperator change) {
    return then(result, BlockConversion.eachLong(BIGINT, BIGINT, change), false);
  }

  private Decoding then(SqlType result, BlockConversion next, boolean keepsBounds) {
    return new Decoding(result, read, block -> next.apply(conversion.apply(block)), keepsBounds);
  }

  private Decoding asNullsOf(SqlType other) {
    return then(
        other,
        block -> Values.block(other, Collections.nCopies(block.getPositionCount(), null)),
        false);
  }

  private static Optional<Decoding> element(ColumnIO column, Origin origin) {
    return elementOf(column).flatMap(element -> ofLeaf(element, origin));
  }

  /** Empty unless the column is a list of primitives. */
  static Optional<ColumnIO> elementOf(ColumnIO column) {
    ColumnIO element =
        column.getType().getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation
            ? ParquetTypeUtils.getArrayElementColumn(((GroupColumnIO) column).getChild(0))
            : column;
    return element.getType().isPrimitive() && element.getRepetitionLevel() == 1
        ? Optional.of(element)
        : Optional.empty();
  }

  private static Optional<Decoding> of(PrimitiveType stored, Loss loss) {
    PrimitiveTypeName physical = stored.getPrimitiveTypeName();
    return Optional.ofNullable(
        switch (stored.getLogicalTypeAnnotation()) {
          case null -> plain(physical, loss);
          case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _ ->
              direct(SqlType.TEXT, VARBINARY);
          case JsonLogicalTypeAnnotation _ -> direct(SqlType.JSON, VARBINARY);
          case UUIDLogicalTypeAnnotation _ -> uuid();
          case IntervalLogicalTypeAnnotation _ -> fromBytes(SqlType.INTERVAL, Decoding::interval);
          case DateLogicalTypeAnnotation _ ->
              new Decoding(SqlType.DATE, DateType.DATE, BlockConversion::widenDates, true);
          case IntLogicalTypeAnnotation integer -> integer(integer);
          case DecimalLogicalTypeAnnotation decimal ->
              decimal(decimal.getPrecision(), decimal.getScale());
          case TimeLogicalTypeAnnotation time ->
              time.getUnit() == LogicalTypeAnnotation.TimeUnit.MILLIS
                  ? scaled(SqlType.TIME, TimeType.TIME_MILLIS, picos -> picos / THOUSAND / THOUSAND)
                  : micros(SqlType.TIME, time.getUnit(), loss);
          case TimestampLogicalTypeAnnotation time ->
              micros(IcebergTypes.timestamp(time.isAdjustedToUTC()), time.getUnit(), loss);
          default -> null;
        });
  }

  private static Decoding plain(PrimitiveTypeName physical, Loss loss) {
    return switch (physical) {
      case BOOLEAN -> direct(SqlType.BOOLEAN, BooleanType.BOOLEAN);
      case INT32 -> direct(SqlType.INTEGER, BIGINT);
      case INT64 -> direct(SqlType.BIGINT, BIGINT);
      case FLOAT -> direct(SqlType.REAL, DoubleType.DOUBLE);
      case DOUBLE -> direct(SqlType.DOUBLE, DoubleType.DOUBLE);
      case INT96 -> int96(loss);
      case BINARY, FIXED_LEN_BYTE_ARRAY -> direct(SqlType.BYTEA, VARBINARY);
    };
  }

  private static Decoding int96(Loss loss) {
    Type read = TimestampType.TIMESTAMP_NANOS;
    return new Decoding(
        SqlType.TIMESTAMP,
        read,
        BlockConversion.eachValue(
            BIGINT,
            (block, position, out) -> {
              var time = (LongTimestamp) read.getObject(block, position);
              if (time.getPicosOfMicro() != 0) {
                loss.cutNanoseconds();
              }
              BIGINT.writeLong(out, time.getEpochMicros());
            }),
        false);
  }

  /** A duration is an interval, and a period its first day. */
  private static @Nullable Decoding counting(ArrowTypes.Unit unit, Loss loss) {
    return switch (unit) {
      case SECONDS -> duration(seconds -> Math.multiplyExact(seconds, THOUSAND * THOUSAND));
      case MILLIS -> duration(millis -> Math.multiplyExact(millis, THOUSAND));
      case MICROS -> duration(micros -> micros);
      case NANOS -> duration(loss::micros);
      case DAYS -> scaled(SqlType.DATE, BIGINT, days -> days);
      case MONTHS -> period(1);
      case QUARTERS -> period(3);
      case YEARS -> period(12);
      case OTHER_PERIODS -> null;
    };
  }

  private static Decoding duration(LongUnaryOperator toMicros) {
    return new Decoding(
        SqlType.INTERVAL,
        BIGINT,
        BlockConversion.eachValue(
            SqlType.INTERVAL.blockType(),
            (block, position, out) ->
                Values.write(
                    SqlType.INTERVAL,
                    out,
                    new Interval(0, 0, toMicros.applyAsLong(BIGINT.getLong(block, position))))),
        false);
  }

  private static Decoding period(int months) {
    return scaled(
        SqlType.DATE,
        BIGINT,
        count -> LocalDate.EPOCH.plusMonths(Math.multiplyExact(count, months)).toEpochDay());
  }

  private static Decoding integer(IntLogicalTypeAnnotation integer) {
    int width = integer.getBitWidth();
    if (integer.isSigned() || width < Integer.SIZE) {
      int bits = integer.isSigned() ? width : width + 1;
      return direct(
          bits <= Short.SIZE
              ? SqlType.SMALLINT
              : bits <= Integer.SIZE ? SqlType.INTEGER : SqlType.BIGINT,
          BIGINT);
    }
    if (width == Integer.SIZE) {
      return scaled(SqlType.BIGINT, BIGINT, bits -> Integer.toUnsignedLong((int) bits));
    }
    return new Decoding(
        SqlType.numeric(20, 0),
        BIGINT,
        numerics(
            (block, position) ->
                new BigDecimal(Long.toUnsignedString(BIGINT.getLong(block, position)))),
        false);
  }

  private static @Nullable Decoding decimal(int precision, int scale) {
    if (precision > Decimals.MAX_PRECISION) {
      return null;
    }
    DecimalType read = DecimalType.createDecimalType(precision, scale);
    return new Decoding(
        SqlType.numeric(precision, scale),
        read,
        read.isShort()
            ? block -> BlockConversion.toNumerics(block, scale)
            : numerics((block, position) -> Decimals.readBigDecimal(read, block, position)),
        true);
  }

  private static Decoding micros(SqlType type, LogicalTypeAnnotation.TimeUnit unit, Loss loss) {
    return switch (unit) {
      case MILLIS -> scaled(type, BIGINT, millis -> LongMath.saturatedMultiply(millis, THOUSAND));
      case MICROS -> direct(type, BIGINT);
      case NANOS -> scaled(type, BIGINT, loss::micros);
    };
  }

  private Optional<Decoding> as(SqlType wanted) {
    Kind from = type.kind();
    boolean bytes = from == Kind.TEXT || from == Kind.BYTEA || from == Kind.JSON;
    if (bytes && wanted.kind() == Kind.NUMERIC) {
      return Optional.of(fromBytes(wanted, digits -> new BigDecimal(digits.toStringAscii())));
    }
    if (from == Kind.BYTEA && wanted.kind() == Kind.UUID) {
      return Optional.of(uuid());
    }
    boolean whole = from == Kind.SMALLINT || from == Kind.INTEGER || from == Kind.BIGINT;
    if (whole && wanted.kind() == Kind.DOUBLE) {
      return Optional.of(eachLong(wanted, Decoding::exactDouble));
    }
    if (wanted.kind() == Kind.NUMERIC
        && (whole || (from == Kind.NUMERIC && type.scale() < wanted.scale()))) {
      return Optional.of(
          then(
              wanted,
              numerics(
                  (block, position) ->
                      new BigDecimal(String.valueOf(Values.read(type, block, position)))
                          .setScale(wanted.scale())),
              false));
    }
    boolean sameValues =
        switch (wanted.kind()) {
          case SMALLINT, INTEGER, BIGINT, OID -> whole;
          case DOUBLE -> from == Kind.REAL || from == Kind.DOUBLE;
          case NUMERIC -> from == Kind.NUMERIC && type.scale() == wanted.scale();
          case TIMESTAMP, TIMESTAMPTZ -> from == Kind.TIMESTAMP || from == Kind.TIMESTAMPTZ;
          case TEXT, VARCHAR, CHAR, NAME, JSON, JSONB, BYTEA, UNKNOWN -> bytes;
          case INTERVAL -> from == Kind.INTERVAL || from == Kind.BYTEA;
          default -> from == wanted.kind();
        };
    return sameValues
        ? Optional.of(new Decoding(wanted, read, conversion, comparableBounds))
        : Optional.empty();
  }

  private static long exactDouble(long value) {
    if (Math.abs(value) > 1L << 53) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "an integer is too large for its column, which other files make double precision");
    }
    return Double.doubleToRawLongBits(value);
  }

  private Decoding array() {
    return new Decoding(
        SqlType.arrayOf(type), new ArrayType(read), BlockConversion.eachElement(conversion), false);
  }

  private static Decoding direct(SqlType type, Type read) {
    return new Decoding(type, read, BlockConversion.NONE, true);
  }

  private static Decoding scaled(SqlType type, Type read, LongUnaryOperator change) {
    return new Decoding(type, read, BlockConversion.eachLong(read, BIGINT, change), false);
  }

  private static Decoding fromBytes(SqlType type, Function<Slice, Object> parse) {
    return new Decoding(
        type,
        VARBINARY,
        BlockConversion.eachSlice(bytes -> Values.encode(parse.apply(bytes))),
        false);
  }

  private static Decoding uuid() {
    return fromBytes(SqlType.UUID, bytes -> UUIDUtil.convert(bytes.getBytes()).toString());
  }

  private static Interval interval(Slice bytes) {
    return new Interval(bytes.getInt(0), bytes.getInt(4), bytes.getUnsignedInt(8) * THOUSAND);
  }

  private static BlockConversion numerics(BiFunction<Block, Integer, BigDecimal> read) {
    return BlockConversion.eachValue(
        VARBINARY,
        (block, position, out) ->
            VARBINARY.writeSlice(out, Numerics.encode(read.apply(block, position))));
  }
}
