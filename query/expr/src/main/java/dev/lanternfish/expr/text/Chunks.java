package dev.lanternfish.expr.text;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.model.TextBreak;
import dev.lanternfish.expr.value.Errors;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a text for {@code ai_chunks}. A chunk takes all that fits, but leaves a paragraph, a
 * sentence or a word to the next rather than cut one that would fit a chunk whole.
 */
public final class Chunks extends AbstractIterator<String> {
  /** An overlap is looked for within so many characters for each of its tokens. */
  private static final int LONG_TOKEN = 16;

  private final String text;
  private final int tokens;
  private final int overlap;

  /** Of the last chunk. */
  private int start;

  private int end;

  public Chunks(String text, int tokens, int overlap) {
    if (overlap < 0 || overlap >= tokens) {
      throw Errors.invalidParameter(
          "ai_chunks needs tokens above 0, and an overlap from 0 to below that");
    }
    this.text = text;
    this.tokens = tokens;
    this.overlap = overlap;
  }

  @Override
  protected @Nullable String computeNext() {
    if (end == text.length()) {
      return endOfData();
    }
    start = startOfOverlap();
    int cut = cut();
    if (cut == end && start < end) {
      start = end;
      cut = cut();
    }
    // One character may be more than all the tokens.
    end = cut > end ? cut : text.offsetByCodePoints(end, 1);
    return text.substring(start, end);
  }

  /** The last chunk's end if nothing more fits. */
  private int cut() {
    int limit = TokenCounts.reach(text, start, tokens);
    while (limit > end) {
      int cut = breakUpTo(limit);
      int excess = count(start, cut) - tokens;
      if (excess <= 0) {
        return cut;
      }
      limit = cut - excess;
    }
    return end;
  }

  private int breakUpTo(int limit) {
    for (TextBreak kind : TextBreak.values()) {
      OptionalInt last = kind.find(text, limit, end + 1);
      if (last.isPresent() && (last.getAsInt() == limit || fitsWhole(kind, last.getAsInt()))) {
        return last.getAsInt();
      }
    }
    return end;
  }

  /** Whether the paragraph, sentence or word that starts here fits a chunk. */
  private boolean fitsWhole(TextBreak kind, int from) {
    int limit = TokenCounts.reach(text, from, tokens);
    return kind == TextBreak.CHARACTER
        || (limit > from && kind.find(text, from + 1, limit).isPresent());
  }

  /** The last chunk's last words that fit the overlap, or its last characters if it is one word. */
  private int startOfOverlap() {
    if (overlap == 0 || end - start < 2) {
      return end;
    }
    TextBreak kind =
        TextBreak.WORD.find(text, start + 1, end - 1).isPresent()
            ? TextBreak.WORD
            : TextBreak.CHARACTER;
    int fitting = end;
    int low = (int) Math.max(start + 1, end - (long) LONG_TOKEN * overlap);
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      int from = kind.find(text, middle, end).orElse(end);
      if (count(from, end) <= overlap) {
        fitting = from;
        high = middle;
      } else {
        low = from + 1;
      }
    }
    return fitting;
  }

  private int count(int from, int to) {
    return TokenCounts.of(text.substring(from, to));
  }
}
