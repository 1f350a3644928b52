package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Permits within an allowance from the leader.
 *
 * <p>A permit is in use from when it is taken until one window after its request is known to have
 * arrived. All requests that arrive within one window are therefore in use together at its end, so
 * keeping the number in use within the allowance keeps every window within it.
 *
 * <p>Word of an arrival takes time to come back, and the next request takes time to get there. If
 * the two together are never under some time, this owner may use the permit again that much sooner.
 * Another owner may be nearer, so the leader is told of permits as they cool without that credit.
 */
public final class LeasedPermits implements Permits {
  private static final long SHORTEST_WAIT = MILLISECOND;
  private static final long LONGEST_WAIT = 20 * MILLISECOND;

  /** A late timer or a short collection is made good at once; a longer stall only by degrees. */
  private static final long CATCH_UP = 40 * MILLISECOND;

  /**
   * Lets small requests keep their pace when a large one has filled the window. At any other time
   * such a burst would only leave a gap a minute later.
   */
  private static final long CATCH_UP_WHEN_FULL = SECOND;

  /** Until after a request has left the window. */
  private static final long LARGEST_MEMORY = 90 * SECOND;

  /** The next request can overtake a hang-up, and some servers look for one only now and then. */
  private static final long HANG_UP_SEEN = SECOND;

  /** The weight of the newest request in the running share of refusals. */
  private static final double NEWEST = 1.0 / 8;

  /** Above this share, each refusal costs some turns: the leader's back-off takes a second. */
  private static final double BRAKE_SHARE = 0.6;

  private static final int BRAKE_TURNS = 16;

  private final LongSupplier clock;
  private final Meter[] meters = QuotaLimit.ALL.stream().map(Meter::new).toArray(Meter[]::new);
  private final Meter creditedSecond = new Meter(QuotaLimit.REQUESTS_PER_SECOND);
  private final RoundTrips roundTrips = new RoundTrips();
  private final Pacer requestPace = new Pacer();
  private final Pacer tokenPace = new Pacer();
  private final TokenForecast forecast = new TokenForecast();
  private final Pacer outputPace = new Pacer();
  private final TokenForecast outputForecast = new TokenForecast();
  private final Deliveries deliveries = new Deliveries();
  private final RealWindow realWindow = new RealWindow();
  private Allowance allowance = Allowance.NONE;
  private long ledger;
  private long refused;
  private long shutOut;
  private long answerBytes;
  private volatile long queued;
  private double refusedShare;
  private long waitingTokens;
  private long waitingOutput;
  private long largestTokens;
  private long largestAt = NEVER;
  private long fullAt = NEVER;
  private long heldBackAt = NEVER;
  private long leaseEnd = NEVER;
  private @Nullable Runnable awaitingSlot;
  private volatile boolean reachable = true;

  public LeasedPermits(LongSupplier clock) {
    this.clock = clock;
  }

  /** Replaces the allowance and the lease with the leader's newest word. */
  public synchronized void renew(Allowance next, long nextLedger, long nextLeaseEnd) {
    allowance = next;
    ledger = nextLedger;
    leaseEnd = nextLeaseEnd;
    roundTrips.vouchFor(next.minRoundTripNanos());
    long now = clock.getAsLong();
    requestPace.setRate(next.requestRate(), now);
    tokenPace.setRate(next.tokenRate(), now);
    outputPace.setRate(next.outputRate(), now);
  }

  /** The totals for the next heartbeat. */
  public synchronized PermitUsage report() {
    long now = clock.getAsLong();
    var usage =
        new PermitUsage(
            Amounts.of(limit -> meter(limit).spent()),
            Amounts.of(limit -> meter(limit).settled()),
            Amounts.of(limit -> meter(limit).cooled(now)),
            refused,
            shutOut,
            waitingTokens,
            deliveries.count(),
            answerBytes,
            queued);
    waitingTokens = 0;
    return usage;
  }

  public synchronized long oldestUndeliveredLedger() {
    return deliveries.oldestLedger();
  }

  public synchronized long chargedTokens() {
    return meter(QuotaLimit.TOKENS_PER_MINUTE).settled();
  }

  public synchronized long openRequests() {
    return meter(QuotaLimit.IN_FLIGHT).inUse(clock.getAsLong());
  }

  public synchronized void noteAnswers(long bytes) {
    answerBytes += bytes;
  }

  public long queued() {
    return queued;
  }

  @Override
  public void setQueued(long requests) {
    queued = requests;
  }

  public boolean isReachable() {
    return reachable;
  }

