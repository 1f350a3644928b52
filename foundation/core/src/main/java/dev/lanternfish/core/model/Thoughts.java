package dev.lanternfish.core.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The reasoning that some models write before their answer, in the same text. */
public final class Thoughts {
  private static final String TAG = "(?:think|thinking|thought|reasoning|seed:think)";

  /** A thought that is never closed runs to the end. */
  private static final Pattern LEADING =
      Pattern.compile(
          "\\s*+(?:<("
              + TAG
              + ")>.*?(?:</\\1>|\\z)|\\[THINK].*?(?:\\[/THINK]|\\z)"
              + "|<\\|channel\\|>analysis.*?(?:<\\|channel\\|>final<\\|message\\|>|\\z))\\s*+",
          Pattern.DOTALL);

  /** A chat template may write the opening tag itself, so that the reply has only this line. */
  private static final Pattern UNOPENED = Pattern.compile("(?:\\A|\\n)</think>(?:\\n\\s*+|\\z)");

  private Thoughts() {}

  public static String without(String text) {
    if (text.indexOf('<') < 0 && text.indexOf('[') < 0) {
      return text;
    }
    int start = 0;
    Matcher thought = LEADING.matcher(text);
    while (thought.region(start, text.length()).lookingAt()) {
      start = thought.end();
    }
    Matcher close = UNOPENED.matcher(text);
    if (start == 0 && close.find() && !text.contains("<think>")) {
      start = close.end();
    }
    return text.substring(start);
  }
}
