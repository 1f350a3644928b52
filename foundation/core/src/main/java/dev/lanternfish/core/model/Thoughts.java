package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The reasoning that some models write before their answer, in the same text. What looks like a
 * thought is part of the answer if the prompt asks for its marker, or if it was copied from the
 * row's text. A leading {@code <think>} never is, since models write it whatever they are asked.
 */
public final class Thoughts {
  /** How a thought is set apart from the answer. */
  private enum Marker {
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

    int countIn(String text, int start) {
      int count = 0;
      for (int at = text.indexOf(sign, start); at >= 0; at = text.indexOf(sign, at + 1)) {
        count++;
      }
      return count;
    }
  }

  private static final Pattern THINK = between("<think>", "</think>");

  /** Drops a thought in any marker. */
  public static final Thoughts ALL = new Thoughts(Map.of());

  /** Drops only what is a thought whatever was asked. */
  static final Thoughts CERTAIN =
      new Thoughts(Maps.toMap(List.of(Marker.values()), _ -> Integer.MAX_VALUE));

  /** How often an answer may hold each marker as its own. */
  private final Map<Marker, Integer> allowed;

  private Thoughts(Map<Marker, Integer> allowed) {
    this.allowed = allowed;
  }

  /**
   * @param instruction empty where the text is the whole prompt
   * @param text UTF-8
   */
  public static Thoughts inAnswerTo(String instruction, byte[] text) {
    boolean plain = !Bytes.contains(text, (byte) '<') && !Bytes.contains(text, (byte) '[');
    String row = plain ? "" : new String(text, UTF_8);
    String prompt = instruction.isEmpty() ? row : instruction;
    Map<Marker, Integer> allowed = new EnumMap<>(Marker.class);
    for (Marker marker : Marker.values()) {
      if (marker != Marker.UNOPENED && prompt.contains(marker.sign)) {
        allowed.put(marker, Integer.MAX_VALUE);
      } else if (!plain && skip(marker.thought, row, 0) > 0) {
        allowed.put(marker, marker.countIn(row, 0));
      }
    }
    return allowed.isEmpty() ? ALL : new Thoughts(allowed);
  }

  /** The text without the thoughts at its start. */
  public String without(String text) {
    if (text.indexOf('<') < 0 && text.indexOf('[') < 0) {
      return text;
    }
    int start = 0;
    for (int before = -1; start > before; ) {
      before = start;
      start = skip(THINK, text, start);
      for (Marker marker : Marker.values()) {
        if ((marker != Marker.UNOPENED || start == 0)
            && (!allowed.containsKey(marker)
                || marker.countIn(text, start) > allowed.get(marker))) {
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
