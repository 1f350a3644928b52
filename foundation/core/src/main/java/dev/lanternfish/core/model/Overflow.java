package dev.lanternfish.core.model;

import java.util.List;
import java.util.Locale;

/** What {@code on_overflow} does about a text that the model finds too long. */
public enum Overflow {
  ERROR,
  /** Asks about its halves. */
  SPLIT,
  /** Asks about its start and its end, which together are half of it. */
  KEEP_ENDS;

  private static final String GAP = "\n[...]\n";

  /**
   * @param arguments those of a call after its text
   */
  public static Overflow of(ModelFunction function, List<?> arguments) {
    return new QuestionBuilder(function, arguments).overflow();
  }

  String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean appliesTo(ModelFunction function) {
    return switch (this) {
      case ERROR -> true;
      case SPLIT -> function == ModelFunction.SUMMARIZE || function.rewritesItsText();
      case KEEP_ENDS -> !function.rewritesItsText();
    };
  }

  /** Two parts that add up to the text, cut at the best break near its middle. */
  public static List<String> halves(String text) {
    int cut = TextBreak.best(text, text.length() * 5 / 8, text.length() * 3 / 8);
    return List.of(text.substring(0, cut), text.substring(cut));
  }

  /** At most half of the text, from both its ends. */
  public static String ends(String text) {
    int most = (text.length() / 2 - GAP.length()) / 2;
    int least = most * 7 / 8;
    return text.substring(0, TextBreak.best(text, most, least))
        + GAP
        + text.substring(TextBreak.best(text, text.length() - most, text.length() - least));
  }
}
