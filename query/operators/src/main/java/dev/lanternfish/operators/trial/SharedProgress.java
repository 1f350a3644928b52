package dev.lanternfish.operators.trial;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How far the searches among one list of partners have got, and which of those passed. */
final class SharedProgress {
  /** The aggregates of the whole list, once a search has them. */
  byte @Nullable [] totals;

  private long[] passes = new long[1];
  private int count;
  private long settled;

  long settled() {
    return settled;
  }

  void note(long number, boolean passed) {
    if (number == settled + 1) {
      settled = number;
      if (passed) {
        passes = Longs.ensureCapacity(passes, count + 1, count);
        passes[count++] = number;
      }
    }
  }

  /** How many of the partners up to this one passed. */
  int passesUpTo(long number) {
    int found = Arrays.binarySearch(passes, 0, count, number);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** The number of the partner that was the last of so many passes, or 0 for none. */
  long lastOf(int firstPasses) {
    return firstPasses == 0 ? 0 : passes[firstPasses - 1];
  }
}
