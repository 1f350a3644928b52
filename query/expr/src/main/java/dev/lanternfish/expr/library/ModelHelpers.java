package dev.lanternfish.expr.library;

import com.google.common.base.Suppliers;
import com.knuddels.jtokkit.Encodings;
import com.knuddels.jtokkit.api.Encoding;
import com.knuddels.jtokkit.api.EncodingType;
import dev.lanternfish.core.Effort;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    for (String type : List.of("float4[]", "float8[]")) {
      library.addKernel(
          "cosine_similarity(" + type + ", " + type + ") float8",
          batch -> {
            Block left = batch.argument(0).toBlock();
            Block right = batch.argument(1).toBlock();
            return Kernel.byRow(
                    row -> cosine(elements(left, row.position()), elements(right, row.position())))
                .apply(batch);
          });
    }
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
      Effort.spend(end - start);
      tokens += TOKENS.get().countTokensOrdinary(text.substring(start, end));
    }
    return tokens;
  }

  private static Vector elements(Block arrays, int position) {
    return Vector.of(
        SqlType.DOUBLE,
        ((ArrayBlock) arrays.getUnderlyingValueBlock())
            .getArray(arrays.getUnderlyingValuePosition(position)));
  }

  /** NULL if an element is NULL, or if a vector has no direction. */
  private static @Nullable Double cosine(Vector left, Vector right) {
    if (left.size() != right.size()) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION,
          "vectors have different dimensions: " + left.size() + " and " + right.size());
    }
    if (left.nulls() != null || right.nulls() != null) {
      return null;
    }
    long[] leftBits = left.longs();
    long[] rightBits = right.longs();
    double product = 0;
    double leftSquare = 0;
    double rightSquare = 0;
    for (int i = 0; i < left.size(); i++) {
      double a = Double.longBitsToDouble(leftBits[i]);
      double b = Double.longBitsToDouble(rightBits[i]);
      product += a * b;
      leftSquare += a * a;
      rightSquare += b * b;
    }
    return leftSquare == 0 || rightSquare == 0
        ? null
        : Math.clamp(product / Math.sqrt(leftSquare * rightSquare), -1, 1);
  }
}