  @Override
  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  @Override
  public @Nullable Permit tryAcquire(long tokens) {
    return tryAcquire(tokens, 0);
  }

  @Override
  public @Nullable Permit tryAcquire(long estimate, long spare) {
    return tryAcquire(estimate, spare, 0);
  }

  @Override
  public synchronized @Nullable Permit tryAcquire(long estimate, long spare, long outputCap) {
    // Few answers fill their cap, so one that passes the whole share need not wait for ever.
    long output = Math.min(outputCap, allowance.longestAnswer());
    long tokens = estimate + spare;
    long now = clock.getAsLong();
    if (readyAt(tokens, output, now) > now) {
      waitingOutput = output;
      heldBackAt = now;
      waitingTokens = Math.max(waitingTokens, Math.max(1, Math.max(tokens, output)));
      if (tokens > room(QuotaLimit.TOKENS_PER_MINUTE, now)) {
        fullAt = now;
      }
      return null;
    }
    for (QuotaLimit limit : QuotaLimit.ALL) {
      meter(limit).spend(limit.weight(tokens, output));
    }
    creditedSecond.spend(1);
    if (!allowance.nearLimit() && now - heldBackAt < Pacer.MOST_MISSED) {
      requestPace.keepMissedTurns(CATCH_UP, now);
      tokenPace.keepMissedTurns(CATCH_UP, now);
    }
    requestPace.spend(1, CATCH_UP, now);
    long likely = forecast.opened(estimate);
    tokenPace.spend(likely, tokenCatchUp(tokens, now), now);
    var answer = new Output(output, outputForecast.opened(output));
    outputPace.spend(answer.paced(), CATCH_UP, now);
    refusedShare *= 1 - NEWEST;
    deliveries.sent(ledger, now);
    return new Taken(tokens, estimate, likely, answer, ledger, now, leaseEnd);
  }

  @Override
  public synchronized long nanosUntilRetry(long tokens) {
    long now = clock.getAsLong();
    return Math.clamp(readyAt(tokens, waitingOutput, now) - now, SHORTEST_WAIT, LONGEST_WAIT);
  }

  @Override
  public synchronized void onFreeSlot(Runnable task) {
    awaitingSlot = room(QuotaLimit.IN_FLIGHT, clock.getAsLong()) > 0 ? null : task;
  }

  @Override
  public synchronized Quota.TokenCounting tokenCounting() {
    return allowance.tokenCounting();
  }

  @Override
  public synchronized @Nullable Gateway endpoint() {
    return allowance.endpoint();
  }

  @Override
  public synchronized long heaviestRequest() {
    return allowance.heaviestRequest();
  }

  @Override
  public synchronized int mostPerWrite() {
    return allowance.mostPerWrite();
  }

  /**
   * A large request keeps others out of the window for as long as its tokens are worth, and then
   * frees that room at once. So much is made good, or the room would stay empty for a minute.
   */
  private long tokenCatchUp(long tokens, long now) {
    if (tokens >= largestTokens || now - largestAt > LARGEST_MEMORY) {
      largestTokens = tokens;
      largestAt = now;
    }
    return now - fullAt < CATCH_UP_WHEN_FULL
        ? Math.max(CATCH_UP_WHEN_FULL, tokenPace.nanosOf(largestTokens))
        : CATCH_UP;
  }

  /** The earliest time at which the request might be allowed. */
  private long readyAt(long tokens, long output, long now) {
    if (now >= leaseEnd || allowance.granted().isZero() || deliveries.areStuck(now)) {
      return now + LONGEST_WAIT;
    }
    long readyAt =
        Math.max(requestPace.readyAt(), Math.max(tokenPace.readyAt(), outputPace.readyAt()));
    if (deliveries.count() >= allowance.mostUndelivered()) {
      readyAt = Math.max(readyAt, now + 1);
    }
    for (QuotaLimit limit : QuotaLimit.ALL) {
      Meter meter = ownMeter(limit);
      long weight = limit.weight(tokens, output);
      if (weight > room(limit, now)) {
        readyAt = Math.max(readyAt, Math.max(now + 1, meter.nextReturn(now)));
      } else if (weight > allowance.reach().get(limit) - meter.spent()) {
        readyAt = Math.max(readyAt, now + LONGEST_WAIT);
      }
    }
    return readyAt;
  }

