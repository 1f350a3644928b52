package dev.lanternfish.expr.search;

import dev.lanternfish.core.CancellationCheck;
import java.text.Normalizer;

/** Gives texts that look alike one form: without invisible marks, and with accents composed. */
final class Visible {
  /** No earlier character is invisible, or combines with the one before it. */
  private static final char SOFT_HYPHEN = '\u00AD';

  /** It stays, since it parts two words. */
  private static final char ZERO_WIDTH_SPACE = '\u200B';

  /** Unicode's bound for real text. Composing takes time in the square of a letter's marks. */
  private static final int MOST_MARKS = 30;

  /** The builder and the strings, at two bytes for each character. */
  private static final int BYTES_PER_CHAR = 6;

  private Visible() {}

  static String formOf(String text) {
    int at = 0;
    while (at < text.length() && text.charAt(at) < SOFT_HYPHEN) {
      at++;
    }
    if (at == text.length()) {
      return text;
    }
    CancellationCheck.spend((long) BYTES_PER_CHAR * text.length());
    var kept = new StringBuilder();
    int copied = 0;
    for (int marks = 0; at < text.length(); ) {
      int letter = text.codePointAt(at);
      int next = at + Character.charCount(letter);
      boolean invisible = letter >= SOFT_HYPHEN && isInvisible(letter);
      if (!invisible) {
        marks = letter >= SOFT_HYPHEN && isMark(letter) ? marks + 1 : 0;
      }
      if (invisible || marks > MOST_MARKS) {
        kept.append(text, copied, at);
        copied = next;
      }
      at = next;
    }
    return Normalizer.normalize(
        copied == 0 ? text : kept.append(text, copied, text.length()), Normalizer.Form.NFC);
  }

  private static boolean isMark(int letter) {
    int type = Character.getType(letter);
    return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
  }

  /** The characters for formatting, and Unicode's other default ignorable ones. */
  private static boolean isInvisible(int letter) {
    return switch (letter) {
      case ZERO_WIDTH_SPACE -> false;
      // The grapheme joiner, Hangul's fillers and Khmer's inherent vowels.
      case 0x34F, 0x115F, 0x1160, 0x3164, 0xFFA0, 0x17B4, 0x17B5 -> true;
      default -> Character.getType(letter) == Character.FORMAT || selectsAVariant(letter);
    };
  }

  private static boolean selectsAVariant(int letter) {
    return (letter >= 0x180B && letter <= 0x180F)
        || (letter >= 0xFE00 && letter <= 0xFE0F)
        || (letter >= 0xE0100 && letter <= 0xE01EF);
  }
}
