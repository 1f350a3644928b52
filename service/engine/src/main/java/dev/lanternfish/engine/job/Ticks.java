package dev.lanternfish.engine.job;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/** The times that a cron expression names. */
final class Ticks {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final int MAX_LENGTH = 500;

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
    ZonedDateTime local = time.atZone(zone);
    // A fixed offset counts hours as they pass, or as the clock face shows them.
    ZonedDateTime tick = local.withFixedOffsetZone();
    while (true) {
      tick = ticks.nextExecution(tick).orElseThrow(() -> invalid(cron, "that time never comes"));
      Instant instant = (everyHour ? tick : tick.toLocalDateTime().atZone(zone)).toInstant();
      if (instant.isAfter(time)) {
        return instant;
      }
    }
  }

  private static ExecutionTime parse(String cron) {
    if (cron.length() > MAX_LENGTH) {
      throw invalid("...", "it is longer than " + MAX_LENGTH + " characters");
    }
    try {
      return ExecutionTime.forCron(PARSER.parse(cron));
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
