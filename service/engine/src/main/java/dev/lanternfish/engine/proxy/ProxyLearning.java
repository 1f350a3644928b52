package dev.lanternfish.engine.proxy;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.Headroom;
import dev.lanternfish.proxy.Learner;
import dev.lanternfish.proxy.Proxy;
import dev.lanternfish.proxy.SampleSize;
import dev.lanternfish.proxy.TextSet;
import io.airlift.slice.Slice;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds or learns the proxy for a call's rows, and audits it. */
final class ProxyLearning {

  /**
   * @param auditTexts may draw them, if the proxy is an earlier statement's that never got to its
   *     audit
   */
  private record Unaudited(
      ProxySite.Eligible site, ProxyStore.Stored stored, Supplier<List<Slice>> auditTexts) {}

  private final ProxyStore store;
  private final Subplans subplans;
  private final Supplier<ProxyStore.Asker> asker;
  private final Instant now;
  private final ProxyReport report;
  private final List<Unaudited> unaudited = new ArrayList<>();

  ProxyLearning(
      ProxyStore store,
      Subplans subplans,
      Supplier<ProxyStore.Asker> asker,
      Instant now,
      ProxyReport report) {
    this.store = store;
    this.subplans = subplans;
    this.asker = asker;
    this.now = now;
    this.report = report;
  }

  /** Names a call with its very rows. */
  String rowsOf(ProxySite.Eligible site) {
    return ProxyStore.prefix(site, asker.get());
  }

  /** Tests a proxy on the rows as they are now. */
  Learner.Kept retest(ProxySite.Eligible site, Proxy proxy, KeptProxy last, long rows) {
    return inTurn(
        site,
        turn ->
            learner(site, turn::watch)
                .keep(
                    proxy,
                    draw(site, last.seed(), rows, turn).calibration(),
                    last.texts().asSet()));
  }

  /** See {@link KeptProxy#corrected}. The answers that it takes are stored. */
  List<Long> corrected(ProxySite.Eligible site, Proxy proxy, int seed, long rows) {
    return inTurn(
        site,
        turn ->
            learner(site, turn::watch)
                .corrected(proxy, draw(site, seed, rows, turn).calibration()));
  }

  ProxyStore.Stored add(ProxySite.Eligible site, Proxy proxy) {
    return store.add(site, asker.get(), proxy);
  }

  /** By the statement's own time, so that a job's proxy serves all its runs. */
  Optional<ProxyStore.Stored> find(ProxySite.Eligible site) {
    boolean fresh = subplans.cache() == ModelSettings.Cache.OFF;
    return store.find(
        site, asker.get(), fresh ? now : now.minus(site.site().model().cacheTtl()), now);
  }

  /**
   * @param answered texts that a new proxy must leave to the model
   */
  Optional<ProxyStore.Stored> obtain(
      ProxySite.Eligible site, int seed, @Nullable TextSet answered) {
    ProxyStore.Stored found = find(site).orElse(null);
    if (found != null && found.calibrated()) {
      if (!found.audited()) {
        Supplier<List<Slice>> drawn =
            () ->
                inTurn(site, turn -> draw(site, seed, Sample.count(site, subplans), turn).audit());
        unaudited.add(new Unaudited(site, found, () -> auditTexts(found, drawn)));
      }
      return Optional.of(found);
    }
    if (found == null && subplans.cache() == ModelSettings.Cache.OFF) {
      store.retireAll(site, asker.get());
    }
    long rows = Sample.count(site, subplans);
    if (rows < SampleSize.FEWEST_ROWS && found == null) {
      report.tooFew(site);
      return Optional.empty();
    }
    return inTurn(
        site, turn -> learn(site, turn, rows, draw(site, seed, rows, turn), found, answered));
  }

