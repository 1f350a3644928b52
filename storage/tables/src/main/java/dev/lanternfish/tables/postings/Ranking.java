package dev.lanternfish.tables.postings;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the best few of the rows that are offered. */
public final class Ranking {
  public record Scored(int row, double score) {}

  private static final Comparator<Scored> BY_SCORE = Comparator.comparingDouble(Scored::score);

  private final PriorityQueue<Scored> worstFirst = new PriorityQueue<>(BY_SCORE);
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

  private boolean isFull() {
    return worstFirst.size() == size;
  }

  public List<Scored> bestFirst() {
    return worstFirst.stream().sorted(BY_SCORE.reversed()).toList();
  }
}
