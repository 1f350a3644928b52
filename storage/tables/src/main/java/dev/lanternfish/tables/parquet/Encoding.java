package dev.lanternfish.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.schema.IcebergTypes;
import io.airlift.slice.Slices;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.UUID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * How values of a SQL type are stored in Parquet, as Iceberg's specification prescribes.
 *
 * @param written the type in which Trino's writer is given them
 */
record Encoding(
    Types.PrimitiveBuilder<PrimitiveType> stored, Type written, BlockConversion conversion) {
  private static final int UUID_BYTES = 16;
  private static final int INT32_DIGITS = 9;

  /** Of an array, this describes the elements. */
  static Encoding of(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> direct(PrimitiveTypeName.BOOLEAN, null, BooleanType.BOOLEAN);
      case SMALLINT, INTEGER -> int32(null);
      case DATE -> int32(LogicalTypeAnnotation.dateType());
      case BIGINT, OID -> direct(PrimitiveTypeName.INT64, null, BIGINT);
      case TIME ->
          direct(
              PrimitiveTypeName.INT64,
              LogicalTypeAnnotation.timeType(false, TimeUnit.MICROS),
              BIGINT);
      case TIMESTAMP, TIMESTAMPTZ ->
          direct(
              PrimitiveTypeName.INT64,
              LogicalTypeAnnotation.timestampType(type.kind() == Kind.TIMESTAMPTZ, TimeUnit.MICROS),
              BIGINT);
      case REAL ->
          new Encoding(
              Types.optional(PrimitiveTypeName.FLOAT), RealType.REAL, BlockConversion::narrowReals);
      case DOUBLE -> direct(PrimitiveTypeName.DOUBLE, null, DoubleType.DOUBLE);
      case NUMERIC ->
          IcebergTypes.isDecimal(type)
              ? decimal(type.precision(), type.scale())
              : new Encoding(
                  Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType()),
                  VARBINARY,
                  BlockConversion.eachSlice(
                      number -> Slices.utf8Slice(Numerics.decode(number).toPlainString())));
      case TEXT, VARCHAR, CHAR, NAME, JSON, JSONB, UNKNOWN ->
          direct(PrimitiveTypeName.BINARY, LogicalTypeAnnotation.stringType(), VARBINARY);
      case BYTEA, INTERVAL -> direct(PrimitiveTypeName.BINARY, null, VARBINARY);
      case UUID ->
          new Encoding(
              Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                  .length(UUID_BYTES)
                  .as(LogicalTypeAnnotation.uuidType()),
              VARBINARY,
              BlockConversion.eachSlice(
                  text ->
                      Slices.wrappedBuffer(
                          UUIDUtil.convert(UUID.fromString(text.toStringAscii())))));
      case ARRAY -> {
        Encoding element = of(type.elementType());
        yield new Encoding(
            element.stored, element.written, BlockConversion.eachElement(element.conversion));
      }
    };
  }

  private static Encoding direct(
      PrimitiveTypeName physical, @Nullable LogicalTypeAnnotation annotation, Type written) {
    return new Encoding(Types.optional(physical).as(annotation), written, BlockConversion.NONE);
  }

  private static Encoding int32(@Nullable LogicalTypeAnnotation annotation) {
    return new Encoding(
        Types.optional(PrimitiveTypeName.INT32).as(annotation),
        IntegerType.INTEGER,
        BlockConversion.eachLong(BIGINT, IntegerType.INTEGER, Math::toIntExact));
  }

  private static Encoding decimal(int precision, int scale) {
    DecimalType written = DecimalType.createDecimalType(precision, scale);
    Types.PrimitiveBuilder<PrimitiveType> stored =
        written.isShort()
            ? Types.optional(
                precision <= INT32_DIGITS ? PrimitiveTypeName.INT32 : PrimitiveTypeName.INT64)
            : Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                .length(TypeUtil.decimalRequiredBytes(precision));
    return new Encoding(
        stored.as(LogicalTypeAnnotation.decimalType(scale, precision)),
        written,
        BlockConversion.eachValue(
            written,
            (block, position, out) -> {
              BigDecimal value =
                  Numerics.decode(VARBINARY.getSlice(block, position))
                      .setScale(scale, RoundingMode.HALF_UP);
              if (value.precision() > precision) {
                throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
              }
              if (written.isShort()) {
                written.writeLong(out, value.unscaledValue().longValue());
              } else {
                written.writeObject(out, Int128.valueOf(value.unscaledValue()));
              }
            }));
  }
}
