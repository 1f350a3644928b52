package dev.lanternfish.core.model;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.BitSet;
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
    OTHER
  }

  /**
   * One closing marker in a text.
   *
   * @param end where the text goes on, after any white space
   * @param opened whether an opening marker stands between it and the closing one before
   * @param named whether the text talks about it: in code, in quotes, or as a word in a sentence
   */
  record Closing(int end, Place place, boolean opened, boolean named) {}

  /**
   * Markdown's code, or text in quotes or in bold. Read from the start, so that a closing quote is
   * not taken for an opening one.
   */
  private static final Pattern SPAN =
      Pattern.compile(
          """
          (?xms) (?<code> ^[\\ \\t]*+``` .*? ^[\\ \\t]*+``` | `[^`\\s][^`\\n]*+` )
          | "[^"\\n]*+"(?!\\w)
          | (?!(?<=\\w)'\\w) '[^'\\n]*+'(?!\\w)
          | \\*\\*[^*\\n]*+\\*\\*
          """);

  private static final Pattern PLACEHOLDER = Pattern.compile("(?U)\\W*+(?:and\\W*+)?");

  /** A sentence that says how to answer, and has not ended yet. */
  private static final Pattern REQUEST =
      Pattern.compile(
          """
          (?xi) (?:\\A|[.!?\\n]) \\s*+ (?:(?:please|always|first|then),?\\s++)*+
          (?:start|begin|answer|reply|respond|write|put|wrap|give|use|format|output|return)
          \\s [^.!?\\n]*+ \\s*+ \\z
          """);

  private static final int LONGEST_REQUEST = 200;
  private static final Pattern SENTENCE_IS_OPEN = Pattern.compile("(?<=[\\p{L},:] |\\()");
  private static final Pattern SENTENCE_GOES_ON = Pattern.compile(" \\p{Ll}|[.,;:)]");

  static final List<ThoughtMarker> ALL = List.of(values());

  final String opening;
  private final String closing;
  private final Pattern leading;
  private final Pattern openingWithAttributes;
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
    openingWithAttributes =
        Pattern.compile(
            opening.endsWith(">")
                ? Pattern.quote(opening.substring(0, opening.length() - 1)) + "[\\s>]"
                : Pattern.quote(opening));
    closingPattern = Pattern.compile("(" + close + ")\\s*+");
    leading =
        Pattern.compile(
            "(?s)\\s*+(?:<\\|start\\|>assistant)?%s.*?(?:%s|\\z)\\s*+"
                .formatted(Pattern.quote(opening), close));
  }

  boolean occursIn(String text) {
    return text.contains(opening) || text.contains(closing);
  }

  /**
   * Whether a text that may be a prompt or data asks for this tag. Data has words between its tags
   * and no request before them, and nobody asks for a model's own tokens.
   */
  boolean isAskedForIn(String text) {
    int start = text.indexOf(opening);
    if (start < 0 || (this != THINKING && this != THOUGHT && this != REASONING)) {
      return false;
    }
    int end = text.indexOf(closing, start);
    return end < 0
        || PLACEHOLDER.matcher(text).region(start + opening.length(), end).matches()
        || REQUEST.matcher(text).region(Math.max(0, start - LONGEST_REQUEST), start).find();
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
    BitSet quoted = quoted(text, start);
    for (int from = start; found.find(from); from = found.end()) {
      boolean opened = openingWithAttributes.matcher(text).region(from, found.start()).find();
      boolean named =
          quoted.get(found.start())
              || (matchesAt(SENTENCE_IS_OPEN, text, found.start())
                  && matchesAt(SENTENCE_GOES_ON, text, found.end(1)));
      all.add(new Closing(found.end(), place(text, found.start(), found.end(1)), opened, named));
    }
    return all;
  }

  /** Outside code, only a single word counts: two stray quotes may lie around a thought's end. */
  private static BitSet quoted(String text, int start) {
    BitSet quoted = new BitSet();
    Matcher span = SPAN.matcher(text).region(start, text.length());
    while (span.find()) {
      if (span.start("code") >= 0 || CharMatcher.whitespace().matchesNoneOf(span.group())) {
        quoted.set(span.start(), span.end());
      }
    }
    return quoted;
  }

  private static boolean matchesAt(Pattern pattern, String text, int position) {
    return pattern
        .matcher(text)
        .region(position, text.length())
        .useTransparentBounds(true)
        .lookingAt();
  }

  private static Place place(String text, int start, int end) {
    char before = start == 0 ? '\n' : text.charAt(start - 1);
    char after = end == text.length() ? '\n' : text.charAt(end);
    if (before == '\n' && (after == '\n' || after == '\r')) {
      return Place.OWN_LINE;
    }
    boolean sentence = ".!?。\n".indexOf(before) >= 0 && !text.startsWith("..", start - 2);
    return sentence ? Place.AFTER_SENTENCE : Place.OTHER;
  }
}