  private Optional<ProxyStore.Stored> learn(
      ProxySite.Eligible site,
      SampleTurn turn,
      long counted,
      Sample sample,
      ProxyStore.@Nullable Stored earlier,
      @Nullable TextSet answered) {
    boolean few = counted < SampleSize.FEWEST_ROWS || sample.rows() < SampleSize.FEWEST_ROWS / 2;
    Learner learner = learner(site, turn::watch);
    Optional<Proxy> weights = Optional.ofNullable(earlier).map(ProxyStore.Stored::proxy);
    Optional<Proxy> learned =
        few
            ? weights.flatMap(
                proxy -> learner.reuse(proxy, sample.calibration(), sample.exactRows()))
            : learner.learn(
                sample.training(), sample.candidates(), sample.calibration(), weights.orElse(null));
    if (few && learned.isEmpty()) {
      report.tooFew(site);
      return Optional.empty();
    }
    Optional<ProxyStore.Stored> stored =
        learned
            .map(proxy -> answered == null ? proxy : proxy.leaving(answered))
            .map(proxy -> add(site, proxy.auditing(sample.audit())));
    stored.ifPresentOrElse(
        proxy -> {
          List<Slice> texts = auditTexts(proxy, sample::audit);
          unaudited.add(new Unaudited(site, proxy, () -> texts));
          if (!few) {
            store.share(site, asker.get(), proxy);
          }
        },
        () -> report.asksAll(site, "its answers cannot be learned from the words of the texts"));
    return stored;
  }

  /**
   * The plan has asked about the audit's rows already, unless the proxy is an earlier statement's.
   */
  void verify() {
    for (Unaudited each : unaudited) {
      ProxySite.Eligible site = each.site;
      Learner.Audit audit =
          learner(site, UnaryOperator.identity()).audit(each.stored.proxy(), each.auditTexts.get());
      String result =
          String.format(
              Locale.ROOT,
              "differed from the model on %,d of %,d audited rows",
              audit.errors(),
              audit.rows());
      report.use(site).audited(audit.rows(), audit.errors());
      if (audit.refuted()) {
        report
            .uses()
            .values()
            .forEach(
                use -> use.fellBack("an audit refuted the proxy of " + ProxyReport.name(site)));
        store.refute(site, asker.get(), each.stored);
        throw new Strategy.Refuted(
            ProxyReport.name(site)
                + ": its proxy "
                + result
                + ", which breaks its promise, and was dropped");
      }
      store.markAudited(each.stored.key());
      report.remark(site, "its proxy %s", result);
    }
    unaudited.clear();
  }

  /** A job keeps it, since other statements may store proxies between its runs. */
  int seed(ProxySite.Eligible site) {
    return Ints.fromByteArray(
        subplans.once(
            "seed of " + rowsOf(site), () -> Ints.toByteArray(store.nextSeed(site, asker.get()))));
  }

  /** A job keeps a sample that it could not draw again. */
  private Sample draw(ProxySite.Eligible site, int seed, long rows, SampleTurn turn) {
    Supplier<Sample> draw =
        () -> Sample.draw(site, seed, rows, turn.bytes, subplans, report.drawing(site));
    return site.rows().repeats()
        ? draw.get()
        : Sample.decode(subplans.once("sample of " + rowsOf(site), () -> draw.get().encode()));
  }

  /** A job keeps them, since drawing them again takes a scan of all its rows. */
  private List<Slice> auditTexts(ProxyStore.Stored stored, Supplier<List<Slice>> draw) {
    return Sample.decodeTexts(
        subplans.once("audit of " + stored.key(), () -> Sample.encodeTexts(draw.get())));
  }

  private <T> T inTurn(ProxySite site, Function<SampleTurn, T> sampling) {
    try (SampleTurn turn =
        SampleTurn.take(site.site().model().pool().gatewayNames(), subplans::checkNotCancelled)) {
      return sampling.apply(turn);
    }
  }

  private Learner learner(ProxySite.Eligible site, UnaryOperator<Learner.Teacher> watcher) {
    ModelTeacher teacher = new ModelTeacher(site, subplans, report.use(site));
    Agreement promised = requireNonNull(site.site().agreement());
    // The teacher's answers are packed ones, which use their part of the allowance.
    double packing = site.site().model().packRows() > 1 ? promised.forPacking() : 0;
    return new Learner(
        watcher.apply(teacher),
        teacher.labels().size(),
        new Agreement(promised.allRows() + packing, promised.eachLabel()),
        subplans.view().isPresent() ? Headroom.FOR_LATER_TESTS : Headroom.NONE);
  }
}
