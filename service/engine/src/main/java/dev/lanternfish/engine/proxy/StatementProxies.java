package dev.lanternfish.engine.proxy;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.Proxy;
import dev.lanternfish.proxy.SampleSize;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds or learns a plan's proxies before it runs, and audits them once it has. */
public final class StatementProxies implements Strategy {

  private final Subplans subplans;
  private final ProxyReport report;
  private final ProxyLearning learning;
  private final Optional<ViewProxies> view;

  public StatementProxies(
      ProxyStore store,
      Subplans subplans,
      Supplier<String> user,
      Instant now,
      ZoneId zone,
      Consumer<String> remarks,
      boolean showsRows) {
    this.subplans = subplans;
    report = new ProxyReport(remarks, showsRows);
    learning =
        new ProxyLearning(
            store, subplans, () -> new ProxyStore.Asker(user.get(), zone), now, report);
    view =
        subplans
            .view()
            .map(decisions -> new ViewProxies(decisions, store, subplans, learning, report));
  }

  @Override
  public void verify() {
    learning.verify();
  }

  @Override
  public void withdraw() {
    view.ifPresent(ViewProxies::withdraw);
  }

  /** The plan, with a proxy for each call that can have one. */
  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    Map<List<Object>, Optional<ProxyStore.Stored>> obtained = new HashMap<>();
    PlannedQuery prepared = plan;
    List<ProxySite> sites = sitesOf(plan);
    for (int i = 0; i < sites.size(); i++) {
      ProxySite site = sites.get(i);
      if (obstacle(site) instanceof String reason) {
        report.asksAll(site, reason);
      } else if (site instanceof ProxySite.Eligible eligible
          && obtainOnce(eligible, obtained).orElse(null) instanceof ProxyStore.Stored found) {
        prepared = eligible.assign(prepared, found.key());
        announce(eligible, found);
        if (sites.stream().anyMatch(later -> earlierSites(later).contains(site.site().id()))) {
          // This proxy has a part in deciding their rows.
          sites = sitesOf(prepared);
        }
      }
    }
    return prepared;
  }

  /** Each comes after those that decide its rows. */
  private List<ProxySite> sitesOf(PlannedQuery plan) {
    return plan.proxySites(subplans::firstRow).stream()
        .sorted(Comparator.comparingInt(site -> earlierSites(site).size()))
        .toList();
  }

  private static List<Integer> earlierSites(ProxySite site) {
    return site instanceof ProxySite.Eligible eligible ? eligible.earlierSites() : List.of();
  }

  /** That of the statement's own plan. */
  public Purpose purpose() {
    return new Purpose(Purpose.Kind.RESULT, report.uses());
  }

  private void announce(ProxySite.Eligible site, ProxyStore.Stored stored) {
    Agreement promised = requireNonNull(site.site().agreement());
    List<?> labels = Proxy.labels(site.question());
    List<String> unpromised =
        IntStream.range(0, labels.size())
            .filter(label -> promised.eachLabel() > 0 && !stored.proxy().promises(label))
            .mapToObj(label -> labels.get(label).toString())
            .toList();
    report.use(site).found(stored.id(), unpromised);
    report.remark(
        site,
        "its proxy %s leaves about %.0f%% of the rows to the model, for agreement %s%s%s",
        stored.id(),
        percent(stored),
        promised.allRows(),
        promised.eachLabel() > 0 ? " and label_agreement " + promised.eachLabel() : "",
        unpromised.isEmpty() ? "" : ", but for the rare labels " + unpromised);
  }

  @Override
  public void explain(PlannedQuery plan) {
    for (ProxySite site : sitesOf(plan)) {
      if (obstacle(site) instanceof String reason) {
        report.asksAll(site, reason);
      } else if (learning.find((ProxySite.Eligible) site).orElse(null)
          instanceof ProxyStore.Stored found) {
        report.remark(
            site, "its stored proxy left %.0f%% of the rows to the model", percent(found));
      } else {
        long rows = Sample.count((ProxySite.Eligible) site, subplans);
        SampleSize size = SampleSize.of(rows, 0, Long.MAX_VALUE, false);
        if (rows < SampleSize.FEWEST_ROWS) {
          report.tooFew(site);
        } else {
          report.remark(
              site, "a proxy will be learned from up to %,d of these calls", size.calls());
        }
      }
    }
  }

  private @Nullable String obstacle(ProxySite site) {
    return switch (site) {
      case ProxySite.Ineligible ineligible -> ineligible.reason();
      case ProxySite.Eligible _ when subplans.cache() == ModelSettings.Cache.ONLY ->
          "model_cache is 'only'";
      // A view reads all its texts beforehand, and so would make all the earlier calls.
      case ProxySite.Eligible eligible
          when !eligible.earlierSites().isEmpty() && (view.isPresent() || subplans.hasDeadline()) ->
          "another model call decides its rows, in a materialized view or a job with a deadline";
      case ProxySite.Eligible eligible ->
          Proxy.labels(eligible.question()).size() < 2 ? "it has only one label" : null;
    };
  }

  /** Sites that ask the same of the same rows must agree. */
  private Optional<ProxyStore.Stored> obtainOnce(
      ProxySite.Eligible site, Map<List<Object>, Optional<ProxyStore.Stored>> obtained) {
    CallSite call = site.site();
    List<Object> asked =
        List.of(call.model(), requireNonNull(call.agreement()), site.question(), site.texts());
    if (Optional.empty().equals(obtained.get(asked))) {
      report.asksAll(site, "another use of the call has no proxy");
    }
    return obtained.computeIfAbsent(
        asked,
        _ ->
            view.isPresent()
                ? view.get().obtain(site)
                : learning.obtain(site, learning.seed(site), null));
  }

  private static double percent(ProxyStore.Stored stored) {
    return 100 * stored.proxy().unsureShare();
  }
}
