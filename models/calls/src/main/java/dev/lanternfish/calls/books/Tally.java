package dev.lanternfish.calls.books;

import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One node's counts for one call site of a statement. */
public final class Tally {
  /** Why a request is sent. */
  public enum Purpose {
    FIRST,
    RETRY,
    HEDGE
  }

  private final CallSite site;
  private final LongAdder sharedCalls = new LongAdder();
  private final LongAdder cacheHits = new LongAdder();
  private long calls;
  private long retries;
  private long hedges;
  private long inputTokens;
  private long outputTokens;
  private long timed;
  private double logMillis;
  private long hedgesDue;
  private long hedgesWon;
  private long hedgesLost;
  private Reports.Hedges grant = new Reports.Hedges(0, 0);

  Tally(CallSite site) {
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

  public void sent(Purpose purpose) {
    calls++;
    switch (purpose) {
      case FIRST -> {}
      case RETRY -> retries++;
      case HEDGE -> {
        hedges++;
        hedgesDue = Math.max(0, hedgesDue - 1);
      }
    }
  }

  public void billed(long input, long output) {
    inputTokens += input;
    outputTokens += output;
  }

  public void took(long nanos) {
    timed++;
    logMillis += Math.log1p(nanos / 1e6);
  }

  public void hedgeWon() {
    hedgesWon++;
  }

  public void hedgeLost() {
    hedgesLost++;
  }

  /** Zero while the coordinator allows no hedging. */
  public long hedgeAfterNanos() {
    return TimeUnit.MILLISECONDS.toNanos(grant.afterMillis());
  }

  public long hedgesLeft() {
    return grant.allowed() - hedges;
  }

  public void wantHedges(int due) {
    hedgesDue = due;
  }

  long hedgesDue() {
    return hedgesDue;
  }

  void grant(Reports.Hedges grant) {
    this.grant = grant;
  }

  Reports.Site report() {
    CallStats stats =
        new CallStats(
            calls,
            retries,
            hedges,
            sharedCalls.sum(),
            cacheHits.sum(),
            inputTokens,
            outputTokens,
            site.model().cost(inputTokens, outputTokens));
    String kind = site.model().name() + "/" + site.function().sqlName();
    return new Reports.Site(
        kind, stats, timed, logMillis, hedges + hedgesDue, hedgesWon, hedgesLost);
  }
}
