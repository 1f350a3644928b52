package dev.lanternfish.expr.text;

import com.google.common.base.Suppliers;
import com.knuddels.jtokkit.Encodings;
import com.knuddels.jtokkit.api.Encoding;
import com.knuddels.jtokkit.api.EncodingResult;
import com.knuddels.jtokkit.api.EncodingType;
import dev.lanternfish.core.CancellationCheck;
import java.util.function.Supplier;

/** Measures texts in OpenAI's {@code o200k_base} vocabulary. */
public final class TokenCounts {
  /**
   * The vocabulary takes a while to load and stays in memory, so only a node that counts tokens
   * loads it.
   */
  private static final Supplier<Encoding> TOKENS =
      Suppliers.memoize(
          () -> Encodings.newLazyEncodingRegistry().getEncoding(EncodingType.O200K_BASE));

  private static final int COUNTED_AT_ONCE = 1 << 16;

  private TokenCounts() {}

  public static int of(String text) {
    int tokens = 0;
    for (int start = 0, end; start < text.length(); start = end) {
      end = endOfPiece(text, start, COUNTED_AT_ONCE);
      tokens += TOKENS.get().countTokensOrdinary(text.substring(start, end));
    }
    return tokens;
  }

  /** About where so many tokens end, from a start. Cut off there, the text may count otherwise. */
  static int reach(String text, int start, int tokens) {
    int end = start;
    for (int left = tokens; left > 0 && end < text.length(); ) {
      int from = end;
      end = endOfPiece(text, from, (int) Math.min(COUNTED_AT_ONCE, 6L * left + 64));
      EncodingResult piece = TOKENS.get().encodeOrdinary(text.substring(from, end), left);
      if (piece.isTruncated()) {
        return from + piece.getLastProcessedCharacterIndex() + 1;
      }
      left -= piece.getTokens().size();
    }
    return end;
  }

  /** A piece ends with a word where it can, since no token spans such a place. */
  private static int endOfPiece(String text, int start, int longest) {
    int most = Math.min(text.length(), start + longest);
    int end = most;
    while (end > start
        && end < text.length()
        && !(text.charAt(end) == ' ' && Character.isLetter(text.charAt(end - 1)))) {
      end--;
    }
    if (end == start) {
      end = Character.isLowSurrogate(text.charAt(most)) ? most - 1 : most;
    }
    CancellationCheck.spend(end - start);
    return end;
  }
}
