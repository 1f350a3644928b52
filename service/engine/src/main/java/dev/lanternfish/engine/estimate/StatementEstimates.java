package dev.lanternfish.engine.estimate;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.SampleRates;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds how many rows each estimate must draw of each group: it counts the groups, and then raises
 * the rates in rounds until enough of the drawn rows serve. A job keeps none of this, since its
 * snapshot and its stored answers lead each run to the same rates.
 */
public record StatementEstimates(Subplans subplans, Consumer<String> remarks) implements Strategy {
  private static final Purpose SAMPLE = new Purpose(Purpose.Kind.SAMPLE, Map.of());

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
      var design = new SampleDesign(site.fewestRows(), site.mostRows());
      for (List<@Nullable Object> row : rows(site.sizes(design.smallStratum()))) {
        design.add(
            (Long) row.get(0),
            (Long) requireNonNull(row.get(1)),
            (Long) requireNonNull(row.get(2)));
      }
      // The planner may have found that the statement needs no answer, as under WHERE false.
      if (toRun
          && site.mayGrow()
          && !(site.growsByAnswers() && first.plan().callSites().isEmpty())) {
        grow(site, design);
      }
      remark(site, design, toRun);
      plan = plan.resume(Phase.NORMALIZE, _ -> site.lower(design.rates(), design::rows));
    }
    return plan;
  }

  private void grow(EstimateSite site, SampleDesign design) {
    while (design.ratesToTry().orElse(null) instanceof SampleRates rates) {
      Map<Long, Double> progress = new HashMap<>();
      rows(site.progress(rates, design::rows))
          .forEach(
              row ->
                  progress.put(
                      (Long) requireNonNull(row.get(0)), (Double) requireNonNull(row.get(1))));
      design.grow(progress);
    }
  }

  private List<List<@Nullable Object>> rows(Query query) {
    List<SqlType> types = query.outputs().stream().map(Term::type).toList();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    subplans.runWithReplay(
        subplans.plan(query), SAMPLE, rows::clear, page -> rows.addAll(Values.rows(types, page)));
    return rows;
  }

  private void remark(EstimateSite site, SampleDesign design, boolean toRun) {
    long all = design.rows(Long.MAX_VALUE);
    long sampled = design.rows(site.fewestRows());
    if (sampled == all) {
      remark("no group is larger than its sample, so all %,d rows are used", all);
      return;
    }
    remark(
        "from a sample of %s %,d of the %,d rows; estimate_low and estimate_high give each 95%% interval",
        site.growsByAnswers() ? "at least" : "about", sampled, all);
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
