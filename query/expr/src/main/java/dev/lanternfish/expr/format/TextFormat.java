package dev.lanternfish.expr.format;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Modifiers;
import dev.lanternfish.expr.value.Texts;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** The text form of values, for the wire protocol, COPY and casts. Dates print in the ISO style. */
public final class TextFormat {
  private static final Pattern UUID_DIGITS = Pattern.compile("\\p{XDigit}{4}(-?\\p{XDigit}{4}){7}");

  private TextFormat() {}

  public static String format(SqlType type, Object value, ZoneId zone) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "t" : "f";
      case SMALLINT, INTEGER, BIGINT, OID, TEXT, VARCHAR, CHAR, NAME, UUID, JSON, JSONB, UNKNOWN ->
          value.toString();
      case REAL, DOUBLE -> NumberText.formatFloat((Double) value, type.kind());
      case NUMERIC -> ((BigDecimal) value).toPlainString();

      case BYTEA -> "\\x" + HexFormat.of().formatHex(((Slice) value).getBytes());
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          DateTimePrinter.format(type.kind(), (Long) value, zone);
      case INTERVAL -> IntervalText.format((Interval) value);
      case ARRAY ->
          ArrayText.format((List<?>) value, element -> format(type.elementType(), element, zone));
    };
  }

  /** The UTF-8 text of a position that is not NULL. It may be a view of the block. */
  public static Slice format(SqlType type, Block block, int position, ZoneId zone) {
    return switch (type.kind()) {
      case TEXT, VARCHAR, CHAR, NAME, UUID, JSON, JSONB, UNKNOWN ->
          type.blockType().getSlice(block, position);
      default ->
          Slices.utf8Slice(format(type, requireNonNull(Values.read(type, block, position)), zone));
    };
  }

  /** Reads a value, and applies the type's length or scale as storing it in a column would. */
  public static Object parse(SqlType type, String text, ZoneId zone) {
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> parseBoolean(text);
          case SMALLINT, INTEGER, BIGINT, OID -> NumberText.parseInteger(text, type);
          case REAL, DOUBLE -> NumberText.parseFloat(text, type);
          case NUMERIC -> Decimals.parse(text);
          case TEXT, VARCHAR, CHAR, NAME, UNKNOWN -> text;
          case BYTEA ->
              Slices.wrappedBuffer(
                  text.startsWith("\\x")
                      ? ByteText.parseHex(text.substring(2))
                      : ByteText.parseEscaped(text));
          case UUID -> parseUuid(text);
          case JSON -> JsonText.validate(text);
          case JSONB -> JsonText.normalize(text);
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, zone);
          case INTERVAL -> IntervalText.parse(text);
          case ARRAY -> ArrayText.parse(text, element -> parse(type.elementType(), element, zone));
        };
    return Modifiers.apply(value, type, false);
  }

  /** Reads UTF-8 text onto the end of a block. */
  public static void parse(SqlType type, Slice text, ZoneId zone, BlockBuilder out) {
    Texts.checkUtf8(text);
    if (type.kind() == Kind.TEXT) {
      type.blockType().writeSlice(out, text);
    } else {
      Values.write(type, out, parse(type, text.toStringUtf8(), zone));
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw Errors.invalidText(SqlType.BOOLEAN);
    };
  }

  private static String parseUuid(String text) {
    String bare =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_DIGITS.matcher(bare).matches()) {
      throw Errors.invalidText(SqlType.UUID);
    }
    String digits = bare.replace("-", "");
    return new UUID(
            HexFormat.fromHexDigitsToLong(digits, 0, 16),
            HexFormat.fromHexDigitsToLong(digits, 16, 32))
        .toString();
  }
}
