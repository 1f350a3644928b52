package dev.lanternfish.tables.text;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.type.Category;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the fields of a text column that the statement casts. A cast knows nothing of {@code
 * date_order} or {@code decimal}, and takes 01.02.2026 for January without a doubt.
 */
final class CastGuard {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final Set<Category> targets;
  private final TextOptions options;
  private final List<String> sample;
  private final Map<SqlType, FieldParser> parsers = new HashMap<>();

  CastGuard(Set<Category> targets, TextOptions options, List<String> sample) {
    this.targets = Set.copyOf(targets);
    // A cast rounds nanoseconds, as its writer knows.
    this.options = options.with(Loss.OPTION, "true");
    this.sample = sample;
  }

  void check(String field) {
    SqlType type = typeAtStake(field);
    if (type == null || !targets.contains(Category.of(type))) {
      return;
    }
    FieldParser reader =
        parsers.computeIfAbsent(
            type, _ -> new FieldParser(type, options, FieldParser.Types.GUESSED, sample));
    Optional<Object> cast = unlessInvalid(() -> TextFormat.parse(type, field, options.zone()));
    // A cast that fails needs no guard.
    if (cast.isPresent()
        && unlessInvalid(() -> reader.parse(field))
            .filter(read -> agree(type, cast.get(), read))
            .isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "this column is text, since it has had words or the sampled rows have no value, and the statement's cast may misread this "
              + (type.equals(SqlType.NUMERIC) ? "number" : "date")
              + "; raise sample_rows if it has had no words, or else spell out the conversion, as with to_date");
    }
  }

  /** The type in which the two readings of a field may differ, if there is one. */
  private static @Nullable SqlType typeAtStake(String field) {
    if (DIGIT.matchesAllOf(field)) {
      return null;
    }
    return switch (TypeGuess.ofField(field).kind()) {
      case NUMERIC -> SqlType.NUMERIC;
      case DATE, TIMESTAMP -> SqlType.DATE;
      case TIMESTAMPTZ -> SqlType.TIMESTAMPTZ;
      // No column is guessed to be a date from 01.02.26, but a cast takes it for one.
      default -> FieldParser.YEAR_LAST.matcher(field).matches() ? SqlType.DATE : null;
    };
  }

  private static boolean agree(SqlType type, Object cast, Object read) {
    return type.equals(SqlType.TIMESTAMPTZ)
        ? Math.abs((Long) cast - (Long) read) <= 1
        : cast.equals(read);
  }

  private static Optional<Object> unlessInvalid(Supplier<Object> parse) {
    try {
      return Optional.of(parse.get());
    } catch (SqlException _) {
      return Optional.empty();
    }
  }
}
