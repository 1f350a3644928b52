package dev.lanternfish.engine.recall;

import dev.lanternfish.planner.JoinPrice;
import dev.lanternfish.proxy.RecallCalibration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What EXPLAIN says about {@code recall}. It cannot know how many pairs match, so it says what it
 * assumes.
 */
final class RecallReport {
  private static final double SUGGESTED_RECALL = 0.95;
  private static final int SAVING_WORTH_SUGGESTING = 10;

  /** Five of six public data sets needed less. See journal/recall-joins.md. */
  private static final int USUAL_DEPTH = 50;

  private RecallReport() {}

  static List<String> price(JoinPrice join) {
    double recall = join.site().recall();
    double calls = total(join, recall);
    return List.of(
        "The calls above are those of the exact join. With recall %s, if %s:"
            .formatted(
                recall,
                join.site().join().isExists()
                    ? "half of the rows have a match"
                    : "each row has one match"),
        "  embedding: " + usage(join.embeddings(), join.embeddingCost()),
        "  calibration: " + usage(calibration(join, recall), join),
        "  each partner that a row is asked about with: " + usage(join.rows(), join),
        "  total, if those are up to %d: %s"
            .formatted(
                USUAL_DEPTH,
                usage(
                    calls + join.embeddings(), calls * join.costPerCall() + join.embeddingCost())));
  }

  static Optional<String> suggestion(JoinPrice join) {
    double calls = total(join, SUGGESTED_RECALL);
    return join.site().join().isExists() || calls * SAVING_WORTH_SUGGESTING >= join.calls()
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "Hint: ai_filter(..., recall => %s) would ask about roughly %,.0f pairs instead of %,.0f, and miss a few matches",
                SUGGESTED_RECALL,
                calls,
                join.calls()));
  }

  private static double calibration(JoinPrice join, double recall) {
    double share =
        (double) new RecallCalibration(recall, (long) join.rows()).sampleSize()
            / Math.max(1, join.rows());
    return (share > 0.5 ? 1 : share) * join.calls();
  }

  private static double total(JoinPrice join, double recall) {
    return Math.min(calibration(join, recall) + USUAL_DEPTH * join.rows(), join.calls());
  }

  private static String usage(double calls, JoinPrice join) {
    return usage(calls, calls * join.costPerCall());
  }

  private static String usage(double calls, double cost) {
    return String.format(Locale.ROOT, "calls %.0f, cost %.4f", calls, cost);
  }
}
