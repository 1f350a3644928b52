package dev.lanternfish.calls.spending;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Iterables;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Prices;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** One node's counts for one call site of a statement, and the ledger's latest word on it. */
public final class SiteTally {
  /** Why a request is sent. */
  public enum Purpose {
    FIRST,
    RETRY,
    HEDGE
  }

  private static final int MOST_TIMES_MEAN_EXCESS = 8;

  private final CallSite site;
  private final LongAdder sharedCalls = new LongAdder();
  private final LongAdder cacheHits = new LongAdder();
  private long calls;
  private long retries;
  private long hedges;
  private long inputTokens;
  private long cachedTokens;
  private long outputTokens;
  private boolean thinks;
  private double cost;
  private int packsCutTo;
  private long proxyAnswers;
  private long shortenedRows;
  private long boughtAnswers;
  private final Set<String> gatewaysDown = new HashSet<>();
  private long[] answersByLatency = {};
  private long usualMillis;
  private long hedgesDue;
  private long hedgesWon;
  private long hedgesLost;
  private Supplier<Health> health = () -> Health.IDLE;
  private Supplier<QuotaUse> quotaUse = () -> QuotaUse.NONE;
  private final Map<Object, Health.Trouble> stalls = new LinkedHashMap<>();
  private final Set<Supplier<Optional<Holdup>>> holdups = new LinkedHashSet<>();
  private Reports.SiteGrant grant = Reports.SiteGrant.NONE;
  private long failedRowsHeard;
  private int open;
  private long replies;
  private long tokensBeyondCaps;
  private long largestExcess;
  private long secondLargestExcess;

  SiteTally(CallSite site) {
    this.site = site;
  }

  /** Counts a row's answer. The only method that other threads than the loop may call. */
  public void answered(Frame.Source source) {
    switch (source) {
      case PAID -> {}
      case SHARED -> sharedCalls.increment();
      case CACHED -> cacheHits.increment();
    }
  }

  /** The requests that it has sent. */
  public long calls() {
    return calls;
  }

  public void answeredByProxy(int rows) {
    proxyAnswers += rows;
  }

  public void boughtAnswer() {
    boughtAnswers++;
  }

  public void shortened() {
    shortenedRows++;
  }

  public void watch(Supplier<Health> health, Supplier<QuotaUse> quotaUse) {
    this.health = health;
    this.quotaUse = quotaUse;
  }

  /** An asker on this node cannot get its calls to an owner. It fails a query by itself. */
  public void stalled(Object asker, String gateway, String cause) {
    stalls.put(asker, new Health.Trouble(Health.Kind.THROTTLED, gateway, cause, 0));
  }

  public void movesOn(Object asker) {
    stalls.remove(asker);
  }

  /** The source is asked at each report. */
  public void watchHoldups(Supplier<Optional<Holdup>> source) {
    holdups.add(source);
  }

  public void ignoreHoldups(Supplier<Optional<Holdup>> source) {
    holdups.remove(source);
  }

  public void took(long nanos) {
    int step = Latency.stepOf(nanos);
    if (step >= answersByLatency.length) {
      answersByLatency = Arrays.copyOf(answersByLatency, step + 1);
    }
    answersByLatency[step]++;
  }

  /** What the question took for earlier statements here, for a site that has timed nothing. */
  public void usuallyTakes(long nanos) {
    usualMillis = Math.max(usualMillis, TimeUnit.NANOSECONDS.toMillis(nanos));
  }

  /** Notes a reply, whose hidden reasoning some models bill beyond the cap. */
  public void replied(long tokensBeyondCap) {
    replies++;
    tokensBeyondCaps += Math.max(0, tokensBeyondCap);
    secondLargestExcess = Math.clamp(tokensBeyondCap, secondLargestExcess, largestExcess);
    largestExcess = Math.max(largestExcess, tokensBeyondCap);
  }

  /**
   * What to reserve beyond a request's cap. The mean is too little, since the requests that reason
   * most stay open longest. The largest would let a rare long thought stop a statement that fits.
   */
  public long excessTokens() {
    long mean = replies == 0 ? 0 : Math.ceilDiv(tokensBeyondCaps, replies);
    return Math.clamp(secondLargestExcess, mean, MOST_TIMES_MEAN_EXCESS * mean);
  }

