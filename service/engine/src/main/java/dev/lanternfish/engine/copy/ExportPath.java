package dev.lanternfish.engine.copy;

import dev.lanternfish.engine.query.Caller;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Fills in {@code {date}} and {@code {time}}, from the {@code now()} of whoever exports. */
final class ExportPath {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("HHmmss", Locale.ROOT);

  private ExportPath() {}

  static String of(String written, Caller caller) {
    ZonedDateTime now = caller.now().atZone(caller.settings().timeZone());
    return written
        .replace("{date}", now.toLocalDate().toString())
        .replace("{time}", TIME.format(now));
  }
}
