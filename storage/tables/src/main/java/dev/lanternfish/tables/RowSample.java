package dev.lanternfish.tables;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a bounded part of a scan's rows, from all across it. A small scan is read in full. */
public final class RowSample {
  private static final int MAX_SPLITS = 64;
  private static final long MAX_ROWS = 500_000;
  private static final long MAX_BYTES = 256 << 20;

  /**
   * Values drift within a file, so the sample's pages are taken at intervals. Passing over a row is
   * cheap but not free, and beyond this many only the start of each split is covered.
   */
  private static final long MAX_PASSED_ROWS = 10_000_000;

  private final Consumer<SourcePage> sample;
  private final double passedShare;
  private final double takenShare;
  private final long bytesPerSplit;
  private long passedRows;
  private long takenRows;

  private RowSample(List<Split> splits, Consumer<SourcePage> sample) {
    double rows = Math.max(1, rowsOf(splits));
    this.sample = sample;
    passedShare = MAX_PASSED_ROWS / rows;
    takenShare = MAX_ROWS / Math.min(rows, MAX_PASSED_ROWS);
    bytesPerSplit = MAX_BYTES / Math.max(1, splits.size());
  }

  /** Hands over the rows, unfiltered, and returns how many of the scan's rows each stands for. */
  public static double read(Scanner scanner, Scan scan, Consumer<SourcePage> rows) {
    List<Split> all = scanner.splits(scan);
    int count = Math.min(all.size(), MAX_SPLITS);
    List<Split> chosen =
        IntStream.range(0, count)
            .mapToObj(i -> all.get((int) ((i + 0.5) * all.size() / count)))
            .toList();
    RowSample sample = new RowSample(chosen, rows);
    double covered = 0;
    for (Split split : chosen) {
      try (PageSource source = scanner.open(scan, split)) {
        covered += sample.cover(source, split.rows());
      }
    }
    return sample.takenRows == 0 || covered == 0
        ? 1
        : rowsOf(all) / covered * sample.passedRows / sample.takenRows;
  }

  /** Returns how many of the split's rows were passed, or ruled out by the scan's filter. */
  private long cover(PageSource source, long splitRows) {
    long start = passedRows;
    long bytes = 0;
    while (passedRows - start <= splitRows * passedShare && bytes <= bytesPerSplit) {
      SourcePage page = source.next();
      if (page == null) {
        return splitRows;
      }
      // A filter shrinks the page.
      int rows = page.getPositionCount();
      if (takenRows <= passedRows * takenShare) {
        sample.accept(page);
        takenRows += rows;
        bytes += page.getSizeInBytes();
      }
      passedRows += rows;
    }
    return Math.min(passedRows - start, splitRows);
  }

  private static long rowsOf(List<Split> splits) {
    return splits.stream().mapToLong(Split::rows).sum();
  }
}
