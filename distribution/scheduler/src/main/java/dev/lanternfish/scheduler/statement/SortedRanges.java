package dev.lanternfish.scheduler.statement;

import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.exchange.SortKeys;
import dev.lanternfish.scheduler.exchange.SortSampler;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the sorted runs that a stage's pieces have left into ranges of about equal size, each of
 * which a piece can sort alone. Rows are ordered by key, then run, then position, so that even
 * equal keys are shared out.
 */
final class SortedRanges {
  private static final int USUAL_RANGES = 8;
  private static final int MOST_RANGES = 1024;
  private static final long LEAST_ROWS = 50_000;
  private static final long MOST_ROWS = 2_000_000;

  /**
   * A sampled row.
   *
   * @param rows from it to the run's next one
   */
  private record Mark(List<@Nullable Object> key, int run, long row, long rows) {}

  private final SortKeys keys;
  private final List<Piece> runs;
  private final Comparator<Mark> order;
  private final List<List<Mark>> marks = new ArrayList<>();

  /** The first row of each range but the first. */
  private final List<Mark> cuts = new ArrayList<>();

  SortedRanges(RemoteSource source, List<Piece> runs) {
    this.runs = runs;
    keys = new SortKeys(source.types(), source.mergeKeys());
    order =
        Comparator.comparing(Mark::key, keys)
            .thenComparingInt(Mark::run)
            .thenComparingLong(Mark::row);
    runs.forEach(run -> marks.add(marksOf(run, marks.size())));

    long all = runs.stream().mapToLong(Piece::stagedRows).sum();
    long wanted =
        Math.max(all / MOST_RANGES, Math.clamp(all / USUAL_RANGES, LEAST_ROWS, MOST_ROWS));
    long rows = 0;
    for (Mark mark : marks.stream().flatMap(List::stream).sorted(order).toList()) {
      if (rows >= wanted) {
        cuts.add(mark);
        rows = 0;
      }
      rows += mark.rows;
    }
  }

  /** Whether a fragment merges the output of sorts, and then goes row by row. */
  static boolean fit(DistributedPlan plan, Fragment fragment) {
    return fragment
        .root()
        .descendants()
        .allMatch(
            node ->
                switch (node) {
                  case Project _, Filter _, TableWrite _ -> true;
                  case RemoteSource source ->
                      source.fragments().stream()
                          .allMatch(
                              id ->
                                  plan.fragments().get(id).root() instanceof Sort sort
                                      && sort.keys().equals(source.mergeKeys()));
                  default -> false;
                });
  }

  private List<Mark> marksOf(Piece piece, int run) {
    List<SortSampler.Sample> samples = SortSampler.read(keys, piece.pages());
    return IntStream.range(0, samples.size())
        .mapToObj(
            i -> {
              SortSampler.Sample sample = samples.get(i);
              long end = i + 1 < samples.size() ? samples.get(i + 1).row() : piece.stagedRows();
              return new Mark(sample.key(), run, sample.row(), end - sample.row());
            })
        .toList();
  }

  int count() {
    return cuts.size() + 1;
  }

  /** Each run is read between the marks that enclose the range. */
  PieceSpec.Input input(int range) {
    Mark from = range == 0 ? null : cuts.get(range - 1);
    Mark to = range == cuts.size() ? null : cuts.get(range);
    List<Split> splits = new ArrayList<>();
    int beforeFrom = 0;
    int beforeTo = 0;
    for (int run = 0; run < runs.size(); run++) {
      long start = 0;
      long end = runs.get(run).stagedRows();
      for (Mark mark : marks.get(run)) {
        start = from != null && order.compare(mark, from) <= 0 ? mark.row : start;
        end = to != null && order.compare(mark, to) >= 0 ? Math.min(end, mark.row) : end;
      }
      addRows(runs.get(run).files(), start, end, splits);
      // A cut's own run is read from or up to exactly that row, so its ties are inside.
      beforeFrom = from != null && run < from.run ? splits.size() : beforeFrom;
      beforeTo = to != null && run <= to.run ? splits.size() : beforeTo;
    }
    return new PieceSpec.Input(
        splits, 0, 0, new PieceSpec.Range(cut(from, beforeFrom), cut(to, beforeTo)));
  }

  private PieceSpec.@Nullable Cut cut(@Nullable Mark mark, int splitsWithTiesBefore) {
    return mark == null ? null : new PieceSpec.Cut(keys.encode(mark.key), splitsWithTiesBefore);
  }

  private static void addRows(List<Split> files, long start, long end, List<Split> splits) {
    long offset = 0;
    for (Split file : files) {
      long first = Math.max(0, start - offset);
      long rows = Math.min(file.rows(), end - offset) - first;
      if (rows > 0) {
        splits.add(new Split(file.file(), first, rows, rows, List.of()));
      }
      offset += file.rows();
    }
  }
}
