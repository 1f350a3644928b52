package dev.lanternfish.engine.batch;

import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.engine.activity.BatchSpending;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.explain.CallReport;
import dev.lanternfish.planner.explain.SiteEstimate;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How a plan's calls would be bought under a deadline.
 *
 * @param obstacle why it has no rounds, although a gateway takes batches
 */
public record DeadlinePlan(
    List<SiteEstimate> estimates,
    List<Rounds.Round> rounds,
    Optional<String> obstacle,
    boolean mayUseFlex) {
  /** Estimates are rough, and analysts use the quota too. */
  public static final double LIVE_TIME_MARGIN = 1.25;

  public static DeadlinePlan of(StatementScope scope, PlannedQuery query) {
    DistributedPlan plan = query.plan();
    List<Rounds.Round> rounds = Rounds.of(plan);
    Optional<String> obstacle =
        rounds.isEmpty() ? Optional.empty() : Rounds.obstacle(plan).or(() -> obstacle(scope, plan));
    return new DeadlinePlan(
        query.estimates(),
        obstacle.isEmpty() ? rounds : List.of(),
        obstacle,
        !Rounds.mayStopEarly(plan));
  }

  /** Whether no cost limit could hold the model's batches. */
  public static boolean isUnpriced(Model model) {
    return BatchRoutes.of(model).stream()
        .anyMatch(route -> route.prices().input() + route.prices().output() == 0);
  }

  private static Optional<String> obstacle(StatementScope scope, DistributedPlan plan) {
    ModelSettings settings = scope.caller().settings().models();
    boolean limited =
        settings.budget().cost() != ModelSettings.Budget.UNLIMITED.cost()
            || BatchSpending.room(
                    new CatalogView(scope.services().catalog().cached()),
                    scope.context().workload())
                .isPresent();
    if (settings.cache() == ModelSettings.Cache.ONLY) {
      return Optional.of("model_cache is 'only'");
    } else if (limited && plan.callSites().stream().anyMatch(site -> isUnpriced(site.model()))) {
      return Optional.of("a cost limit applies to a model without prices");
    }
    return Optional.empty();
  }

  /** Whether none of its gateways has batches or the flex tier turned on. */
  public boolean hasNoDiscount() {
    return estimates.stream()
        .flatMap(each -> each.site().model().pool().mainRoutes().stream())
        .map(route -> route.gateway().batching())
        .noneMatch(terms -> terms.batch() || terms.flex());
  }

  public double liveSeconds() {
    return CallReport.secondsAtQuota(estimates);
  }

  public double liveSeconds(Rounds.Round round) {
    return liveSeconds(round.routes()::containsKey);
  }

  /** For the calls that the first so many rounds leave. */
  public double liveSecondsAfter(int count) {
    return liveSeconds(
        site -> rounds.stream().limit(count).noneMatch(round -> round.routes().containsKey(site)));
  }

  private double liveSeconds(IntPredicate sites) {
    return CallReport.secondsAtQuota(
        estimates.stream().filter(each -> sites.test(each.site().id())).toList());
  }

  /** For the inputs that these batches have not answered. */
  public static double liveSecondsLeft(CatalogView catalog, List<BatchEntry> batches) {
    return CallReport.secondsAtQuota(
        batches.stream()
            .map(
                batch -> {
                  BatchFile file = batch.file();
                  double share =
                      batch.receipt() == null
                          ? 1
                          : 1 - (double) batch.receipt().answers() / file.inputs();
                  return new SiteEstimate(
                      new CallSite(
                          file.site(), ModelFunction.COMPLETE, batch.order(catalog).model(file)),
                      share * file.inputs(),
                      share * file.requests(),
                      share * file.inputTokens(),
                      0,
                      share * file.outputCaps(),
                      OptionalDouble.empty());
                })
            .toList());
  }

  /** The lines of EXPLAIN SUBMIT JOB. */
  public List<String> explain(@Nullable Duration deadline) {
    double live = estimates.stream().mapToDouble(SiteEstimate::cost).sum();
    double patient = estimates.stream().mapToDouble(this::cost).sum();
    String how;
    if (!rounds.isEmpty()) {
      how = rounds.size() + (rounds.size() == 1 ? " round" : " rounds") + " of batches";
    } else {
      how =
          (patient < live ? "the flex tier" : "live calls")
              + ", since "
              + obstacle.orElse("no gateway takes these calls in batches");
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "Without a deadline: cost %.4f, time %s",
            live,
            CallReport.duration(liveSeconds())),
        String.format(
            Locale.ROOT,
            "With a deadline: cost %.4f, time up to %s, by %s",
            patient,
            deadline == null
                ? "the deadline"
                : CallReport.duration(Math.max(liveSeconds(), deadline.toMillis() / 1e3)),
            how));
  }

  /** If nothing has to be bought at the live price in the end. */
  private double cost(SiteEstimate estimate) {
    for (Rounds.Round round : rounds) {
      if (round.routes().get(estimate.site().id()) instanceof Route route) {
        return route.gateway().priceShare(Tier.BATCH) * estimate.on(route).costOnRoute();
      }
    }
    return estimate.byRoute().stream()
        .mapToDouble(
            part -> {
              Model model = part.site().model();
              return part.costOnRoute()
                  * (mayUseFlex && model.hasFlexTier() ? model.gateway().priceShare(Tier.FLEX) : 1);
            })
        .sum();
  }
}
