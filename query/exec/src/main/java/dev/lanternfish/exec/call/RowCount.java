package dev.lanternfish.exec.call;

import java.util.concurrent.atomic.LongAdder;

/**
 * The rows that one step of a task has looked at, from which its yield on further rows is
 * estimated. Any thread may read it.
 */
public final class RowCount {
  /**
   * @param gap the longest run of the rows that yielded nothing, summed over drivers
   */
  public record Seen(long rows, long gap) {
    public static final Seen NONE = new Seen(0, 0);

    public Seen plus(Seen other) {
      return new Seen(rows + other.rows, gap + other.gap);
    }
  }

  private final LongAdder rows = new LongAdder();
  private final LongAdder gaps = new LongAdder();

  public Seen seen() {
    return new Seen(rows.sum(), gaps.sum());
  }

  public Meter newMeter() {
    return new Meter();
  }

  /** For one driver. */
  public final class Meter {
    private long gap;
    private long longestGap;

    private Meter() {}

    public void add(long count, boolean anyYielded) {
      gap = anyYielded ? 0 : gap + count;
      if (gap > longestGap) {
        gaps.add(gap - longestGap);
        longestGap = gap;
      }
      rows.add(count);
    }
  }
}
