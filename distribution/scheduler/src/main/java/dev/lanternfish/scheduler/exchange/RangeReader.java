package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a sorted split that lie in a range of keys. */
public final class RangeReader implements PageSource {
  private final PageSource sorted;
  private final SortKeys keys;
  private final PieceSpec.Range range;
  private final int split;

  /**
   * @param split its position among those of the piece's input
   */
  public RangeReader(PageSource sorted, SortKeys keys, PieceSpec.Range range, int split) {
    this.sorted = sorted;
    this.keys = keys;
    this.range = range;
    this.split = split;
  }

  @Override
  public @Nullable SourcePage next() {
    for (SourcePage read = sorted.next(); read != null; read = sorted.next()) {
      Page page = read.getPage();
      int from = range.from() == null ? 0 : rowsBefore(range.from(), page);
      int to = range.to() == null ? page.getPositionCount() : rowsBefore(range.to(), page);
      if (from < to) {
        return SourcePage.create(page.getRegion(from, to - from));
      }
    }
    return null;
  }

  private int rowsBefore(PieceSpec.Cut cut, Page page) {
    List<@Nullable Object> key = keys.decode(cut.key());
    int low = 0;
    for (int high = page.getPositionCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = keys.compare(keys.of(page, middle), key);
      if (order < 0 || (order == 0 && split < cut.splitsWithTiesBefore())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void close() {
    sorted.close();
  }
}
