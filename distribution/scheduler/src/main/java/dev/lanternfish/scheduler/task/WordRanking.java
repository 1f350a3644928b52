package dev.lanternfish.scheduler.task;

import com.google.common.math.IntMath;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.Bm25;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.postings.Ranking;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the rows that a scan reads under a top-k by {@code search_score}: in each round, a
 * split's best that may still beat the task's best so far. Only rows that the scan has put out
 * count among those, so deletes and filters are honoured.
 */
final class WordRanking {
  final BestScores best;

  private final Storage storage;
  private final String root;
  private final TextQuery query;
  private final Bm25 formula;
  private final int count;
  private final boolean breaksTies;

  /** Whether so many rows are known to have a word that those without any cannot be wanted. */
  private final boolean needsAWord;

  private WordRanking(
      Storage storage, TopKPath path, TextIndex.Use use, TextCounts counts, boolean filtered) {
    this.storage = storage;
    best = new BestScores(path, score -> score);
    root = use.index().root();
    query = TextQuery.parse(use.query(), use.index().language());
    formula = counts.formula();
    count = path.top.count();
    breaksTies = path.top.keys().size() > 1;
    needsAWord = !filtered && counts.leastScored() >= count;
  }

  /**
   * @param filtered whether anything but the transform and the path can drop the scan's rows
   */
  static Optional<WordRanking> of(
      Storage storage, Scan scan, Transform transform, TopKPath path, boolean filtered) {
    if (!path.top.keys().getFirst().descending()
        || !(path.key(transform) instanceof Expr.Call call
            && call.function().equals(SearchFunctions.BM25))) {
      return Optional.empty();
    }
    Expr key = path.keyOverScan(transform);
    return TextIndex.usedBy(key, SearchFunctions.BM25, scan)
        .flatMap(
            use ->
                key.arguments().getLast() instanceof Expr.Constant(_, List<?> counts)
                    ? Optional.of(
                        new WordRanking(
                            storage,
                            path,
                            use,
                            TextCounts.of(counts),
                            filtered || transform.filter() != null || path.filters()))
                    : Optional.empty());
  }

  /** Gives the rounds of a split, as {@link SplitRounds} takes them, from among these rows. */
  Supplier<RoaringBitmap> rounds(Split split, RoaringBitmap rows) {
    return new Rounds(split, rows.clone());
  }

  /** Only a row with a greater score can still be wanted. */
  private double toBeat() {
    double worst = breaksTies ? Math.nextDown(best.toBeat()) : best.toBeat();
    return needsAWord ? Math.max(0, worst) : worst;
  }

  /**
   * A row may cost a whole page of its file. So the first rounds are small, and by the later ones
   * the other splits have raised the score to beat.
   */
  private final class Rounds implements Supplier<RoaringBitmap> {
    private final Split split;
    private final RoaringBitmap unranked;
    private final Queue<Ranking.Scored> ranked = new ArrayDeque<>();
    private int rankingSize = count;
    private int roundSize = 1;

    /** No row that is not yet ranked has a greater score. */
    private double bound = Double.POSITIVE_INFINITY;

    Rounds(Split split, RoaringBitmap unranked) {
      this.split = split;
      this.unranked = unranked;
    }

    @Override
    public RoaringBitmap get() {
      while (ranked.isEmpty() && !unranked.isEmpty() && bound > toBeat()) {
        if (bound == 0) {
          return take(unranked.limit(nextRankingSize()));
        }
        if (!rankMore()) {
          // Without an index, any row may be among the best.
          return take(unranked.clone());
        }
      }
      var round = new RoaringBitmap();
      for (int i = 0;
          i < roundSize && !ranked.isEmpty() && ranked.element().score() > toBeat();
          i++) {
        round.add(ranked.remove().row());
      }
      roundSize = IntMath.saturatedMultiply(roundSize, 2);
      return round;
    }

    private RoaringBitmap take(RoaringBitmap rows) {
      unranked.andNot(rows);
      return rows;
    }

    private int nextRankingSize() {
      int size = rankingSize;
      rankingSize = IntMath.saturatedMultiply(size, SplitRounds.GROWTH);
      return size;
    }

    private boolean rankMore() {
      var ranking = new Ranking(nextRankingSize(), Math.max(0, toBeat()));
      if (storage
          .postings()
          .ask(root, split.file().uri(), search -> search.rank(query, formula, unranked, ranking))
          .isEmpty()) {
        return false;
      }
      ranked.addAll(ranking.bestFirst());
      ranked.forEach(scored -> unranked.remove(scored.row()));
      bound = ranking.toBeat();
      return true;
    }
  }
}
