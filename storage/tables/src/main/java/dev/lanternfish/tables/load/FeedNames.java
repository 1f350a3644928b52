package dev.lanternfish.tables.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  private static final Pattern NUMBERS = Pattern.compile("(?:(?:<date>|#|\\d{2,})[-_./:T ]?)++");

  /** Ends the pattern's part of a name. No path has it. */
  private static final String END = "\0";

  private FeedNames() {}

  static String of(Loads.Call call, String uri) {
    String pattern = call.format() + " " + DATE.matcher(uri).replaceAll("<date>");
    return call.options().has("sheet") ? pattern + END + call.options().text("sheet", "") : pattern;
  }

  /** For a call that cannot share the feed of its pattern. */
  static String own(Loads.Call call, String uri) {
    return String.join(END, of(call, uri), uri, call.options().text("records", ""));
  }

  /** What is the same in the names of calls that differ only in numbers, an array or a sheet. */
  static String family(String name) {
    int end = name.indexOf(END);
    return NUMBERS.matcher(end < 0 ? name : name.substring(0, end)).replaceAll("#");
  }

  /** What 0.4.0 called it. A pattern that has no feed of its own yet goes on from that one. */
  static String former(String format, String uri) {
    return format + " " + ANY_NUMBER.matcher(uri).replaceAll("#");
  }

  /** The pattern as it was written for those of the files that differ from it only in numbers. */
  static Stream<String> withNumbersOf(Stream<String> files, String uri) {
    String fixed = uri.replaceFirst("(?s)[*?].*", "");
    Pattern similar =
        Pattern.compile(
            Splitter.on(ANY_NUMBER)
                .splitToStream(fixed)
                .map(Pattern::quote)
                .collect(joining(ANY_NUMBER.pattern())));
    return files
        .map(similar::matcher)
        .filter(Matcher::lookingAt)
        .map(start -> start.group() + uri.substring(fixed.length()))
        .distinct();
  }
}
