package dev.lanternfish.engine.recall;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.JoinPrice;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.RecallSite;
import dev.lanternfish.planner.matching.ModelJoin;
import dev.lanternfish.planner.matching.PairSampler;
import dev.lanternfish.proxy.RecallCalibration;
import dev.lanternfish.proxy.RecallCalibration.Match;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calibrates a join with {@code recall} on a sample of its matches, and plans it down to the depth
 * that they show.
 */
public record RecallJoin(Subplans subplans, Consumer<String> remarks) implements Strategy {
  private static final Purpose SAMPLING = new Purpose(Purpose.Kind.SAMPLE, Map.of());

  /**
   * @param swapped whether it is the right rows that rank their partners
   */
  record Decision(boolean swapped, long depth) {}

  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    if (!(eligible(plan).orElse(null) instanceof RecallSite.Eligible site)) {
      return plan;
    }
    PlannedQuery pairs = plan.part(RecallSite.PHASE, PairSampler.count(site.join().pairs()));
    String name = "depth of " + Hashing.sha256().hashBytes(Json.write(pairs.plan().fragments()));
    Decision decision =
        Json.read(subplans.once(name, () -> Json.write(decide(plan, site))), Decision.class);
    if (decision.depth == ModelJoin.ALL) {
      remarkExact(site, "it has too few matches to calibrate on");
      return plan;
    }
    ModelJoin join = decision.swapped ? site.join().swapped() : site.join();
    remarks.accept(
        String.format(
            Locale.ROOT,
            "the join is approximate: for recall %s, each row is asked about with its %,d likeliest partners%s, judged by %s",
            site.recall(),
            decision.depth,
            join.isExists() ? " at most" : "",
            join.embedding()
                .map(model -> "letters and model " + model.name())
                .orElse("letters alone")));
    return site.replace(plan, join.downTo(decision.depth));
  }

  @Override
  public void explain(PlannedQuery plan) {
    boolean named = RecallSite.of(plan).isPresent();
    if (named && eligible(plan).isEmpty()) {
      return;
    }
    for (JoinPrice price : JoinPrice.of(plan)) {
      if (price.site().call().mayMissPairs()) {
        RecallReport.price(price).forEach(remarks);
      } else if (!named) {
        RecallReport.suggestion(price).ifPresent(remarks);
      }
    }
  }

  /** The calibration is the whole test. */
  @Override
  public void verify() {}

  @Override
  public void withdraw() {}

  /** Remarks on a site that is not. */
  private Optional<RecallSite.Eligible> eligible(PlannedQuery plan) {
    switch (RecallSite.of(plan).orElse(null)) {
      case null -> {}
      case RecallSite.Ineligible site -> remarkExact(site, site.reason());
      case RecallSite.Eligible site when subplans.cache() == ModelSettings.Cache.ONLY ->
          remarkExact(site, "model_cache is 'only'");
      // Each step of the calibration would pay for them again.
      case RecallSite.Eligible site
          when subplans.cache() == ModelSettings.Cache.OFF && site.followsCalls() ->
          remarkExact(site, "other calls make its rows, and model_cache is 'off'");

      case RecallSite.Eligible site -> {
        return Optional.of(site);
      }
    }
    return Optional.empty();
  }

  private void remarkExact(RecallSite site, String reason) {
    remarks.accept("recall %s leaves out no pair, since %s".formatted(site.recall(), reason));
  }

  private Decision decide(PlannedQuery plan, RecallSite.Eligible site) {
    ModelJoin join = site.join();
    long left = count(plan, join.join().left());
    if (join.isExists()) {
      return new Decision(
          false, depthForRows(plan, join, new RecallCalibration(site.recall(), left), left));
    }
    // A ticket has few issues, where an issue may have any number of tickets.
    long right = count(plan, join.join().right());
    boolean swapped = right > left;
    return new Decision(
        swapped,
        depthForPairs(
            plan,
            swapped ? join.swapped() : join,
            new RecallCalibration(site.recall(), Math.max(left, right))));
  }

  private long depthForRows(
      PlannedQuery plan, ModelJoin join, RecallCalibration calibration, long rows) {
    var sampler = new PairSampler(join);
    return calibration
        .sample(rows, (from, to) -> matches(plan, sampler.matchingRows(from, to)))
        .map(sample -> calibration.depth(Lists.transform(sample, Match::value)))
        .orElse(ModelJoin.ALL);
  }

  private long depthForPairs(PlannedQuery plan, ModelJoin join, RecallCalibration calibration) {
    var sampler = new PairSampler(join);
    List<Match<Long>> sample =
        calibration
            .sample(
                count(plan, join.pairs()),
                (from, to) -> matches(plan, sampler.matchingPairs(from, to)))
            .orElse(null);
    if (sample == null) {
      return ModelJoin.ALL;
    }
    Map<Double, Long> ranks = new HashMap<>();
    matches(
            plan,
            sampler.ranks(
                Lists.transform(sample, Match::draw), Lists.transform(sample, Match::value)))
        .forEach(ranked -> ranks.merge(ranked.draw(), ranked.value(), Math::max));
    return calibration.depth(
        Lists.transform(
            sample,
            match -> requireNonNull(ranks.get(match.draw()), "a sampled pair has no rank")));
  }

  private long count(PlannedQuery plan, Rel rows) {
    return (Long) requireNonNull(run(plan, PairSampler.count(rows)).getFirst().getFirst());
  }

  private List<Match<Long>> matches(PlannedQuery plan, Query query) {
    return run(plan, query).stream()
        .map(
            row ->
                new Match<>((Double) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1))))
        .toList();
  }

  private List<List<@Nullable Object>> run(PlannedQuery plan, Query query) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    List<SqlType> types = Lists.transform(query.outputs(), Term::type);
    subplans.runWithReplay(
        plan.part(RecallSite.PHASE, query),
        SAMPLING,
        rows::clear,
        page -> rows.addAll(Values.rows(types, page)));
    return rows;
  }
}
