package dev.lanternfish.tables.load;

import java.util.regex.Pattern;

/** Patterns that differ only in a date are one feed, since a path may be made from the date. */
final class FeedNames {
  private static final Pattern DATE =
      Pattern.compile(
          """
          (?<!\\d)(?:
            (?: YEAR[-_./]MONTH[-_./]DAY | YEAR(?=\\d{4})MM DD | DAY[-_./]DAY[-_./]YEAR(?![-_.]\\d\\d?[-_.]\\d) )
              (?:[-_T/\\x20]?(?:[01]?\\d|2[0-3])(?:[-_:/]?[0-5]\\d){0,2})?
            | YEAR(?:[-_./]MONTH | MM | [-_/]?[WQ]\\d\\d?)
            | (?<=/)YEAR(?=/|$)
            | (?<=(?:year|month|week|day|hour|minute)=)\\d{1,4}
          )(?!\\d)"""
              .replace("YEAR", "20\\d\\d")
              .replace("MONTH", "(?:1[0-2]|0?[1-9])")
              .replace("DAY", "(?:[12]\\d|3[01]|0?[1-9])")
              .replace("MM", "(?:1[0-2]|0[1-9])")
              .replace("DD", "(?:[12]\\d|3[01]|0[1-9])"),
          Pattern.COMMENTS);

  private static final Pattern ANY_NUMBER = Pattern.compile("\\d{2,}");

  private FeedNames() {}

  static String of(String format, String uri) {
    return format + " " + DATE.matcher(uri).replaceAll("<date>");
  }

  /** What 0.4.0 called it. A pattern that has no feed of its own yet goes on from that one. */
  static String former(String format, String uri) {
    return format + " " + ANY_NUMBER.matcher(uri).replaceAll("#");
  }
}
