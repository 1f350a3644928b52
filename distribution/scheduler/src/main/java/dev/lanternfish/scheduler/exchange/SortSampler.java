package dev.lanternfish.scheduler.exchange;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.plan.Sort;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes the key of every few thousandth row of a piece's sorted output, so that the next stage can
 * be cut into ranges of keys.
 */
public final class SortSampler implements Inlet {
  private static final long LEAST_GAP_ROWS = 8192;

  /** Long keys are noted less often. */
  private static final long GAP_ROWS_PER_BYTE = 128;

  /**
   * @param row counted over all of the piece's files
   */
  public record Sample(List<@Nullable Object> key, long row) {}

  private final SortKeys keys;
  private final List<List<@Nullable Object>> samples = new ArrayList<>();
  private long rows;
  private long next;

  public SortSampler(Sort sort) {
    keys = new SortKeys(sort.types(), sort.keys());
  }

  @Override
  public synchronized void add(Page page) {
    long end = rows + page.getPositionCount();
    while (next < end) {
      List<@Nullable Object> sample = new ArrayList<>(keys.of(page, (int) (next - rows)));
      int bytes = keys.encode(sample).length;
      sample.add(next);
      samples.add(sample);
      next += Math.max(LEAST_GAP_ROWS, GAP_ROWS_PER_BYTE * bytes);
    }
    rows = end;
  }

  /** The samples, as {@link #read} takes them. */
  public synchronized List<byte[]> pages() {
    return samples.isEmpty()
        ? List.of()
        : List.of(PageCodec.encode(Values.page(sampleTypes(keys), samples)).getBytes());
  }

  public static List<Sample> read(SortKeys keys, List<byte[]> pages) {
    return pages.stream()
        .map(bytes -> PageCodec.decode(Slices.wrappedBuffer(bytes)))
        .flatMap(page -> Values.rows(sampleTypes(keys), page).stream())
        .map(
            row -> new Sample(row.subList(0, row.size() - 1), (Long) requireNonNull(row.getLast())))
        .toList();
  }

  private static List<SqlType> sampleTypes(SortKeys keys) {
    return Stream.concat(keys.types().stream(), Stream.of(SqlType.BIGINT)).toList();
  }

  @Override
  public CompletableFuture<?> room() {
    return NOT_BLOCKED;
  }

  @Override
  public void finishWriter() {}

  @Override
  public boolean isAbandoned() {
    return false;
  }
}
