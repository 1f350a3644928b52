package dev.lanternfish.expr.format;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Texts;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** SQL values as JSON text. */
public final class JsonValues {
  private JsonValues() {}

  public static String toJson(@Nullable Object value, SqlType type, ZoneId zone) {
    if (value == null) {
      return "null";
    }
    if (value instanceof List<?> elements) {
      return Texts.join(
          elements.stream().map(element -> toJson(element, type.elementType(), zone)),
          ",",
          "[",
          "]");
    }
    String text = TextFormat.format(type, value, zone);
    return switch (type.kind()) {
      case BOOLEAN -> value.toString();
      case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> text;
      case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : JsonText.quote(text);
      case TIMESTAMP, TIMESTAMPTZ ->
          JsonText.quote(text.replaceFirst(" ", "T").replaceFirst("[+-]\\d\\d(?=$| )", "$0:00"));
      default -> JsonText.quote(text);
    };
  }

  /** A key for a function of json or of jsonb, whose errors for NULL differ in PostgreSQL. */
  public static String toKey(String function, @Nullable Object value, SqlType type, ZoneId zone) {
    if (value == null && function.startsWith("jsonb")) {
      throw Errors.invalidParameter("key must not be null");
    }
    return toKey(value, type, zone);
  }

  /** An object's key, in quotes. */
  public static String toKey(@Nullable Object value, SqlType type, ZoneId zone) {
    if (value == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
    }
    if (type.kind() == Kind.ARRAY || type.kind() == Kind.JSON || type.kind() == Kind.JSONB) {
      throw Errors.invalidParameter("a JSON key must be a scalar");
    }
    String json = toJson(value, type, zone);
    return json.startsWith("\"") ? json : JsonText.quote(json);
  }
}
