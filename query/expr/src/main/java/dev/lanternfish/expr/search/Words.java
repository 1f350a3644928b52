package dev.lanternfish.expr.search;

import dev.lanternfish.core.CancellationCheck;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Splits one text after another at Unicode's word boundaries, as it is {@link Visible}, and folds
 * the words' case. It serves one thread.
 */
public final class Words {
  /**
   * Text indexes record this, and are built again if it differs. Raise it whenever a text's words
   * or stems may change, as with a new release of Lucene or of Unicode.
   */
  public static final int VERSION = 2;

  private static final int WORDS_BETWEEN_CHECKS = 1 << 14;
  private static final char CURLY_APOSTROPHE = '’';

  private final StandardTokenizer tokenizer = new StandardTokenizer();
  private final CharTermAttribute term = tokenizer.addAttribute(CharTermAttribute.class);
  private int count;

  public void start(String text) {
    CancellationCheck.spend(text.length());
    count = 0;
    try {
      tokenizer.close();
      tokenizer.setReader(new StringReader(Visible.formOf(text)));
      tokenizer.reset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Moves to the next word, unless the text has ended. */
  public boolean next() {
    try {
      if (!tokenizer.incrementToken()) {
        return false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (++count % WORDS_BETWEEN_CHECKS == 0) {
      CancellationCheck.spend(WORDS_BETWEEN_CHECKS);
    }
    return true;
  }

  /** How many words of this text have been reached. */
  public int count() {
    return count;
  }

  /** The first code point of {@link #word}, which is cheaper to get. */
  int initial() {
    return fold(Character.codePointAt(term.buffer(), 0, term.length()));
  }

  public String word() {
    char[] letters = term.buffer();
    int length = term.length();
    for (int i = 0; i < length; ) {
      i += Character.toChars(fold(Character.codePointAt(letters, i, length)), letters, i);
    }
    return new String(letters, 0, length);
  }

  /** Going through the capital unites the letters that share one, as the two sigmas do. */
  private static int fold(int letter) {
    if (letter < 0x80) {
      return letter >= 'A' && letter <= 'Z' ? letter + ('a' - 'A') : letter;
    }
    return letter == CURLY_APOSTROPHE ? '\'' : Character.toLowerCase(Character.toUpperCase(letter));
  }
}
