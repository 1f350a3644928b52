package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The share of each stratum's rows that is drawn.
 *
 * @param byStratum by the hash of a stratum's keys
 * @param otherwise for the strata that are not listed
 */
public record SampleRates(SortedMap<Long, Double> byStratum, double otherwise) {
  static final SampleRates ALL_ROWS = new SampleRates(new TreeMap<>(), 1);

  double highest() {
    return byStratum.values().stream().reduce(otherwise, Math::max);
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