  /**
   * How many requests are open of which too little tells what they will be billed. Replies that
   * reason least come first, so it takes two to vouch for one more.
   */
  long unproven() {
    return Math.max(0, open - replies / 2);
  }

  void reserved() {
    open++;
  }

  /** The gateway does not work, and others of the pool carry on. Says whether that is news. */
  public boolean passedOver(String gateway) {
    return gatewaysDown.add(gateway);
  }

  /** What the tokens so far would have cost at these prices, for ranking routes. */
  public double costAt(Prices prices) {
    return (inputTokens + 1) * prices.input() + (outputTokens + 1) * prices.output();
  }

  public void thinksUnasked() {
    thinks = true;
  }

  public void packsCutTo(int rows) {
    packsCutTo = packsCutTo == 0 ? rows : Math.min(packsCutTo, rows);
  }

  public void hedgeEnded(boolean won) {
    hedgesWon += won ? 1 : 0;
    hedgesLost += won ? 0 : 1;
  }

  /** Zero while the ledger allows no hedging. */
  public long hedgeAfterNanos() {
    return TimeUnit.MILLISECONDS.toNanos(grant.hedges().afterMillis());
  }

  public boolean hedgesLose() {
    return Reports.Races.areLosing(hedgesWon, hedgesLost);
  }

  public long hedgesLeft() {
    return grant.hedges().allowed() - hedges;
  }

  public void wantHedges(int due) {
    hedgesDue = due;
  }

  /** Whether the ledger wants to know if the question works at all. */
  public boolean isInDoubt() {
    return grant.inDoubt();
  }

  /** How many of the site's failed rows the ledger has counted, and seen no harm in. */
  public long failedRowsHeard() {
    return failedRowsHeard;
  }

  long hedgesDue() {
    return hedgesDue;
  }

  void sent(Purpose purpose) {
    calls++;
    switch (purpose) {
      case FIRST -> {}
      case RETRY -> retries++;
      case HEDGE -> useHedge();
    }
  }

  /** Counts a hedge, whether this node sends it or another does, for which it is a first call. */
  public void useHedge() {
    checkState(hedgesLeft() > 0, "a hedge was not granted");
    hedges++;
    hedgesDue = Math.max(0, hedgesDue - 1);
  }

  void add(Bill bill) {
    open--;
    inputTokens += bill.inputTokens();
    cachedTokens += bill.cachedTokens();
    outputTokens += bill.outputTokens();
    cost += bill.cost();
  }

  Amount spent() {
    return new Amount(calls, inputTokens + outputTokens, cost);
  }

  /** Takes the age from an advance, unless the ledger has given one. */
  void hedgeAfter(long millis) {
    if (grant.equals(Reports.SiteGrant.NONE)) {
      grant = new Reports.SiteGrant(new Reports.Hedges(millis, 0), false);
    }
  }

  void granted(Reports.Site reported, Reports.SiteGrant grant) {
    if (grant.hedges().afterMillis() > this.grant.hedges().afterMillis()) {
      // They were due by the earlier age, and must not claim what is kept for older requests.
      hedgesDue = 0;
    }
    this.grant = grant;
    if (!grant.inDoubt()) {
      failedRowsHeard = reported.health().failedRows();
    }
  }

  Reports.Site report() {
    Map<Integer, Long> latencies = new HashMap<>();
    for (int step = 0; step < answersByLatency.length; step++) {
      if (answersByLatency[step] > 0) {
        latencies.put(step, answersByLatency[step]);
      }
    }
    CallStats stats =
        new CallStats(
            calls,
            retries,
            hedges,
            sharedCalls.sum(),
            cacheHits.sum(),
            inputTokens,
            outputTokens,
            cost,
            packsCutTo,
            proxyAnswers,
            shortenedRows,
            gatewaysDown,
            cachedTokens,
            thinks,
            boughtAnswers);
    return new Reports.Site(
        site.id(),
        site.model().name(),
        site.function().sqlName(),
        stats,
        new Reports.Times(latencies, usualMillis),
        new Reports.Races(hedges + hedgesDue, hedgesWon, hedgesLost),
        health
            .get()
            .with(
                Iterables.getFirst(stalls.values(), null),
                holdups.stream()
                    .flatMap(source -> source.get().stream())
                    .collect(toImmutableSet())),
        quotaUse.get());
  }
}
