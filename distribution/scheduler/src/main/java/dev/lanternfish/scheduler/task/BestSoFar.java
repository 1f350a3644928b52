package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.tables.parquet.LazyPage;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The best values of one column that a task's scan has put out, where a top-k, a min or a max comes
 * next. By the bounds of its pages, a later split may be known to have none as good. A top-k then
 * needs none of those rows, and an aggregation does not need that column.
 */
final class BestSoFar {
  private static final int MOST_VALUES = 10_000;

  /** Each column of an aggregation costs one more opening of every split. */
  private static final int MOST_COLUMNS = 4;

  private static final Set<Kind> KINDS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private final SortKey order;
  private final Expr.ColumnRef scanned;
  private final int count;
  private final boolean dropsRows;

  /** Has the worst first. Under an ascending order their bits are inverted. */
  private final LongHeapPriorityQueue best = new LongHeapPriorityQueue();

  /** The worst of the best, once there are enough. */
  private volatile OptionalLong toBeat = OptionalLong.empty();

  private BestSoFar(SortKey order, Expr.ColumnRef scanned, int count, boolean dropsRows) {
    this.order = order;
    this.scanned = scanned;
    this.count = count;
    this.dropsRows = dropsRows;
  }

  /**
   * @param consumer the node that takes the rows of the scan's transform
   */
  static List<BestSoFar> of(PlanNode consumer, Transform transform) {
    List<BestSoFar> found = new ArrayList<>();
    for (int output = 0; output < transform.projections().size(); output++) {
      if (!(transform.projections().get(output) instanceof Expr.ColumnRef column
          && KINDS.contains(column.type().kind()))) {
        continue;
      }
      if (consumer instanceof TopK top
          && !top.keys().isEmpty()
          && top.keys().getFirst().column() == output
          && top.count() > 0
          && top.count() <= MOST_VALUES) {
        found.add(new BestSoFar(top.keys().getFirst(), column, top.count(), true));
      } else if (consumer instanceof Aggregate all
          && all.keys().isEmpty()
          && transform.onlyPassesOn(output)) {
        Set<String> uses = functionsOf(output, all);
        if (uses.equals(Set.of("min")) || uses.equals(Set.of("max"))) {
          found.add(
              new BestSoFar(new SortKey(output, uses.contains("max"), false), column, 1, false));
        }
      }
    }
    return found.subList(0, Math.min(found.size(), MOST_COLUMNS));
  }

  private static Set<String> functionsOf(int column, Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(
            call ->
                call.arguments().contains(column)
                    || call.orderBy().stream().anyMatch(key -> key.column() == column))
        .map(call -> call.filter() == null ? call.function() : "filtered")
        .collect(Collectors.toSet());
  }

  void observe(Page output) {
    Vector column = Vector.of(scanned.type(), output.getBlock(order.column()));
    long[] values = column.longs();
    boolean[] nulls = column.nulls();
    long least = toBeat.orElse(Long.MIN_VALUE);
    // Values tend to ascend, so for the greatest this starts from the end.
    for (int i = 0; i < column.size(); i++) {
      int row = order.descending() ? column.size() - 1 - i : i;
      if (rank(values[row]) > least && (nulls == null || !nulls[row])) {
        least = add(rank(values[row]));
      }
    }
  }

  private synchronized long add(long rank) {
    best.enqueue(rank);
    if (best.size() > count) {
      best.dequeueLong();
    }
    if (best.size() == count) {
      toBeat = OptionalLong.of(best.firstLong());
    }
    return toBeat.orElse(Long.MIN_VALUE);
  }

  /** Is greater for a better value, and its own inverse. */
  private long rank(long value) {
    return order.descending() ? value : ~value;
  }

  /**
   * Opens one split by what is known now, so that it gives the same rows each time.
   *
   * @param open opens it as other columns have narrowed it
   * @param stored opens it as it is stored
   */
  Function<Scan, PageSource> narrow(
      Function<Scan, PageSource> open, Function<Scan, PageSource> stored) {
    OptionalLong worst = toBeat;
    if (worst.isEmpty()) {
      return open;
    }
    Expr asGood =
        Functions.call(
            order.descending() ? ">=" : "<=",
            List.of(scanned, new Expr.Constant(scanned.type(), rank(worst.getAsLong()))));
    Expr wanted =
        order.nullsFirst()
            ? logic(Expr.Form.OR, asGood, logic(Expr.Form.IS_NULL, scanned))
            : asGood;
    return scan -> {
      Scan narrowed =
          new Scan(
              scan.source(),
              scan.columns(),
              scan.filter() == null ? wanted : logic(Expr.Form.AND, scan.filter(), wanted));
      if (dropsRows) {
        return open.apply(narrowed);
      }
      try (PageSource better = stored.apply(narrowed)) {
        return better.next() == null ? new WithNulls(open.apply(scan), scanned) : open.apply(scan);
      }
    };
  }

  private static Expr logic(Expr.Form form, Expr... operands) {
    return new Expr.Special(form, List.of(operands), SqlType.BOOLEAN);
  }

  /** Gives NULLs in place of one column. */
  private record WithNulls(PageSource rows, Expr.ColumnRef column) implements PageSource {
    @Override
    public @Nullable SourcePage next() {
      SourcePage page = rows.next();
      return page == null
          ? null
          : new LazyPage(
              page,
              page.getChannelCount(),
              channel ->
                  channel == column.index()
                      ? Blocks.nulls(column.type(), page.getPositionCount())
                      : page.getBlock(channel));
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
