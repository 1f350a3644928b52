package dev.lanternfish.expr.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Modifiers;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.vector.LongVector;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The binary form of values in PostgreSQL's wire protocol. */
public final class BinaryFormat {

  private static final int NEGATIVE = 0x4000;
  private static final int MAX_WIRE_SCALE = 0x3fff;
  private static final String JSONB_VERSION = "\1";
  private static final Set<Kind> SENT_AS_TEXT =
      Set.of(Kind.TEXT, Kind.VARCHAR, Kind.CHAR, Kind.NAME, Kind.JSON, Kind.UNKNOWN);

  /** As PostgreSQL sends them since version 17. */
  private static final List<Interval> INFINITE_INTERVALS =
      List.of(
          new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE),
          new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE));

  private BinaryFormat() {}

  public static byte[] encode(SqlType type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> new byte[] {(byte) LongVector.bits(value)};
      case SMALLINT -> ByteBuffer.allocate(2).putShort(((Long) value).shortValue()).array();
      case INTEGER, OID -> Ints.toByteArray(((Long) value).intValue());
      case BIGINT, TIME, DOUBLE -> Longs.toByteArray(LongVector.bits(value));
      case REAL -> Ints.toByteArray(Float.floatToIntBits(((Double) value).floatValue()));
      case NUMERIC -> encodeNumeric((BigDecimal) value);
      case TEXT, VARCHAR, CHAR, NAME, JSON, UNKNOWN -> ((String) value).getBytes(UTF_8);
      case JSONB -> (JSONB_VERSION + value).getBytes(UTF_8);
      case BYTEA -> ((Slice) value).getBytes();
      case UUID -> HexFormat.of().parseHex(((String) value).replace("-", ""));
      case DATE -> Ints.toByteArray((int) since2000((Long) value, Kind.DATE));
      case TIMESTAMP, TIMESTAMPTZ -> Longs.toByteArray(since2000((Long) value, Kind.TIMESTAMP));
      case INTERVAL -> {
        Interval interval = (Interval) value;
        yield ByteBuffer.allocate(16)
            .putLong(interval.micros())
            .putInt(interval.days())
            .putInt(interval.months())
            .array();
      }
      case ARRAY -> encodeArray(type.elementType(), (List<?>) value);
    };
  }

  /** Reads a value, and applies the type's length or scale as storing it in a column would. */
  public static Object decode(SqlType type, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      Object value = read(type, in);
      if (in.hasRemaining()) {
        throw malformed(type);
      }
      return Modifiers.apply(value, type, false);
    } catch (BufferUnderflowException e) {
      throw malformed(type);
    } catch (ArithmeticException e) {
      throw Errors.outOfRange(type);
    }
  }

  private static Object read(SqlType type, ByteBuffer in) {
    return switch (type.kind()) {
      case BOOLEAN -> in.get() != 0;
      case SMALLINT -> (long) in.getShort();
      case INTEGER -> (long) in.getInt();
      case OID -> Integer.toUnsignedLong(in.getInt());
      case BIGINT -> in.getLong();
      case TIME -> Times.checkTime(in.getLong());
      case REAL -> (double) in.getFloat();
      case DOUBLE -> in.getDouble();
      case NUMERIC -> readNumeric(in);
      case TEXT, VARCHAR, CHAR, NAME, UNKNOWN -> readText(in);
      case JSON -> JsonText.validate(readText(in));
      case JSONB -> {
        if (in.get() != JSONB_VERSION.charAt(0)) {
          throw malformed(type);
        }
        yield JsonText.normalize(readText(in));
      }
      case BYTEA -> Slices.wrappedBuffer(take(in, in.remaining()));
      case UUID -> new UUID(in.getLong(), in.getLong()).toString();
      case DATE -> since1970(in.getInt(), Kind.DATE);
      case TIMESTAMP, TIMESTAMPTZ -> since1970(in.getLong(), Kind.TIMESTAMP);
      case INTERVAL -> {
        long micros = in.getLong();
        int days = in.getInt();
        var interval = new Interval(in.getInt(), days, micros);
        if (INFINITE_INTERVALS.contains(interval)) {
          throw SqlException.unsupported("an infinite interval");
        }
        yield interval;
      }
      case ARRAY -> readArray(type, in);
    };
  }

  /**
   * A count of base-10,000 digits, the weight of the first, a sign and a scale, then the digits.
   */
  private static byte[] encodeNumeric(BigDecimal value) {
    int weight = Decimals.weight(value);
    int groups =
        value.signum() == 0 ? 0 : weight + 1 + Math.ceilDiv(value.stripTrailingZeros().scale(), 4);
    String digits =
        value.abs().scaleByPowerOfTen(4 * (groups - weight - 1)).toBigInteger().toString();
    ByteBuffer out =
        ByteBuffer.allocate(8 + 2 * groups)
            .putShort((short) groups)
            .putShort((short) weight)
            .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
            .putShort((short) value.scale());
    for (int end = digits.length() - 4 * (groups - 1); out.hasRemaining(); end += 4) {
      out.putShort((short) Integer.parseInt(digits, Math.max(0, end - 4), end, 10));
    }
    return out.array();
  }

  private static BigDecimal readNumeric(ByteBuffer in) {
    int groups = in.getChar();
    int weight = in.getShort();
    int sign = in.getChar();
    int scale = in.getChar();
    if (sign != 0 && sign != NEGATIVE) {
      throw Decimals.notFinite();
    }
    if (scale > MAX_WIRE_SCALE) {
      throw malformed(SqlType.NUMERIC);
    }
    StringBuilder digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
    for (int i = 0; i < groups; i++) {
      int group = in.getChar();
      if (group > 9999) {
        throw malformed(SqlType.NUMERIC);
      }
      digits.append(Integer.toString(10_000 + group), 1, 5);
    }
    return Decimals.round(
        new BigDecimal(new BigInteger(digits.toString()), 4 * (groups - weight - 1)),
        scale,
        RoundingMode.DOWN);
  }

  private static byte[] encodeArray(SqlType elementType, List<?> elements) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(Ints.toByteArray(elements.isEmpty() ? 0 : 1));
    parts.add(Ints.toByteArray(elements.stream().anyMatch(Objects::isNull) ? 1 : 0));
    parts.add(Ints.toByteArray(elementType.oid()));
    if (!elements.isEmpty()) {
      parts.addAll(List.of(Ints.toByteArray(elements.size()), Ints.toByteArray(1)));
    }
    for (Object element : elements) {
      byte[] bytes = element == null ? new byte[0] : encode(elementType, element);
      parts.addAll(List.of(Ints.toByteArray(element == null ? -1 : bytes.length), bytes));
    }
    return Bytes.concat(parts.toArray(byte[][]::new));
  }

  private static List<@Nullable Object> readArray(SqlType type, ByteBuffer in) {
    int dimensions = in.getInt();
    in.getInt(); // The flag for NULLs.
    int elementOid = in.getInt();
    List<@Nullable Object> elements = new ArrayList<>();
    if (dimensions == 0) {
      return elements;
    }
    int count = in.getInt();
    if (dimensions != 1 || in.getInt() != 1) {
      throw SqlException.unsupported("an array with several dimensions or its own bounds");
    }
    for (int i = 0; i < count; i++) {
      int length = in.getInt();
      if (length >= 0 && !readsAs(elementOid, type.elementType())) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "binary data has array element type %d instead of expected %d (%s)"
                .formatted(elementOid, type.elementType().oid(), type.elementType()));
      }
      elements.add(length < 0 ? null : decode(type.elementType(), take(in, length)));
    }
    return elements;
  }

  /** Whether a value sent as the type of this OID means the same when read as the other. */
  private static boolean readsAs(int oid, SqlType type) {
    return oid == type.oid()
        || (SENT_AS_TEXT.contains(type.kind())
            && SENT_AS_TEXT.stream().anyMatch(kind -> SqlType.of(kind).oid() == oid));
  }

  /** On the wire, the greatest and the least number are the two infinities. */
  private static long since2000(long value, Kind kind) {
    if (Times.isInfinite(value, kind)) {
      return value > 0 ? value : value - 1;
    }
    return value - (kind == Kind.DATE ? Times.DAYS_TO_2000 : Times.MICROS_TO_2000);
  }

  private static long since1970(long sent, Kind kind) {
    long infinity = Times.infinity(sent, kind);
    if (sent != 0 && sent == since2000(infinity, kind)) {
      return infinity;
    }
    return kind == Kind.DATE
        ? Times.checkDate(sent + Times.DAYS_TO_2000)
        : Times.checkTimestamp(Math.addExact(sent, Times.MICROS_TO_2000));
  }

  private static String readText(ByteBuffer in) {
    return Texts.checkUtf8(Slices.wrappedBuffer(take(in, in.remaining()))).toStringUtf8();
  }

  private static byte[] take(ByteBuffer in, int length) {
    if (length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static SqlException malformed(SqlType type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
  }
}
