package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A random sample of a column's directions, of the commonest size, without deleted rows.
 *
 * @param files the keys of the data files that they came from
 */
record VectorSample(List<float[]> vectors, Set<String> files) {
  private static final int PILOT_ROWS = 500;
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 12;

  /**
   * Longer vectors are not indexed, since their smallest sample would take a quarter of the heap.
   */
  private static final long LONGEST =
      Runtime.getRuntime().maxMemory() / 4 / (2L * Codebook.FEWEST_VECTORS * Float.BYTES);

  /** As many as a codebook is learned from. A smaller sample first shows how many are not NULL. */
  static VectorSample of(Storage storage, Scan column, long rows, Consumer<List<Runnable>> runAll) {
    List<Split> splits = storage.splits(column);
    double rate = Math.min(1, (double) PILOT_ROWS / rows);
    VectorSample pilot = draw(storage, column, splits, rate, length -> length <= LONGEST, runAll);
    while (rate < 1 && pilot.vectors.size() < PILOT_ROWS / 4) {
      rate = Math.min(1, rate * 8);
      pilot = draw(storage, column, splits, rate, length -> length <= LONGEST, runAll);
    }
    if (rate == 1) {
      return pilot;
    }
    double vectors = pilot.vectors.size() / rate;
    int size = pilot.vectors.getFirst().length;
    long fitting = MOST_BYTES / Float.BYTES / size;
    long wanted =
        Math.max(2 * Codebook.FEWEST_VECTORS, Math.min(fitting, Codebook.sampleSize(vectors)));
    return draw(
        storage, column, splits, Math.min(1, wanted / vectors), length -> length == size, runAll);
  }

  private static VectorSample draw(
      Storage storage,
      Scan column,
      List<Split> splits,
      double rate,
      IntPredicate lengths,
      Consumer<List<Runnable>> runAll) {
    Map<Split, List<float[]>> drawn = new ConcurrentHashMap<>();
    runAll.accept(
        IntStream.range(0, splits.size())
            .<Runnable>mapToObj(
                i ->
                    () ->
                        drawn.put(
                            splits.get(i),
                            read(
                                storage,
                                column,
                                splits.get(i),
                                rate,
                                lengths,
                                new SplittableRandom(i).split())))
            .toList());
    return new VectorSample(
        splits.stream()
            .flatMap(split -> requireNonNull(drawn.get(split)).stream())
            .collect(
                Collectors.groupingBy(
                    vector -> vector.length, Collectors.toCollection(ArrayList::new)))
            .values()
            .stream()
            .max(Comparator.comparingInt(List::size))
            .orElseGet(ArrayList::new),
        Maps.filterValues(drawn, vectors -> !vectors.isEmpty()).keySet().stream()
            .map(split -> FileNames.key(split.file().uri()))
            .collect(Collectors.toSet()));
  }

  private static List<float[]> read(
      Storage storage,
      Scan column,
      Split split,
      double rate,
      IntPredicate lengths,
      SplittableRandom random) {
    RoaringBitmap positions =
        RoaringBitmap.bitmapOf(
            storage.positionsIn(split).stream().filter(_ -> random.nextDouble() < rate).toArray());
    List<float[]> vectors = new ArrayList<>();
    try (PageSource pages = storage.openAt(column, split, positions)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        Codebook.directions(column.types().getFirst(), page.getBlock(0)).stream()
            .filter(vector -> lengths.test(vector.length))
            .forEach(vectors::add);
      }
    }
    return vectors;
  }
}
