package dev.lanternfish.catalog.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the values of settings and options. A bad one is an IllegalArgumentException. */
public final class Quantities {
  private static final Pattern DURATION =
      Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d+)?)\\s*([a-z]*)\\s*");
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);
  private static final Map<String, ChronoUnit> UNITS =
      ImmutableMap.of(
          "d", ChronoUnit.DAYS,
          "h", ChronoUnit.HOURS,
          "min", ChronoUnit.MINUTES,
          "s", ChronoUnit.SECONDS,
          "ms", ChronoUnit.MILLIS);

  private Quantities() {}

  public static String choice(String value, String... choices) {
    String folded = value.toLowerCase(Locale.ROOT);
    checkArgument(List.of(choices).contains(folded), "expected %s", String.join(" or ", choices));
    return folded;
  }

  /** One of an enum's constants, written in lower case. */
  public static <E extends Enum<E>> E constant(String value, Class<E> type) {
    String[] names =
        Arrays.stream(type.getEnumConstants()).map(Quantities::print).toArray(String[]::new);
    return Enum.valueOf(type, choice(value, names).toUpperCase(Locale.ROOT));
  }

  public static String print(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static boolean flag(String value) {
    return List.of("on", "true").contains(choice(value, "on", "off", "true", "false"));
  }

  public static long integer(String value, long min, long max) {
    Long number = Longs.tryParse(value.strip());
    if (number == null || number < min || number > max) {
      throw new IllegalArgumentException(
          "expected a whole number "
              + (max == Long.MAX_VALUE ? "of " + min + " or more" : "from " + min + " to " + max));
    }
    return number;
  }

  public static double amount(String value) {
    Double number = Doubles.tryParse(value.strip());
    if (number == null || !Double.isFinite(number) || number < 0) {
      throw new IllegalArgumentException("expected a number of 0 or more");
    }
    return number;
  }

  /** A number with one of PostgreSQL's units, or with a unit spelled out as in {@code 30 days}. */
  public static Duration duration(String value, ChronoUnit defaultUnit) {
    Matcher parts = DURATION.matcher(value);
    ChronoUnit unit = parts.matches() ? unit(parts.group(2), defaultUnit) : null;
    if (unit == null) {
      throw new IllegalArgumentException("expected a duration in ms, s, min, h or d");
    }
    double millis = Double.parseDouble(parts.group(1)) * unit.getDuration().toMillis();
    checkArgument(millis <= MAX_DURATION.toMillis(), "expected at most 100 years");
    return Duration.ofMillis(Math.round(millis));
  }

  /** In the largest unit that divides it. */
  public static String print(Duration duration) {
    long millis = duration.toMillis();
    for (var unit : UNITS.entrySet()) {
      long size = unit.getValue().getDuration().toMillis();
      if (millis != 0 && millis % size == 0) {
        return millis / size + unit.getKey();
      }
    }
    return "0";
  }

  private static @Nullable ChronoUnit unit(String name, ChronoUnit defaultUnit) {
    return switch (name) {
      case "" -> defaultUnit;
      case "day", "days" -> ChronoUnit.DAYS;
      case "hour", "hours" -> ChronoUnit.HOURS;
      case "m", "minute", "minutes" -> ChronoUnit.MINUTES;
      case "second", "seconds" -> ChronoUnit.SECONDS;
      default -> UNITS.get(name);
    };
  }
}
