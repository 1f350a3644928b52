package dev.lanternfish.scheduler.task;

import com.google.common.base.Suppliers;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.iceberg.ChainedPageSource;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import java.util.Collections;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A task's scan through text indexes, which filter its rows, or rank them, or both. */
record WordSearch(Storage storage, WordFilter filter, @Nullable WordRanking ranking) {
  /**
   * @param path to the top-k that takes the rows, if the scan may leave out those that it drops
   * @param filtered whether a join's filter drops rows too
   */
  static Optional<WordSearch> of(
      Storage storage, Scan scan, Transform transform, Optional<TopKPath> path, boolean filtered) {
    var search =
        new WordSearch(
            storage,
            new WordFilter(storage, scan, transform),
            path.flatMap(top -> WordRanking.of(storage, scan, transform, top, filtered))
                .orElse(null));
    return Optional.of(search).filter(_ -> search.filter.usesIndex() || search.ranking != null);
  }

  void observe(Page output) {
    if (ranking != null) {
      ranking.best.observe(output);
    }
  }

  /**
   * Gives what opens a split, as often as needed and always with the same rows.
   *
   * @param plain opens it where the indexes do not help
   */
  Function<Scan, PageSource> opener(Split split, Function<Scan, PageSource> plain) {
    if (!split.following().isEmpty() || split.rows() < IndexFiles.FEWEST_ROWS) {
      return scan -> filter.mark(plain.apply(scan), false);
    }
    Supplier<Optional<RoaringBitmap>> matching = Suppliers.memoize(() -> filter.rows(split));
    Supplier<Function<Scan, PageSource>> open =
        Suppliers.memoize(() -> choose(split, matching.get().orElse(null), plain));
    return scan -> filter.mark(open.get().apply(scan), matching.get().isPresent());
  }

  private Function<Scan, PageSource> choose(
      Split split, @Nullable RoaringBitmap matching, Function<Scan, PageSource> plain) {
    if (matching != null && matching.isEmpty()) {
      return _ -> new ChainedPageSource(Collections.emptyIterator());
    }
    if (ranking != null) {
      RoaringBitmap rows = matching == null ? storage.positionsIn(split) : matching;
      return new SplitRounds(storage, split, ranking.rounds(split, rows))::open;
    }
    return matching == null ? plain : scan -> storage.openAt(scan, split, matching);
  }
}
