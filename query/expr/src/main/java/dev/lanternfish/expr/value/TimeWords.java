package dev.lanternfish.expr.value;

import com.google.common.collect.MapMaker;
import dev.lanternfish.core.statement.StatementContext;
import java.util.Collections;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Remembers under which contexts a cast has met a text such as 'now' or 'today', whose value
 * depends on the statement's time. No plan can tell that. Each assignment has a context object of
 * its own, so they are kept by identity, and only while they are in use. Thread-safe.
 */
public final class TimeWords {
  private static final Set<StatementContext> MET =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private static final Pattern WORDS =
      Pattern.compile("(?i)\\b(?:now|today|tomorrow|yesterday)\\b");

  private TimeWords() {}

  /** Whether the text of a time, or of an array of times, has one of those words. */
  public static boolean occurIn(String text) {
    // An array's text may have a backslash before any letter.
    return WORDS.matcher(text.replace("\\", "")).find();
  }

  public static void note(StatementContext context) {
    MET.add(context);
  }

  public static boolean wereMetUnder(StatementContext context) {
    return MET.contains(context);
  }
}
