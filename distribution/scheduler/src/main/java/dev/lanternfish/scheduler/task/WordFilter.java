package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.parquet.LazyPage;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The conjuncts of a scan's filter that text indexes answer. The scan's pages get one more column,
 * which is true where an index has chosen the rows, and otherwise NULL. Only then is a text read
 * and searched.
 */
final class WordFilter {
  /** Gives a split's rows that meet a condition, unless its file's index cannot tell. */
  private interface Lookup extends Function<Split, Optional<RoaringBitmap>> {}

  private final Storage storage;
  private final Scan scan;
  private final List<Lookup> lookups = new ArrayList<>();

  /** The scan's transform, which now looks at that column first. */
  final Transform transform;

  WordFilter(Storage storage, Scan scan, Transform given) {
    this.storage = storage;
    this.scan = scan;
    transform =
        given.filter() instanceof Expr filter
            ? new Transform(given.input(), trustingIndexes(filter), given.projections())
            : given;
  }

  boolean usesIndex() {
    return !lookups.isEmpty();
  }

  private Expr trustingIndexes(Expr filter) {
    if (filter instanceof Expr.Special all && all.form() == Expr.Form.AND) {
      return filter.mapArguments(this::trustingIndexes);
    }
    if (!(lookup(filter).orElse(null) instanceof Lookup found)) {
      return filter;
    }
    lookups.add(found);
    var chosen = new Expr.ColumnRef(scan.columns().size(), SqlType.BOOLEAN);
    return new Expr.Special(Expr.Form.COALESCE, List.of(chosen, filter), SqlType.BOOLEAN);
  }

  private Optional<Lookup> lookup(Expr condition) {
    if (condition instanceof Expr.Special any && any.form() == Expr.Form.OR) {
      List<Lookup> each = any.arguments().stream().flatMap(one -> lookup(one).stream()).toList();
      return each.size() < any.arguments().size()
          ? Optional.empty()
          : Optional.of(split -> combine(each, split, (a, b) -> RoaringBitmap.or(a, b)));
    }
    return TextIndex.usedBy(condition, SearchFunctions.SEARCH, scan)
        .filter(use -> TextQuery.isValid(use.query(), use.index().language()))
        .map(use -> matching(use.index(), TextQuery.parse(use.query(), use.index().language())));
  }

  private Lookup matching(TextIndex index, TextQuery query) {
    return split ->
        storage
            .postings()
            .ask(
                index.root(),
                split.file().uri(),
                search -> {
                  // Most files lack a rare word, and then their footers are not needed.
                  RoaringBitmap rows =
                      search.mayMatch(query) ? storage.positionsIn(split) : new RoaringBitmap();
                  return rows.isEmpty()
                      ? rows
                      : search.matches(query, rows.first(), rows.last() + 1);
                });
  }

  private static Optional<RoaringBitmap> combine(
      List<Lookup> all, Split split, BinaryOperator<RoaringBitmap> operator) {
    Optional<RoaringBitmap> rows = all.getFirst().apply(split);
    for (Lookup next : all.subList(1, all.size())) {
      rows = rows.flatMap(sofar -> next.apply(split).map(more -> operator.apply(sofar, more)));
    }
    return rows;
  }

  /** The positions of a split's rows that meet all those conjuncts, if the indexes can tell. */
  Optional<RoaringBitmap> rows(Split split) {
    return usesIndex()
        ? combine(lookups, split, (a, b) -> RoaringBitmap.and(a, b))
        : Optional.empty();
  }

  /**
   * Adds the column.
   *
   * @param chosen whether the source gives only rows of {@link #rows}
   */
  PageSource mark(PageSource source, boolean chosen) {
    return usesIndex() ? new Marked(source, chosen ? true : null) : source;
  }

  private record Marked(PageSource rows, @Nullable Boolean chosen) implements PageSource {
    @Override
    public @Nullable SourcePage next() {
      SourcePage page = rows.next();
      return page == null
          ? null
          : new LazyPage(
              page,
              page.getChannelCount() + 1,
              channel ->
                  channel < page.getChannelCount()
                      ? page.getBlock(channel)
                      : new ConstantVector(SqlType.BOOLEAN, chosen, page.getPositionCount())
                          .toBlock());
    }

    @Override
    public void reportMemory(LongConsumer listener) {
      rows.reportMemory(listener);
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
