package dev.lanternfish.engine.estimate;

import com.google.errorprone.annotations.FormatMethod;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.SampleRates;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Finds how many rows each estimate must draw of each group: it counts the groups, and then raises
 * the rates in rounds until enough of the drawn rows serve. A job keeps none of this, since its
 * snapshot and its stored answers lead each run to the same rates.
 *
 * @param tentative whether to skip the rounds, for a plan that {@link #mayBeTentative}
 */
public record StatementEstimates(Subplans subplans, Consumer<String> remarks, boolean tentative)
    implements Strategy {
  /** See {@link EstimateSite#mayBeTentative}. */
  public static boolean mayBeTentative(PlannedQuery plan) {
    return EstimateSite.next(plan.after(Phase.NORMALIZE).rel())
        .filter(EstimateSite::mayBeTentative)
        .isPresent();
  }

  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    return sample(plan, true);
  }

  @Override
  public PlannedQuery preview(PlannedQuery plan) {
    return sample(plan, false);
  }

  @Override
  public void explain(PlannedQuery plan) {}

  @Override
  public void verify() {}

  @Override
  public void withdraw() {}

  private PlannedQuery sample(PlannedQuery first, boolean toRun) {
    PlannedQuery plan = first;
    while (EstimateSite.next(plan.after(Phase.NORMALIZE).rel()).orElse(null)
        instanceof EstimateSite site) {
      if (!toRun && site.readsAnotherDatabase()) {
        remark("the groups are guessed, since EXPLAIN reads no rows of another database");
        plan = plan.resume(Phase.NORMALIZE, _ -> site.lowerUncounted());
        continue;
      }
      var rounds = new SampleRounds(site, subplans);
      SampleDesign design = rounds.design();
      // The planner may have found that the statement needs no answer, as under WHERE false.
      boolean needless = site.growsByAnswers() && first.plan().callSites().isEmpty();
      SampleRates rates =
          !toRun || needless
              ? design.rates()
              : tentative ? rounds.tentativeRates() : rounds.finalRates();
      remark(site, design, toRun);
      plan = plan.resume(Phase.NORMALIZE, _ -> site.lower(rates, design::rows));
    }
    return plan;
  }

  private void remark(EstimateSite site, SampleDesign design, boolean toRun) {
    if (site.isHidden()) {
      remark("a view estimates its figures from a sample");
      return;
    }
    long all = design.rows(Long.MAX_VALUE);
    long largest = design.rows(site.fewestRows());
    long sampled = largest < all ? largest : design.rows(site.smallestSize());
    if (sampled == all) {
      remark("no group is larger than its sample, so all %,d rows are used", all);
      return;
    }
    remark(
        "from a sample of %s %,d of the %,d rows; estimate_low and estimate_high give each 95%% interval",
        site.growsByAnswers() && !toRun ? "at least" : "about",
        site.growsByAnswers() && toRun ? Math.round(design.drawnRows()) : sampled,
        all);
    if (site.growsByAnswers() && !toRun) {
      remark(
          "the price is a minimum: the sample grows until enough rows have the answers that it needs, up to %,d rows a group",
          site.mostRows());
    }
    if (site.mayMissGroups()) {
      remark(
          "an answer that the sample never met has no row; with 95%% confidence, its share of a group is under %s%%",
          new BigDecimal(
                  100 * (1 - Math.pow(0.05, 1 / design.smallestSample())),
                  new MathContext(2, RoundingMode.UP))
              .toPlainString());
    }
    if (design.stoppedShort() > 0) {
      remark(
          "the sample stopped at %,d rows in %,d of the groups, so some intervals are wider than was asked for",
          site.mostRows(), design.stoppedShort());
    }
    if (site.picksGroups()) {
      remark("filtering or sorting by an estimate favours the groups whose samples were lucky");
    }
  }

  @FormatMethod
  private void remark(String format, Object... arguments) {
    remarks.accept("estimate: " + String.format(Locale.ROOT, format, arguments));
  }
}
