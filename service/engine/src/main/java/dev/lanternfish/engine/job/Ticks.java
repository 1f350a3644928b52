package dev.lanternfish.engine.job;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.regex.Pattern;

/** The times that a cron expression names. */
final class Ticks {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final int MAX_LENGTH = 500;
  private static final Duration NEAR = Duration.ofHours(3);

  /** The parser takes SUN for day 7, which cannot start a range. */
  private static final Pattern FROM_SUNDAY = Pattern.compile("(?i)\\bSUN(?=-(?!SUN))");

  private Ticks() {}

  /**
   * The first tick after a time. When clocks change, a time of day still comes once on that day: an
   * hour later if it was skipped, and the first time if it is repeated.
   *
   * @throws SqlException 22023 if the expression is malformed or names no time
   */
  static Instant after(Instant time, String cron, ZoneId zone) {
    ExecutionTime ticks = parse(cron);
    boolean everyHour = cron.strip().split("\\s+", -1)[1].equals("*");
    ZoneRules rules = zone.getRules();
    // Near a change of clocks, the ticks do not come in the order of the clock face.
    ZonedDateTime face = faceAt(time, zone).minus(shiftNear(time, rules));
    Instant first = null;
    while (first == null || face.isBefore(faceAt(first, zone).plus(shiftNear(first, rules)))) {
      face = ticks.nextExecution(face).orElseThrow(() -> invalid(cron, "that time never comes"));
      LocalDateTime local = face.toLocalDateTime();
      List<Instant> instants =
          everyHour
              ? rules.getValidOffsets(local).stream().map(local::toInstant).toList()
              : List.of(local.atZone(zone).toInstant());
      for (Instant instant : instants) {
        if (instant.isAfter(time) && (first == null || instant.isBefore(first))) {
          first = instant;
        }
      }
    }
    return first;
  }

  /** What the zone's clocks show, in a zone whose clocks never change. */
  private static ZonedDateTime faceAt(Instant time, ZoneId zone) {
    return time.atZone(zone).withZoneSameLocal(ZoneOffset.UTC);
  }

  private static Duration shiftNear(Instant time, ZoneRules rules) {
    return Duration.ofSeconds(
            rules.getOffset(time.plus(NEAR)).getTotalSeconds()
                - rules.getOffset(time.minus(NEAR)).getTotalSeconds())
        .abs();
  }

  private static ExecutionTime parse(String cron) {
    if (cron.length() > MAX_LENGTH) {
      throw invalid("...", "it is longer than " + MAX_LENGTH + " characters");
    }
    try {
      return ExecutionTime.forCron(PARSER.parse(FROM_SUNDAY.matcher(cron).replaceAll("0")));
    } catch (IllegalArgumentException e) {
      throw invalid(cron, String.valueOf(e.getMessage()));
    }
  }

  private static SqlException invalid(String cron, String reason) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid schedule '%s': %s (give minute, hour, day, month and weekday, as in '0 2 * * *')"
            .formatted(cron, reason));
  }
}
