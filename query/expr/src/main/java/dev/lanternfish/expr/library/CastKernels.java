package dev.lanternfish.expr.library;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Integers;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Modifiers;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.LongVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Carries out the casts that {@link Casts} allows. */
public final class CastKernels {
  private static final Set<Kind> INTEGERS = EnumSet.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);
  private static final Map<String, Integer> RELATIVE_DAYS =
      Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

  private CastKernels() {}

  /** Whether the cast only changes the type's name. */
  public static boolean keepsBytes(SqlType from, SqlType to) {
    return from.equals(to)
        || from.unbounded().equals(to)
        || (to.equals(SqlType.TEXT)
            && from.kind() != Kind.CHAR
            && (Category.of(from) == Category.STRING || from.kind() == Kind.UNKNOWN))
        || (INTEGERS.contains(from.kind())
            && INTEGERS.contains(to.kind())
            && Casts.isImplicit(from, to));
  }

  public static Kernel of(SqlType from, SqlType to, boolean explicit) {
    if (INTEGERS.contains(from.kind()) && to.equals(SqlType.NUMERIC)) {
      return batch ->
          new DecimalVector(
              to, batch.size(), batch.argument(0).longs(), new short[batch.size()], null);
    }
    if (INTEGERS.contains(from.kind()) && to.equals(SqlType.DOUBLE)) {
      return Loops.map(value -> Double.doubleToRawLongBits(value));
    }
    if (INTEGERS.contains(from.kind()) && INTEGERS.contains(to.kind())) {
      return Loops.map(value -> Integers.check(value, to));
    }
    if (from.kind() == Kind.DATE && to.equals(SqlType.TIMESTAMP)) {
      return Loops.map(Times::midnight);
    }
    if (from.kind() == Kind.TIMESTAMP && to.equals(SqlType.DATE)) {
      return Loops.map(Times::toDate);
    }
    return Kernel.byRow(row -> cast(row.value(0), from, to, explicit, row.batch().context()));
  }

  /** The value as a cast to text spells it. */
  static String toText(Object value, SqlType type, ZoneId zone) {
    return switch (type.kind()) {
      case BOOLEAN -> value.toString();
      case CHAR -> Texts.trimTrailingSpaces((String) value);
      default -> TextFormat.format(type, value, zone);
    };
  }

  static @Nullable Object cast(
      @Nullable Object value,
      SqlType from,
      SqlType to,
      boolean explicit,
      StatementContext context) {
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    if (value == null) {
      return null;
    }
    if (to.kind() == Kind.TIME && value instanceof Long timestamp && Times.isInfinite(timestamp)) {
      return null;
    }
    if (to.kind() != Kind.ARRAY) {
      return Modifiers.apply(convert(value, from, to.unbounded(), context), to, explicit);
    }
    boolean parsed = from.kind() != Kind.ARRAY;
    List<?> elements =
        (List<?>)
            (parsed
                ? TextFormat.parse(
                    SqlType.arrayOf(SqlType.TEXT), (String) value, context.timeZone())
                : value);
    return elements.stream()
        .map(
            element ->
                cast(
                    element,
                    parsed ? SqlType.TEXT : from.elementType(),
                    to.elementType(),
                    explicit,
                    context))
        .toList();
  }

  private static Object convert(Object value, SqlType from, SqlType to, StatementContext context) {
    ZoneId zone = context.timeZone();
    if (from.kind() == to.kind()) {
      return value;
    }
    if (Category.of(to) == Category.STRING) {
      return to.kind() == Kind.NAME && from.kind() != Kind.CHAR
          ? TextFormat.format(from, value, zone)
          : toText(value, from, zone);
    }
    if (from.kind() == Kind.JSONB && to.kind() != Kind.JSON) {
      return fromJsonb((String) value, to, context);
    }
    if (value instanceof String text) {
      return Category.of(to) == Category.DATETIME
          ? parseMoment(text, to, context)
          : TextFormat.parse(to, text, zone);
    }
    return switch (to.kind()) {
      case BOOLEAN -> (Long) value != 0;
      // An oid and an integer share their 32 bits.
      case OID ->
          Integers.check(
              from.kind() == Kind.BIGINT ? (Long) value : (Long) value & 0xFFFF_FFFFL, to);
      case SMALLINT, INTEGER, BIGINT ->
          Integers.check(
              from.kind() == Kind.OID && to.kind() == Kind.INTEGER
                  ? ((Long) value).intValue()
                  : toLong(value),
              to);
      case REAL ->
          value instanceof Double real
              ? Floats.toReal(real)
              : Floats.check(((Number) value).floatValue(), false, isZero(value));
      case DOUBLE ->
          Floats.check(((Number) value).doubleValue(), value instanceof Double, isZero(value));
      case NUMERIC ->
          value instanceof Double real
              ? Floats.toNumeric(real, from.kind())
              : BigDecimal.valueOf((Long) value);
      case INTERVAL -> new Interval(0, 0, (Long) value);
      case DATE -> Times.toDate(toLocal(value, from, zone));
      case TIME -> Times.timeOfDay(toLocal(value, from, zone));
      case TIMESTAMP -> toLocal(value, from, zone);
      case TIMESTAMPTZ -> Times.toInstant(toLocal(value, from, zone), zone);
      default -> throw new IllegalArgumentException("no cast from " + from + " to " + to);
    };
  }

  private static boolean isZero(Object number) {
    return number instanceof BigDecimal exact
        ? exact.signum() == 0
        : ((Number) number).doubleValue() == 0;
  }

  private static long toLong(Object value) {
    return switch (value) {
      case Double real -> Floats.toLong(real);
      case BigDecimal number -> number.setScale(0, RoundingMode.HALF_UP).longValueExact();
      default -> LongVector.bits(value);
    };
  }

  private static long toLocal(Object value, SqlType from, ZoneId zone) {
    return switch (from.kind()) {
      case DATE -> Times.midnight((Long) value);
      case TIMESTAMPTZ -> Times.toLocal((Long) value, zone);
      case INTERVAL -> ((Interval) value).micros();
      default -> (Long) value;
    };
  }

  /**
   * Reads the words that depend on the statement's time, and leaves the rest to the text format.
   */
  private static Object parseMoment(String text, SqlType to, StatementContext context) {
    String word = text.trim().toLowerCase(Locale.ROOT);
    if (word.equals("now") || RELATIVE_DAYS.containsKey(word)) {
      TimeWords.note(context);
    }
    long now = Times.micros(context.now());
    if (word.equals("now")) {
      return convert(now, SqlType.TIMESTAMPTZ, to, context);
    }
    Integer days = RELATIVE_DAYS.get(word);
    return days == null || to.kind() == Kind.TIME
        ? TextFormat.parse(to, text, context.timeZone())
        : convert(
            Times.day(Times.toLocal(now, context.timeZone())) + days, SqlType.DATE, to, context);
  }

  private static Object fromJsonb(String json, SqlType to, StatementContext context) {
    JsonText.Shape shape = JsonText.shape(json);
    if (shape != (to.kind() == Kind.BOOLEAN ? JsonText.Shape.BOOLEAN : JsonText.Shape.NUMBER)) {
      throw Errors.invalidParameter(
          "cannot cast jsonb " + shape.name().toLowerCase(Locale.ROOT) + " to type " + to);
    }
    return to.kind() == Kind.BOOLEAN
        ? (Object) json.equals("true")
        : convert(new BigDecimal(json), SqlType.NUMERIC, to, context);
  }
}
