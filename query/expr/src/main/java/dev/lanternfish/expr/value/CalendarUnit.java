package dev.lanternfish.expr.value;

import com.google.common.base.Splitter;
import dev.lanternfish.core.type.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The units of time that intervals, date_trunc and extract name. */
public enum CalendarUnit {
  MICROSECOND(0, 0, 1, "us usec usecs useconds"),
  MILLISECOND(0, 0, 1000, "ms msec msecs mseconds"),
  SECOND(0, 0, Times.MICROS_PER_SECOND, "s sec secs"),
  MINUTE(0, 0, Times.MICROS_PER_MINUTE, "m min mins"),
  HOUR(0, 0, Times.MICROS_PER_HOUR, "h hr hrs"),
  DAY(0, 1, 0, "d"),
  WEEK(0, 7, 0, "w"),
  MONTH(1, 0, 0, "mon mons"),
  QUARTER(3, 0, 0, "qtr"),
  YEAR(12, 0, 0, "y yr yrs"),
  DECADE(120, 0, 0, "dec decs"),
  CENTURY(1200, 0, 0, "c cent centuries"),
  MILLENNIUM(12_000, 0, 0, "mil mils millennia");

  /** The units of ISO 8601 and of make_interval, in their order. */
  public static final List<CalendarUnit> USUAL =
      List.of(YEAR, MONTH, WEEK, DAY, HOUR, MINUTE, SECOND);

  private static final Map<String, CalendarUnit> BY_NAME = new HashMap<>();

  static {
    for (CalendarUnit unit : values()) {
      String name = unit.name().toLowerCase(Locale.ROOT);
      Splitter.on(' ')
          .split(name + (unit == QUARTER ? " " : " " + name + "s ") + unit.aliases)
          .forEach(alias -> BY_NAME.put(alias, unit));
    }
  }

  private final Interval length;
  private final String aliases;

  CalendarUnit(int months, int days, long micros, String aliases) {
    this.length = new Interval(months, days, micros);
    this.aliases = aliases;
  }

  public static Optional<CalendarUnit> named(String name) {
    return Optional.ofNullable(BY_NAME.get(name.toLowerCase(Locale.ROOT)));
  }

  public Interval length() {
    return length;
  }
}
