package dev.lanternfish.core.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one plan of a job with a deadline puts off its calls for a lower price.
 *
 * @param flexUntilMillis the time of day until which its requests may use the flex tier
 * @param fixedOrder whether model predicates keep the plan's order, in which batches answered them
 */
public record Deferral(long flexUntilMillis, boolean fixedOrder, @Nullable Survey survey) {
  public static final Deferral NONE = new Deferral(0, false, null);

  /**
   * A run that only finds the answers which some call sites lack, and writes their requests to
   * files.
   *
   * @param filePrefix of those files' keys in the store
   * @param routes by the ids of those call sites. Other sites make their calls
   * @param pilotCalls how many calls each owner first makes live, to learn the model's dialect
   * @param mostFiles how many an owner writes for a call site. It leaves out what does not fit
   * @param batchBudget the most that one batch may come to
   */
  public record Survey(
      String id,
      String filePrefix,
      Map<Integer, Route> routes,
      int pilotCalls,
      int mostFiles,
      ModelSettings.Budget batchBudget) {}
}
