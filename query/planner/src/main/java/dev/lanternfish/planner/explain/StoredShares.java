package dev.lanternfish.planner.explain;

import java.util.Map;
import java.util.OptionalDouble;

/** Tells EXPLAIN which of a plan's calls have their answers stored. */
public interface StoredShares {
  StoredShares UNKNOWN = _ -> OptionalDouble.empty();

  /** Empty if it cannot tell. */
  OptionalDouble of(InputSample sample);

  /** By the id of each site that was counted whole, how many of its calls have no answer. */
  default Map<Integer, Double> counted() {
    return Map.of();
  }

  record Counted(Map<Integer, Double> counted) implements StoredShares {
    @Override
    public OptionalDouble of(InputSample sample) {
      return OptionalDouble.empty();
    }
  }
}
