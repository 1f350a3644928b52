package dev.lanternfish.tables.postings;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.roaringbitmap.RoaringBitmap;

/** Keeps the best few of the rows that are offered. Of equal ones it keeps the first. */
public final class Ranking {
  private record Scored(int row, double score) {}

  private final PriorityQueue<Scored> worstFirst =
      new PriorityQueue<>(Comparator.comparingDouble(Scored::score));
  private final int size;
  private double toBeat;

  /**
   * @param toBeat only greater scores count
   */
  public Ranking(int size, double toBeat) {
    this.size = size;
    this.toBeat = toBeat;
  }

  void offer(int row, double score) {
    if (score > toBeat) {
      worstFirst.add(new Scored(row, score));
      if (worstFirst.size() > size) {
        worstFirst.remove();
      }
      if (isFull()) {
        toBeat = worstFirst.element().score;
      }
    }
  }

  /** No row that was left out has a greater score. */
  public double toBeat() {
    return toBeat;
  }

  public boolean isFull() {
    return worstFirst.size() == size;
  }

  public RoaringBitmap rows() {
    return RoaringBitmap.bitmapOfUnordered(worstFirst.stream().mapToInt(Scored::row).toArray());
  }
}
