package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.call.RowCount;
import java.util.concurrent.atomic.LongAdder;

/** How far a task's scan has got. */
final class ScanCounts {
  final LongAdder read = new LongAdder();

  /** With the rows that a reader skipped by a file's statistics. */
  final RowCount covered = new RowCount();

  private final boolean wholeSplits;

  /**
   * @param wholeSplits false if other tasks may read the rest of a split, as with hash buckets
   */
  ScanCounts(boolean wholeSplits) {
    this.wholeSplits = wholeSplits;
  }

  Meter newMeter() {
    return new Meter();
  }

  /** For one driver. */
  final class Meter {
    private final RowCount.Meter meter = covered.newMeter();
    private long readOfSplit;

    void pageRead(int rows, boolean anyPassed) {
      read.add(rows);
      readOfSplit += rows;
      meter.add(rows, anyPassed);
    }

    void splitEnded(long rows) {
      if (wholeSplits) {
        meter.add(Math.max(0, rows - readOfSplit), false);
      }
      readOfSplit = 0;
    }
  }
}
