package dev.lanternfish.bench.storage;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/** The seconds that each of some like operations took. Thread-safe. */
public final class Timings {
  public interface Work {
    void run() throws Exception;
  }

  final String name;
  private final Queue<Double> seconds = new LinkedBlockingQueue<>();

  public Timings(String name) {
    this.name = name;
  }

  /** Does the work so many times, and prints how long that took. */
  @CanIgnoreReturnValue
  static Timings of(String name, int rounds, Work work) throws Exception {
    var timings = new Timings(name);
    for (int round = 0; round < rounds; round++) {
      timings.time(work);
    }
    timings.print();
    return timings;
  }

  void time(Work work) throws Exception {
    long start = System.nanoTime();
    work.run();
    add((System.nanoTime() - start) / 1e9);
  }

  public void add(double taken) {
    seconds.add(taken);
  }

  public int count() {
    return seconds.size();
  }

  public double percentile(int index) {
    return Quantiles.percentiles().index(index).compute(seconds);
  }

  public void print() {
    if (!seconds.isEmpty()) {
      System.out.printf(
          "  %-30s p50 %7.3f s, p99 %7.3f s, worst %7.3f s of %d%n",
          name, percentile(50), percentile(99), percentile(100), count());
    }
  }
}
