package dev.lanternfish.engine.prepare;

import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.planner.RowSampler;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.PriorityQueue;

/** A uniform sample of texts: those of the lowest draws, up to a share of the rows and a size. */
public final class Reservoir {
  private static final int TEXT_OVERHEAD_BYTES = 100;

  private record Row(double draw, Slice text) {}

  private final PriorityQueue<Row> kept = new PriorityQueue<>(comparingDouble(row -> -row.draw));
  private final RowSampler.Draw wanted;
  private final long memoryBytes;
  private double share;
  private long textBytes;

  public Reservoir(long salt, double share, long memoryBytes) {
    this.share = Math.min(1, share);
    this.memoryBytes = memoryBytes;
    wanted = new RowSampler.Draw(salt, this.share);
  }

  /** Fills them all in one scan. */
  public static void fill(
      List<Reservoir> samples, RowSampler rows, Subplans subplans, Purpose purpose) {
    List<RowSampler.Draw> draws = samples.stream().map(sample -> sample.wanted).toList();
    subplans.runWithReplay(
        subplans.view().isPresent() ? rows.lastingSample(draws) : rows.sample(draws),
        purpose,
        () -> samples.forEach(Reservoir::clear),
        page -> {
          for (int position = 0; position < page.getPositionCount(); position++) {
            Slice text = VARBINARY.getSlice(page.getBlock(0), position);
            for (int i = 0; i < samples.size(); i++) {
              Object draw = Values.read(SqlType.DOUBLE, page.getBlock(1 + i), position);
              samples.get(i).offer((Double) requireNonNull(draw), text);
            }
          }
        });
  }

  private void clear() {
    kept.clear();
    textBytes = 0;
    share = wanted.share();
  }

  private void offer(double draw, Slice text) {
    if (draw < share) {
      kept.add(new Row(draw, text.copy()));
      textBytes += text.length();
    }
    while (textBytes + (long) kept.size() * TEXT_OVERHEAD_BYTES > memoryBytes) {
      Row dropped = kept.remove();
      textBytes -= dropped.text.length();
      share = dropped.draw;
    }
  }

  /** In the order of their draws, so any first few are a uniform sample too. */
  public List<Slice> first(int count) {
    return kept.stream().sorted(comparingDouble(Row::draw)).limit(count).map(Row::text).toList();
  }

  public boolean holdsEveryRow() {
    return share == 1;
  }

  /** How many rows have a text. It is an estimate, unless all are held. */
  public long population() {
    return Math.round(kept.size() / share);
  }

  public double meanTextBytes() {
    return (double) textBytes / Math.max(1, kept.size());
  }
}