  private long room(QuotaLimit limit, long now) {
    long margin = limit == QuotaLimit.TOKENS_PER_MINUTE ? forecast.margin() : 0;
    long most = allowance.granted().get(limit);
    if (limit == QuotaLimit.REQUESTS_PER_SECOND && allowance.nearLimit()) {
      most = Math.min(most, realWindow.most(allowance.requestRate(), now));
    }
    return most - ownMeter(limit).inUse(now) - margin;
  }

  private Meter ownMeter(QuotaLimit limit) {
    return limit == QuotaLimit.REQUESTS_PER_SECOND ? creditedSecond : meter(limit);
  }

  private Meter meter(QuotaLimit limit) {
    return meters[limit.ordinal()];
  }

  /** The tokens that are kept for an answer, and those that it is likely to have. */
  private record Output(long kept, long paced) {}

  private final class Taken implements Permit {
    private final Output output;
    private final long tokens;
    private final long estimate;
    private final long paced;
    private final long underLedger;
    private final long takenAt;
    private final long validUntil;
    private Meter.@Nullable Cooling coolingTokens;
    private long produced;
    private long keptSpare;
    private boolean finished;

    Taken(
        long tokens,
        long estimate,
        long paced,
        Output output,
        long underLedger,
        long takenAt,
        long validUntil) {
      this.output = output;
      produced = output.kept();
      this.takenAt = takenAt;
      this.tokens = tokens;
      this.estimate = estimate;
      this.paced = paced;
      this.underLedger = underLedger;
      this.validUntil = validUntil;
    }

    @Override
    public boolean isValid() {
      return clock.getAsLong() < validUntil;
    }

    @Override
    public void delivered() {
      synchronized (LeasedPermits.this) {
        if (coolingTokens == null) {
          long now = clock.getAsLong();
          startCooling(now, roundTrips.creditAfter(takenAt, now));
        }
      }
    }

    private Meter.Cooling startCooling(long now, long credit) {
      if (coolingTokens == null) {
        deliveries.arrived(underLedger, now);
        creditedSecond.startCooling(1, now - credit);
        for (QuotaLimit limit : QuotaLimit.ON_REQUESTS) {
          meter(limit).settle(meter(limit).startCooling(1, now), 1, 1, now);
        }
        coolingTokens = meter(QuotaLimit.TOKENS_PER_MINUTE).startCooling(tokens, now);
      }
      return coolingTokens;
    }

    @Override
    public void refused() {
      synchronized (LeasedPermits.this) {
        if (!finished) {
          long now = clock.getAsLong();
          refused++;
          refusedShare = Math.min(1, refusedShare + NEWEST);
          if (refusedShare > BRAKE_SHARE && !allowance.heavyNoise()) {
            requestPace.skip(BRAKE_TURNS, now);
          }
          realWindow.refusedAt(creditedSecond.inUse(now), now);
        }
        finished();
      }
    }

    @Override
    public void shutOut() {
      synchronized (LeasedPermits.this) {
        if (!finished) {
          shutOut++;
        }
        finished();
      }
    }

    @Override
    public void produced(long outputTokens) {
      synchronized (LeasedPermits.this) {
        produced = outputTokens;
      }
    }

    @Override
    public void keepSpare() {
      synchronized (LeasedPermits.this) {
        keptSpare = tokens - estimate;
      }
    }

    @Override
    public void finished() {
      settle(estimate);
    }

    @Override
    public void settle(long counted) {
      end(counted, false);
    }

    @Override
    public void hungUp(long counted) {
      end(counted, true);
    }

    private void end(long counted, boolean hungUp) {
      synchronized (LeasedPermits.this) {
        if (!finished) {
          finished = true;
          long now = clock.getAsLong();
          meter(QuotaLimit.TOKENS_PER_MINUTE)
              .settle(startCooling(now, 0), tokens, counted + keptSpare, now);
          forecast.closed(estimate, tokens, counted);
          tokenPace.correct(counted - paced);
          Meter written = meter(QuotaLimit.OUTPUT_TOKENS_PER_MINUTE);
          written.settle(written.startCooling(output.kept(), now), output.kept(), produced, now);
          outputForecast.closed(output.kept(), output.kept(), produced);
          outputPace.correct(produced - output.paced());
          if (hungUp && allowance.granted().inFlight() < QuotaLimit.UNLIMITED) {
            meter(QuotaLimit.IN_FLIGHT).startCooling(1, now + HANG_UP_SEEN);
          } else {
            meter(QuotaLimit.IN_FLIGHT).release(1);
          }
          if (awaitingSlot instanceof Runnable task) {
            awaitingSlot = null;
            task.run();
          }
        }
      }
    }
  }
}
