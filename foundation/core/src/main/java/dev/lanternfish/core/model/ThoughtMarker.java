package dev.lanternfish.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a family of models sets its reasoning apart from its answer. */
enum ThoughtMarker {
  THINK("<think>", "</think>"),
  THINKING("<thinking>", "</thinking>"),
  THOUGHT("<thought>", "</thought>"),
  REASONING("<reasoning>", "</reasoning>"),
  SEED("<seed:think>", "</seed:think>"),
  MISTRAL("[THINK]", "[/THINK]"),
  KIMI("◁think▷", "◁/think▷"),
  GEMMA("<|channel>thought", "<channel|>"),
  /** The channels of gpt-oss. The answer's header may name its format. */
  HARMONY(
      "<|channel|>analysis",
      "<|channel|>final",
      "(?: ?<\\|constrain\\|>)?[\\w ]{0,40}<\\|message\\|>"),
  /** The same, from a server that removes the special tokens. */
  BARE_HARMONY("assistantanalysis", "assistantfinal", "(?: ?(?i:json)(?=\\s*\\{))?");

  /** What surrounds a closing marker. */
  enum Place {
    OWN_LINE,
    AFTER_SENTENCE,
    IN_QUOTES,
    OTHER
  }

  /**
   * One closing marker in a text.
   *
   * @param end where the text goes on, after any white space
   * @param opened whether an opening marker stands between it and the closing one before
   */
  record Closing(int end, Place place, boolean opened) {}

  static final List<ThoughtMarker> ALL = List.of(values());

  final String opening;
  private final String closing;
  private final Pattern leading;
  private final Pattern closingPattern;

  ThoughtMarker(String opening, String closing) {
    this(opening, closing, "");
  }

  /**
   * @param closingRest a pattern for the part of the closing marker that varies
   */
  ThoughtMarker(String opening, String closing, String closingRest) {
    this.opening = opening;
    this.closing = closing;
    String close = Pattern.quote(closing) + closingRest;
    closingPattern = Pattern.compile("(" + close + ")\\s*+");
    leading =
        Pattern.compile(
            "(?s)\\s*+(?:<\\|start\\|>assistant)?%s.*?(?:%s|\\z)\\s*+"
                .formatted(Pattern.quote(opening), close));
  }

  boolean occursIn(String text) {
    return text.contains(opening) || text.contains(closing);
  }

  /** The end of a thought that opens at {@code start}, if any. An unclosed one takes the rest. */
  int skipLeading(String text, int start) {
    Matcher found = leading.matcher(text).region(start, text.length());
    return found.lookingAt() ? found.end() : start;
  }

  int openings(String text, int start) {
    int count = 0;
    for (int at = text.indexOf(opening, start); at >= 0; at = text.indexOf(opening, at + 1)) {
      count++;
    }
    return count;
  }

  List<Closing> closings(String text, int start) {
    List<Closing> all = new ArrayList<>();
    Matcher found = closingPattern.matcher(text);
    for (int from = start; found.find(from); from = found.end()) {
      boolean opened = text.indexOf(opening, from, found.start()) >= 0;
      all.add(new Closing(found.end(), place(text, found.start(), found.end(1)), opened));
    }
    return all;
  }

  private static Place place(String text, int start, int end) {
    char before = start == 0 ? '\n' : text.charAt(start - 1);
    char after = end == text.length() ? '\n' : text.charAt(end);
    if (before == '\n' && (after == '\n' || after == '\r')) {
      return Place.OWN_LINE;
    } else if (before == after && "`'\"".indexOf(before) >= 0) {
      return Place.IN_QUOTES;
    }
    boolean sentence = ".!?。\n".indexOf(before) >= 0 && !text.startsWith("..", start - 2);
    return sentence ? Place.AFTER_SENTENCE : Place.OTHER;
  }
}
