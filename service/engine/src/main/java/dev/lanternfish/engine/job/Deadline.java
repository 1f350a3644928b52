package dev.lanternfish.engine.job;

import com.google.common.collect.Comparators;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.explain.CallReport;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a job should have committed.
 *
 * @param length as the user gave it
 * @param remarks why calls were bought live, for WAIT FOR JOB to say
 */
public record Deadline(Instant at, Duration length, List<String> remarks) {
  private static final int MOST_DAYS = 366;
  private static final Duration LONGEST_CANCEL = Duration.ofMinutes(10);
  private static final Duration LONGEST_ENDING = Duration.ofMinutes(5);

  /** Reads the interval of a DEADLINE clause, if there is one. */
  public static @Nullable Duration parse(@Nullable String text) {
    if (text == null) {
      return null;
    }
    var interval = (Interval) TextFormat.parse(SqlType.INTERVAL, text, ZoneOffset.UTC);
    Duration length =
        Duration.ofDays((long) interval.months() * Intervals.DAYS_PER_MONTH + interval.days())
            .plus(interval.micros(), ChronoUnit.MICROS);
    if (!length.isPositive() || length.toDays() > MOST_DAYS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a deadline must be more than zero, and at most a year");
    }
    return length;
  }

  /** A warning, if the plan's calls take longer than this at the live quota. */
  public static Optional<Notice> warning(PlannedQuery plan, @Nullable Duration length) {
    if (length == null || plan.estimatedCalls() == 0) {
      return Optional.empty();
    }
    return Optional.of(CallReport.secondsAtQuota(plan.estimates()))
        .filter(seconds -> seconds > seconds(length))
        .map(
            seconds ->
                Notice.warning(
                    SqlState.WARNING,
                    "the job may miss its deadline: its calls take about %s at the live quota, if no answer is stored"
                        .formatted(CallReport.duration(seconds))));
  }

  static @Nullable Deadline after(Instant start, @Nullable Duration length) {
    return length == null ? null : new Deadline(start.plus(length), length, List.of());
  }

  static double seconds(Duration time) {
    return time.toMillis() / 1e3;
  }

  Deadline with(String remark) {
    return new Deadline(
        at, length, Stream.concat(remarks.stream(), Stream.of(remark)).distinct().toList());
  }

  /** How long a provider is given to confirm a cancel. */
  double cancelSeconds() {
    return seconds(Comparators.min(length.dividedBy(10), LONGEST_CANCEL));
  }

  /** For the slowest live calls, and the commit. */
  double endingSeconds() {
    return seconds(Comparators.min(length.dividedBy(10), LONGEST_ENDING));
  }
}
