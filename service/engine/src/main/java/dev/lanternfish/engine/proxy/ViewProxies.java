package dev.lanternfish.engine.proxy;

import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.engine.prepare.ViewDecisions;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.Learner;
import dev.lanternfish.proxy.SampleSize;
import dev.lanternfish.proxy.TextSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The proxies of one refresh of a materialized view. */
final class ViewProxies {
  private final ViewDecisions view;
  private final ProxyStore store;
  private final Subplans subplans;
  private final ProxyLearning learning;
  private final ProxyReport report;

  /** What the next refresh is to start from, by the decision's name. */
  private final Map<String, KeptProxy> kept = new HashMap<>();

  ViewProxies(
      ViewDecisions view,
      ProxyStore store,
      Subplans subplans,
      ProxyLearning learning,
      ProxyReport report) {
    this.view = view;
    this.store = store;
    this.subplans = subplans;
    this.learning = learning;
    this.report = report;
  }

  /** The model labels every row after all. */
  void withdraw() {
    kept.forEach((name, proxy) -> view.put(name, proxy.withoutProxy()));
  }

  /** A view labels each text as its last refresh did, for as long as that keeps the promise. */
  Optional<ProxyStore.Stored> obtain(ProxySite.Eligible site) {
    String call = "proxy " + ProxyStore.question(site) + " " + site.written() + " ";
    // The planner may have copied the call, as to the branches of a union.
    String name = call + kept.keySet().stream().filter(other -> other.startsWith(call)).count();
    KeptProxy last = view.last(name, KeptProxy.class).orElse(null);
    var texts =
        KeptProxy.Texts.of(
            site, learning.rowsOf(site), last == null ? null : last.texts(), subplans);
    int seed;
    Optional<ProxyStore.Stored> proxy;
    if (last == null) {
      seed = learning.seed(site);
      proxy = learning.obtain(site, seed, null);
    } else if (last.key() == null) {
      seed = learning.seed(site);
      proxy = obtainForNewTexts(site, seed, last.texts(), texts);
    } else if (store.kept(last.key()).orElse(null) instanceof ProxyStore.Stored stored) {
      boolean same = texts.digest().equals(last.texts().digest());
      KeptProxy tested = same ? last : last.toTestOn(texts);
      proxy = same ? Optional.of(stored) : retest(site, stored, tested, texts.count());
      keep(name, new KeptProxy(texts, keyOf(proxy), tested.seed(), tested.corrected()));
      return proxy;
    } else {
      report.remark(site, "the view's proxy is lost, so rows that it had labelled may change");
      seed = learning.seed(site);
      proxy = learning.obtain(site, seed, null);
    }
    List<Long> corrected =
        proxy
            .filter(_ -> texts.members() != null)
            .map(found -> learning.corrected(site, found.proxy(), seed, texts.count()))
            .orElse(null);
    keep(name, new KeptProxy(texts, keyOf(proxy), seed, corrected));
    return proxy;
  }

  private void keep(String name, KeptProxy decision) {
    kept.put(name, decision);
    view.put(name, decision);
  }

  private static @Nullable String keyOf(Optional<ProxyStore.Stored> proxy) {
    return proxy.map(ProxyStore.Stored::key).orElse(null);
  }

  /** For a view whose texts so far all have the model's own labels. */
  private Optional<ProxyStore.Stored> obtainForNewTexts(
      ProxySite.Eligible site, int seed, KeptProxy.Texts answered, KeptProxy.Texts texts) {
    if (!texts.digest().equals(answered.digest()) && answered.asSet() instanceof TextSet known) {
      return learning.obtain(site, seed, known);
    }
    if (texts.count() < SampleSize.FEWEST_ROWS) {
      report.tooFew(site);
    } else {
      report.asksAll(site, "the view has no proxy, and its rows keep their labels");
    }
    return Optional.empty();
  }

  private Optional<ProxyStore.Stored> retest(
      ProxySite.Eligible site, ProxyStore.Stored stored, KeptProxy last, long rows) {
    Learner.Kept result = learning.retest(site, stored.proxy(), last, rows);
    if (result.proxy() == stored.proxy()) {
      return Optional.of(stored);
    }
    if (result.relabels() && rows < SampleSize.FEWEST_ROWS) {
      report.tooFew(site);
      return Optional.empty();
    }
    report.remark(
        site,
        "to keep its promise on the changed rows, its proxy now leaves more %s to the model",
        result.relabels() ? "texts, and some that it had labelled," : "of the new texts");
    return Optional.of(learning.add(site, result.proxy()));
  }
}
