package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Abbreviations that several time zones use, of which PostgreSQL knows one meaning each. */
final class SharedAbbreviations {
  private static final Pattern SHARED =
      Pattern.compile("(?i)(?<![a-z/])(?:AST|BST|CDT|CST|IST|PST)(?![-+\\w])");

  /** Where the neighbouring zones' abbreviations mean what PostgreSQL takes them for. */
  private static final Pattern NORTH_AMERICAN = Pattern.compile("(?:[ACEHMNP]|AK)[SD]T");

  private final ZoneRules rules;
  private final String standard;
  private final String summer;
  private final boolean northAmerican;

  SharedAbbreviations(ZoneId session) {
    TimeZone zone = TimeZone.getTimeZone(session);
    rules = session.getRules();
    standard = zone.getDisplayName(false, TimeZone.SHORT, Locale.US);
    summer = zone.getDisplayName(true, TimeZone.SHORT, Locale.US);
    northAmerican = zone.getRawOffset() < 0 && NORTH_AMERICAN.matcher(standard).matches();
  }

  /**
   * Writes an abbreviation of the session's zone as its offset. Another shared one keeps
   * PostgreSQL's meaning in a declared column, and is refused in a guessed one.
   */
  String settle(String timestamp, FieldParser.Types types) {
    // Each ends in this letter, which an ISO timestamp has only before its time.
    int last = Math.max(timestamp.lastIndexOf('T'), timestamp.lastIndexOf('t'));
    if (last < timestamp.indexOf(':')) {
      return timestamp;
    }
    Matcher found = SHARED.matcher(timestamp);
    if (!found.find()) {
      return timestamp;
    }
    String name = found.group().toUpperCase(Locale.ROOT);
    if (name.equals(standard) || name.equals(summer)) {
      long micros = (Long) TextFormat.parse(SqlType.TIMESTAMPTZ, timestamp, ZoneOffset.UTC);
      ZoneOffset winter = rules.getStandardOffset(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
      int seconds = winter.getTotalSeconds() + (name.equals(standard) ? 0 : 3600);
      return found.replaceFirst(ZoneOffset.ofTotalSeconds(seconds).getId());
    }
    if (types == FieldParser.Types.DECLARED
        || (northAmerican && NORTH_AMERICAN.matcher(name).matches())) {
      return timestamp;
    }
    throw new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "several time zones are called " + name + "; SET TimeZone to the one that is meant");
  }
}
