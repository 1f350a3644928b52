package dev.lanternfish.expr.search;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;

/**
 * What a score needs to know of a whole column: its texts that are not NULL, their words, and how
 * many of them have each of a query's {@linkplain TextQuery#scoredTerms scored terms}.
 */
public final class TextCounts {
  private static final int TOTALS = 2;

  private final long[] counts;

  public TextCounts(int terms) {
    counts = new long[TOTALS + terms];
  }

  /** From the form that {@link #toList} gives. */
  public static TextCounts of(List<?> array) {
    var read = new TextCounts(array.size() - TOTALS);
    Arrays.setAll(read.counts, i -> (Long) array.get(i));
    return read;
  }

  /** As a value of SQL's {@code bigint[]}. */
  public List<Long> toList() {
    return List.copyOf(Longs.asList(counts));
  }

  public void addTexts(long texts, long words) {
    counts[0] += texts;
    counts[1] += words;
  }

  public void addHaving(int term, long texts) {
    counts[TOTALS + term] += texts;
  }

  public void add(TextCounts other, long times) {
    Arrays.setAll(counts, i -> counts[i] + times * other.counts[i]);
  }

  /** At least so many texts have a score above zero. */
  public long leastScored() {
    return Arrays.stream(counts).skip(TOTALS).max().orElse(0);
  }

  public Bm25 formula() {
    return new Bm25(counts[0], counts[1], Arrays.copyOfRange(counts, TOTALS, counts.length));
  }
}
