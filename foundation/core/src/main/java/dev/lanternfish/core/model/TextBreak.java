package dev.lanternfish.core.model;

import java.util.OptionalInt;

/**
 * The places at which a text may be cut, best first. Each kind includes the ones before it. A space
 * goes with the word that follows it, as it does in a token.
 */
public enum TextBreak {
  PARAGRAPH,
  SENTENCE,
  WORD,
  CHARACTER;

  private static final String STOPS = ".!?…؟।";
  private static final String WIDE_STOPS = "。！？";
  private static final String CLOSERS = "\"')]”’»";

  /** Whether one lies just before this index. The text's ends are breaks of every kind. */
  public boolean isAt(String text, int index) {
    if (index <= 0 || index >= text.length()) {
      return true;
    }
    char before = text.charAt(index - 1);
    char next = text.charAt(index);
    boolean startsLine = before == '\n' && next != '\n' && next != '\r';
    boolean endsWord = Character.isWhitespace(next) && !Character.isWhitespace(before);
    return switch (this) {
      case PARAGRAPH ->
          startsLine && (text.startsWith("\n", index - 2) || text.startsWith("\n\r", index - 3));
      case SENTENCE ->
          startsLine || WIDE_STOPS.indexOf(before) >= 0 || (endsWord && followsStop(text, index));
      case WORD -> endsWord || SENTENCE.isAt(text, index);
      case CHARACTER -> !Character.isLowSurrogate(next);
    };
  }

  private static boolean followsStop(String text, int index) {
    int last = index > 1 && CLOSERS.indexOf(text.charAt(index - 1)) >= 0 ? index - 2 : index - 1;
    return STOPS.indexOf(text.charAt(last)) >= 0;
  }

  /** The first that it meets on the way from one index to another, both included. */
  public OptionalInt find(String text, int from, int to) {
    int step = to < from ? -1 : 1;
    for (int index = from; index != to + step; index += step) {
      if (isAt(text, index)) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }

  /** The best break on such a way, and of equally good ones the first. */
  static int best(String text, int from, int to) {
    for (TextBreak kind : values()) {
      OptionalInt found = kind.find(text, from, to);
      if (found.isPresent()) {
        return found.getAsInt();
      }
    }
    return from;
  }
}
