package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The share of each stratum's rows that is drawn.
 *
 * @param byStratum by the hash of a stratum's keys
 * @param otherwise for the strata that are not listed
 * @param sourceRows a filter that passes all that {@link EstimateSite#sourceRows} gave for these
 *     rates or higher ones
 * @param tentative whether the plan must find out if enough rows serve. If not, it fails with P0002
 *     before any call
 */
public record SampleRates(
    SortedMap<Long, Double> byStratum,
    double otherwise,
    @Nullable Slice sourceRows,
    boolean tentative) {
  static final SampleRates ALL_ROWS = new SampleRates(new TreeMap<>(), 1);

  public SampleRates(SortedMap<Long, Double> byStratum, double otherwise) {
    this(byStratum, otherwise, null, false);
  }

  public SampleRates among(@Nullable Slice filter) {
    return new SampleRates(byStratum, otherwise, filter, tentative);
  }

  public SampleRates tentatively() {
    return new SampleRates(byStratum, otherwise, sourceRows, true);
  }

  double highest() {
    return byStratum.values().stream().reduce(otherwise, Math::max);
  }

  /** Whether all of a stratum's rows are drawn. */
  Term isFull(Term stratum) {
    if (highest() < 1) {
      return Logic.FALSE;
    }
    return of(stratum) instanceof Term.Call rate
        ? Logic.compare(rate, ">=", Steps.real(1))
        : Logic.TRUE;
  }

  Term of(Term stratum) {
    return byStratum.values().stream().allMatch(rate -> rate == otherwise)
        ? Steps.real(otherwise)
        : new Term.Call(
            "sample_rate",
            List.of(
                stratum,
                new Term.Literal(SqlType.arrayOf(SqlType.BIGINT), List.copyOf(byStratum.keySet())),
                new Term.Literal(SqlType.arrayOf(SqlType.DOUBLE), List.copyOf(byStratum.values())),
                Steps.real(otherwise)),
            SqlType.DOUBLE);
  }
}
