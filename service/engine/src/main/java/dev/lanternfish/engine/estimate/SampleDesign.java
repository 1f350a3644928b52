package dev.lanternfish.engine.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.SampleRates;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How many rows to draw of each stratum. It follows only from their sizes and from the answers. */
final class SampleDesign {
  private static final double MOST_GROWTH = 4;
  private static final double HEADROOM = 1.05;

  /** The sizes of the strata that are not drawn whole from the start, by their hashes. */
  private final Map<Long, Long> sizes = new HashMap<>();

  private final Map<Long, Long> strataBySize = new HashMap<>();
  private final SortedMap<Long, Double> rates = new TreeMap<>();
  private final Set<Long> growing = new HashSet<>();
  private final long fewestRows;
  private final long mostRows;
  private boolean anySmall;
  private int stoppedShort;

  SampleDesign(long fewestRows, long mostRows) {
    this.fewestRows = fewestRows;
    this.mostRows = mostRows;
  }

  /** Drawing this many on average gives fewer than those rows about once in a billion times. */
  private static double withMargin(long rows) {
    return rows + 6.5 * Math.sqrt((double) rows) + 20;
  }

  /** A stratum of up to this many rows is drawn whole. */
  long smallStratum() {
    return (long) withMargin(fewestRows);
  }

  /** Takes a row of {@link EstimateSite#sizes}. Strata whose hashes collide get the higher rate. */
  void add(@Nullable Long hash, long size, long strata) {
    strataBySize.merge(size, strata, Long::sum);
    if (hash == null) {
      anySmall = true;
      return;
    }
    rates.put(hash, withMargin(fewestRows) / sizes.merge(hash, size, Math::min));
    growing.add(hash);
  }

  SampleRates rates() {
    return new SampleRates(
        new TreeMap<>(rates), anySmall || rates.isEmpty() ? 1 : Collections.max(rates.values()));
  }

  /**
   * Draws as many rows as a sample's margin has. If all of them serve, it is as unlikely as ever
   * that the whole sample falls short.
   */
  SampleRates pilotRates() {
    double rows = withMargin(fewestRows) - fewestRows;
    return new SampleRates(new TreeMap<>(Maps.transformValues(sizes, size -> rows / size)), 0);
  }

  void settle(long hash) {
    growing.remove(hash);
  }

  /** About how many rows {@link #rates} draws. */
  double drawnRows() {
    return rows(Long.MAX_VALUE)
        - rates.entrySet().stream()
            .mapToDouble(rate -> (1 - rate.getValue()) * requireNonNull(sizes.get(rate.getKey())))
            .sum();
  }

  /** Empty once every sample is large enough. It draws nothing of those that are. */
  Optional<SampleRates> ratesToTry() {
    return growing.isEmpty()
        ? Optional.empty()
        : Optional.of(new SampleRates(new TreeMap<>(Maps.filterKeys(rates, growing::contains)), 0));
  }

  /**
   * @param progress the part of the needed rows that each stratum had at {@link #ratesToTry}
   */
  void grow(Map<Long, Double> progress) {
    for (Long hash : List.copyOf(growing)) {
      double part = progress.getOrDefault(hash, 0.0);
      double rate = requireNonNull(rates.get(hash));
      long size = requireNonNull(sizes.get(hash));
      double highest = Math.min(1, withMargin(mostRows) / size);
      if (part >= 1 || rate >= highest) {
        stoppedShort += part < 1 ? 1 : 0;
        growing.remove(hash);
        continue;
      }
      double next = Math.min(highest, rate * Math.min(MOST_GROWTH, HEADROOM / part));
      rates.put(hash, next);
      if (next == 1 && size <= mostRows) {
        growing.remove(hash);
      }
    }
  }

  /** How many strata reached the most rows without having enough. */
  int stoppedShort() {
    return stoppedShort;
  }

  /** The rows of all strata, if at most so many are taken of each. */
  long rows(long ofEach) {
    return strataBySize.entrySet().stream()
        .mapToLong(alike -> Math.min(alike.getKey(), ofEach) * alike.getValue())
        .sum();
  }

  /** A lower bound on the rows that are used of any stratum that is not used whole. */
  double smallestSample() {
    return rates.entrySet().stream()
        .mapToDouble(rate -> rate.getValue() * requireNonNull(sizes.get(rate.getKey())))
        .map(
            mean ->
                Math.clamp(mean - 6.5 * Math.sqrt(mean), (double) fewestRows, (double) mostRows))
        .min()
        .orElse((double) fewestRows);
  }
}
