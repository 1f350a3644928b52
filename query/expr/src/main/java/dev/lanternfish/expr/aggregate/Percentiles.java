package dev.lanternfish.expr.aggregate;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.expr.vector.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * percentile_cont and percentile_disc. It knows the group's size, so it keeps only the values at
 * the wanted ranks.
 */
final class Percentiles implements Fold {
  private final Percentile percentile;
  private final long size;
  private final Map<Long, Object> kept = new HashMap<>();
  private @Nullable Object fractions;
  private long[] wanted = {};
  private long rank;

  Percentiles(Percentile percentile, long size) {
    this.percentile = percentile;
    this.size = size;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    if (rank == 0) {
      fractions = arguments.get(1).get(row);
      wanted = percentile.ranks(fractions, size);
    }
    if (kept.size() < wanted.length && wanted[kept.size()] == rank) {
      kept.put(rank, requireNonNull(arguments.getFirst().get(row)));
    }
    rank++;
    return 0;
  }

  @Override
  public @Nullable Object result() {
    return percentile.of(fractions, size, place -> requireNonNull(kept.get(place)));
  }
}
