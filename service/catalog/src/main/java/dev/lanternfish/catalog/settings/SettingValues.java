package dev.lanternfish.catalog.settings;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.value.Zones;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * Parsers for the values of settings. Each says what it expected in an IllegalArgumentException.
 */
final class SettingValues {
  static final String NONE = "none";

  private SettingValues() {}

  static UnaryOperator<String> oneOf(String... choices) {
    return value -> Quantities.choice(value, choices);
  }

  /** For a setting of PostgreSQL's whose other values would change results if we ignored them. */
  static UnaryOperator<String> only(String... supported) {
    return value -> {
      String folded = value.toLowerCase(Locale.ROOT);
      if (!List.of(supported).contains(folded)) {
        throw new UnsupportedOperationException(
            "a value other than " + String.join(" or ", supported));
      }
      return folded;
    };
  }

  static UnaryOperator<String> integer(long min, long max) {
    return value -> Long.toString(Quantities.integer(value, min, max));
  }

  static UnaryOperator<String> count() {
    return integer(0, Long.MAX_VALUE);
  }

  static UnaryOperator<String> orNone(UnaryOperator<String> parser) {
    return value -> value.equalsIgnoreCase(NONE) ? NONE : parser.apply(value);
  }

  static String amount(String value) {
    return BigDecimal.valueOf(Quantities.amount(value)).stripTrailingZeros().toPlainString();
  }

  static String share(String value) {
    if (Quantities.amount(value) > 1) {
      throw new IllegalArgumentException("a number from 0 to 1");
    }
    return amount(value);
  }

  static String positiveShare(String value) {
    if (Quantities.amount(value) == 0) {
      throw new IllegalArgumentException("a number above 0, and at most 1");
    }
    return share(value);
  }

  static String onOff(String value) {
    return switch (Quantities.choice(value, "on", "off", "true", "false", "yes", "no", "1", "0")) {
      case "on", "true", "yes", "1" -> "on";
      default -> "off";
    };
  }

  static UnaryOperator<String> onOffOr(String third) {
    return value -> value.equalsIgnoreCase(third) ? third : onOff(value);
  }

  static String duration(String value) {
    return Quantities.print(Quantities.duration(value, ChronoUnit.MILLIS));
  }

  static String isolation(String value) {
    if (value.equalsIgnoreCase("serializable")) {
      throw SqlException.unsupported("the SERIALIZABLE isolation level");
    }
    return Quantities.choice(value, "read uncommitted", "read committed", "repeatable read");
  }

  /** SQL_ASCII asks for no conversion, which is what every client gets. */
  static String encoding(String value) {
    return switch (value.replaceAll("[^\\p{Alnum}]", "").toUpperCase(Locale.ROOT)) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SQLASCII" -> "SQL_ASCII";
      default -> throw SqlException.unsupported("a client encoding other than UTF8");
    };
  }

  static String dateStyle(String value) {
    if (!value.matches("(?i)\\s*(ISO|MDY)(\\s*,\\s*(ISO|MDY))?\\s*")) {
      throw SqlException.unsupported("a DateStyle other than ISO, MDY");
    }
    return "ISO, MDY";
  }

  /** A bare number counts hours east, where every other offset follows POSIX and counts west. */
  static String timeZone(String value) {
    if (value.matches("[+-]?\\d{1,2}(\\.\\d+)?")) {
      return timeZone(
          "UTC"
              + ZoneOffset.ofTotalSeconds(-60 * (int) Math.round(Double.parseDouble(value) * 60))
                  .getId()
                  .replace("Z", ""));
    }
    String id = Zones.resolve(value).getId();
    return id.equalsIgnoreCase(value) ? id : value;
  }
}
