package dev.lanternfish.expr.library;

import com.google.common.base.Suppliers;
import com.knuddels.jtokkit.Encodings;
import com.knuddels.jtokkit.api.Encoding;
import com.knuddels.jtokkit.api.EncodingType;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.function.Library;
import java.util.function.Supplier;

/** Functions that go with model calls, but make none. */
final class ModelHelpers {
  /**
   * The vocabulary takes a while to load and stays in memory, so only a node that counts tokens
   * loads it.
   */
  private static final Supplier<Encoding> TOKENS =
      Suppliers.memoize(
          () -> Encodings.newLazyEncodingRegistry().getEncoding(EncodingType.O200K_BASE));

  private static final int COUNTED_AT_ONCE = 1 << 16;

  private ModelHelpers() {}

  static void declare(Library library) {
    library.add("ai_count_tokens(text) int4", row -> countTokens(row.text(0)));
    Distance.declare(library);
    FileFunctions.declare(library);
    Likeness.declare(library);
  }

  /** In pieces that end with a word where they can, since no token spans such a place. */
  private static int countTokens(String text) {
    int tokens = 0;
    for (int start = 0, end; start < text.length(); start = end) {
      int most = Math.min(text.length(), start + COUNTED_AT_ONCE);
      end = most;
      while (end > start
          && end < text.length()
          && !(text.charAt(end) == ' ' && Character.isLetter(text.charAt(end - 1)))) {
        end--;
      }
      end = end == start ? most : end;
      CancellationCheck.spend(end - start);
      tokens += TOKENS.get().countTokensOrdinary(text.substring(start, end));
    }
    return tokens;
  }
}
