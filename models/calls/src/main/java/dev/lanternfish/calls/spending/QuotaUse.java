package dev.lanternfish.calls.spending;

import java.util.Collection;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * What has lately become of a quota, in parts of it. No request was ready for the rest.
 *
 * @param used by any statement
 * @param missed while requests were ready, since their owner was late, as for want of a core
 */
public record QuotaUse(double used, double missed) {
  public static final QuotaUse NONE = new QuotaUse(0, 0);

  public static <T> QuotaUse mean(
      Collection<T> parts, Function<T, QuotaUse> useOf, ToDoubleFunction<T> weightOf) {
    double used = 0;
    double missed = 0;
    double weights = 0;
    for (T part : parts) {
      QuotaUse use = useOf.apply(part);
      double weight = weightOf.applyAsDouble(part);
      used += weight * use.used;
      missed += weight * use.missed;
      weights += weight;
    }
    return parts.isEmpty() ? NONE : new QuotaUse(used / weights, missed / weights);
  }

  public double unwanted() {
    return Math.max(0, 1 - used - missed);
  }
}
