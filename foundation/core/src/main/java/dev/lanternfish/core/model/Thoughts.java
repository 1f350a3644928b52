package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The reasoning that some models write before their answer, in the same text. A marker that the
 * request holds was asked for or is quoted, so it is part of the answer. The one exception is a
 * leading {@code <think>}, which models write whatever they are asked.
 */
public final class Thoughts {
  /** How a thought is set apart from the answer. */
  public enum Marker {
    THINKING("<thinking>", "</thinking>"),
    THOUGHT("<thought>", "</thought>"),
    REASONING("<reasoning>", "</reasoning>"),
    SEED("<seed:think>", "</seed:think>"),
    BRACKETS("[THINK]", "[/THINK]"),
    CHANNEL("<|channel|>analysis", "<|channel|>final<|message|>"),
    /** A chat template may write the opening tag itself, so that the reply has only this line. */
    UNOPENED(
        "</think>", Pattern.compile("(?s)\\A(?!.*<think>)(?:|.*?\\n)</think>(?:\\n\\s*+|\\z)"));

    private final String sign;
    private final Pattern thought;

    Marker(String opening, String closing) {
      this(opening, between(opening, closing));
    }

    Marker(String sign, Pattern thought) {
      this.sign = sign;
      this.thought = thought;
    }
  }

  private static final Pattern THINK = between("<think>", "</think>");

  private Thoughts() {}

  /** The markers that none of a request's texts holds. The texts are UTF-8. */
  public static Set<Marker> markersNotIn(List<byte[]> texts) {
    Set<Marker> markers = EnumSet.allOf(Marker.class);
    for (byte[] text : texts) {
      if (Bytes.contains(text, (byte) '<') || Bytes.contains(text, (byte) '[')) {
        String decoded = new String(text, UTF_8);
        markers.removeIf(marker -> decoded.contains(marker.sign));
      }
    }
    return markers;
  }

  /** The text without the thoughts at its start that {@code <think>} or these markers set apart. */
  public static String without(String text, Set<Marker> markers) {
    if (text.indexOf('<') < 0 && text.indexOf('[') < 0) {
      return text;
    }
    int start = 0;
    for (int before = -1; start > before; ) {
      before = start;
      start = skip(THINK, text, start);
      for (Marker marker : markers) {
        if (marker != Marker.UNOPENED || start == 0) {
          start = skip(marker.thought, text, start);
        }
      }
    }
    return text.substring(start);
  }

  private static int skip(Pattern thought, String text, int start) {
    Matcher found = thought.matcher(text).region(start, text.length());
    return found.lookingAt() ? found.end() : start;
  }

  /** A thought that is never closed runs to the end. */
  private static Pattern between(String opening, String closing) {
    return Pattern.compile(
        "(?s)\\s*+%s.*?(?:%s|\\z)\\s*+".formatted(Pattern.quote(opening), Pattern.quote(closing)));
  }
}
