package dev.lanternfish.scheduler.task;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.expr.nearest.Candidates;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.expr.nearest.Codes;
import dev.lanternfish.expr.nearest.Probe;
import dev.lanternfish.expr.nearest.UnitVectors;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * A task's scan under a top-k by {@link Distance#VIA_INDEX}. It reads each split in rounds, of the
 * rows whose codes say that they may beat the best so far. Only rows that the scan has put out
 * count among the best, so deletes and filters are honoured, and every distance is computed as
 * usual.
 */
final class IndexedSearch {
  private final Storage storage;
  private final SortKey order;
  private final int count;
  private final boolean filtered;
  private final String root;
  private final Supplier<Optional<Prepared>> prepared;

  /** As {@link Candidates} takes them. */
  private final BestScores best;

  private record Prepared(Codebook codebook, Probe probe) {}

  private IndexedSearch(
      Storage storage,
      TopKPath path,
      boolean filtered,
      double offset,
      String root,
      Function<Codebook, Optional<Probe>> probe) {
    this.storage = storage;
    this.filtered = filtered;
    this.order = path.top.keys().getFirst();
    this.count = path.top.count();
    best = new BestScores(path, key -> order.descending() ? key - offset : offset - key);
    this.root = root;
    prepared =
        Suppliers.memoize(
            () ->
                storage
                    .indexFiles()
                    .codebook(root)
                    .flatMap(
                        codebook ->
                            probe.apply(codebook).map(made -> new Prepared(codebook, made))));
  }

  static Optional<IndexedSearch> of(TopKPath path, Transform transform, Storage storage) {
    if (!(path.key(transform) instanceof Expr.Call(String name, List<Expr> given, _)
        && name.equals(Distance.VIA_INDEX)
        && withoutOffset(given.get(0)) instanceof Expr.Call(String function, List<Expr> vectors, _)
        && Distance.named(function).orElse(null) instanceof Distance measure
        && (vectors.getFirst() instanceof Expr.Constant ? vectors.getFirst() : vectors.getLast())
            instanceof Expr.Constant sought
        && given.get(1) instanceof Expr.Constant(_, Double offset)
        && given.get(2) instanceof Expr.Constant(_, String root)
        && given.get(3) instanceof Expr.Constant(_, Double recall))) {
      return Optional.empty();
    }
    Block vector = Values.block(sought.type(), Collections.singletonList(sought.value()));
    return Optional.of(
        new IndexedSearch(
            storage,
            path,
            transform.filter() != null || path.filters(),
            offset,
            root,
            codebook ->
                new Probe.Factory(codebook, measure, recall)
                    .probes(new UnitVectors(sought.type(), vector, codebook.dimensions()), 1)
                    .next()));
  }

  private static Expr withoutOffset(Expr key) {
    return key instanceof Expr.Call call && call.function().equals("-")
        ? withoutOffset(call.arguments().getLast())
        : key;
  }

  void observe(Page output) {
    best.observe(output);
  }

  /** Gives what opens a split, as often as needed and always with the same rows. */
  Function<Scan, PageSource> opener(Split split) {
    Supplier<Optional<SplitRounds>> rounds =
        Suppliers.memoize(
            () ->
                prepared
                    .get()
                    .filter(
                        _ -> split.following().isEmpty() && split.rows() >= IndexFiles.FEWEST_ROWS)
                    .flatMap(
                        search ->
                            storage
                                .indexFiles()
                                .codes(root, search.codebook, split.file().uri())
                                .map(codes -> new Rounds(search.probe, codes, split))
                                .map(next -> new SplitRounds(storage, split, next::choose))));
    return scan ->
        rounds.get().orElse(null) instanceof SplitRounds chosen
            ? chosen.open(scan)
            : storage.open(scan, split);
  }

  /** The positions that one split reads in each round. */
  private final class Rounds {
    private final Codes codes;
    private final Candidates candidates;
    private final RoaringBitmap inSplit;
    private int size = count;
    private boolean ended;

    Rounds(Probe probe, Codes codes, Split split) {
      this.codes = codes;
      inSplit = storage.positionsIn(split);
      candidates = new Candidates(probe, codes, filtered || !split.deletes().isEmpty());
    }

    RoaringBitmap choose() {
      if (ended) {
        return new RoaringBitmap();
      }
      double toBeat = best.toBeat();
      int[] taken = new int[size];
      int found = candidates.take(taken, size, toBeat, inSplit::contains);
      if (found > 0) {
        size = Math.min(size * SplitRounds.GROWTH, inSplit.getCardinality());
        return RoaringBitmap.bitmapOfUnordered(Arrays.copyOf(taken, found));
      }
      ended = true;
      RoaringBitmap rest = RoaringBitmap.bitmapOf(codes.rowsWithoutCode());
      if (order.nullsFirst() || toBeat == Double.NEGATIVE_INFINITY) {
        rest.add(codes.nullRows());
      }
      return RoaringBitmap.and(rest, inSplit);
    }
  }
}
