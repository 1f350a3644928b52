package dev.lanternfish.expr.value;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import java.math.BigDecimal;

/** Applies the numbers in a type's parentheses to a value. */
public final class Modifiers {
  private Modifiers() {}

  /** An explicit cast cuts an over-long string, where any other refuses it. */
  public static Object apply(Object value, SqlType type, boolean explicit) {
    boolean rounds = type.precision() != SqlType.UNBOUNDED;
    return switch (value) {
      case String text when Category.of(type) == Category.STRING -> Texts.fit(text, type, explicit);
      case BigDecimal number -> Decimals.fit(number, type);
      case Interval interval when rounds ->
          new Interval(
              interval.months(), interval.days(), Times.round(interval.micros(), type.precision()));
      case Long micros when rounds && Times.isInfinite(micros) -> micros;
      // A tie rounds away from the moment that PostgreSQL counts from.
      case Long micros when rounds && type.kind() != Kind.TIME ->
          Times.round(micros - Times.MICROS_TO_2000, type.precision()) + Times.MICROS_TO_2000;
      case Long micros when rounds -> Times.round(micros, type.precision());
      default -> value;
    };
  }
}
