package dev.lanternfish.scheduler.task;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.iceberg.ChainedPageSource;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads a split in rounds of the rows that an index proposes. A round is chosen once the last is
 * read, and is remembered, so that the split gives the same rows whenever it is opened again.
 */
final class SplitRounds {
  /** Each round may take so many times the rows of the last. */
  static final int GROWTH = 4;

  private final Storage storage;
  private final Split split;
  private final Supplier<RoaringBitmap> choose;
  private final List<RoaringBitmap> chosen = new ArrayList<>();

  /**
   * @param choose gives the next round's positions in the file, and none at the end
   */
  SplitRounds(Storage storage, Split split, Supplier<RoaringBitmap> choose) {
    this.storage = storage;
    this.split = split;
    this.choose = choose;
  }

  PageSource open(Scan scan) {
    return new ChainedPageSource(
        IntStream.iterate(0, round -> round + 1)
            .mapToObj(this::get)
            .takeWhile(rows -> !rows.isEmpty())
            .map(rows -> storage.openAt(scan, split, rows))
            .iterator());
  }

  private RoaringBitmap get(int round) {
    if (round == chosen.size()) {
      chosen.add(choose.get());
    }
    return chosen.get(round);
  }
}
