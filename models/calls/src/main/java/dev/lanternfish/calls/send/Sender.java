package dev.lanternfish.calls.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.send.HttpAttempt.RateSign;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.FairQueue;
import dev.lanternfish.core.statement.HeadStart;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one gateway's requests. A source waits in the fair queue until it has a lease, budget, a
 * connection and a permit all at once, and its request is then written: nothing queues after the
 * permit.
 */
public final class Sender {

  /** Permits are taken in small bursts, which saves wake-ups and system calls. */
  private static final long USUAL_SLEEP = MILLISECONDS.toNanos(10);

  /** A write may follow its lease check this late, and still be within 2 s of a cancel. */
  private static final long LATEST_WRITE = MILLISECONDS.toNanos(400);

  /** More room for an attachment of unknown weight would leave the quota unused while it waits. */
  private static final int UNKNOWN_ATTACHMENT_ONE_IN = 20;

  /** A request does not wait for this part of a share, which may be kept for lost owners. */
  private static final int NOT_AWAITED_ONE_IN = 8;

  private static final long RECENTLY = MILLISECONDS.toNanos(500);
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private enum Step {
    SENT,
    SKIP_SOURCE,
    WAIT
  }

  private record Unwritten(Account account, Permits.Permit permit) {}

  private final Loop loop;
  private final Permits permits;

  /** This owner's part of the gateway's quota, and so of each head start. */
  private final DoubleSupplier ownPart;

  private final GatewayMeters meters;
  private final Transmitter.Factory transmitters;
  private Gateway gateway;
  private Quota lastQuota;
  private boolean hasMoved;
  private Transmitter transmitter;
  private Reachability reachability;
  private final ModelLimits modelLimits = new ModelLimits();
  private final HttpAttempt.Observer observer = new Observer();
  private final FairQueue<Source> queue;
  private final PermitWaits waits;
  private final Set<Source> sources = new LinkedHashSet<>();
  private final List<Unwritten> unwritten = new ArrayList<>();
  private long unwrittenSince;
  private long lastSentAt;
  private long slotFreedAt = LONG_AGO;
  private long answeredAt = LONG_AGO;
  private long latestAnsweredSentAt = LONG_AGO;
  private int open;
  private boolean lastWasExclusive;
  private boolean pumpScheduled;
  private boolean lacksPermits;
  private boolean waiting;

  Sender(
      Gateway gateway,
      Transmitter.Factory factory,
      Loop loop,
      Permits permits,
      DoubleSupplier ownPart,
      GatewayMeters meters) {
    queue = new FairQueue<>(loop::nanos);
    waits = new PermitWaits(loop.nanos());
    this.ownPart = ownPart;
    this.loop = loop;
    this.permits = permits;
    this.meters = meters;
    this.gateway = gateway;
    lastQuota = gateway.quota();
    transmitters = factory;
    transmitter = factory.open(gateway, () -> pumpIn(0));
    reachability = new Reachability(gateway, transmitter, permits);
  }

  public void add(Source source) {
    sources.add(source);
    queue.add(source, source.account().statement());
  }

  public void remove(Source source) {
    sources.remove(source);
    queue.remove(source);
    reachability.forget(source);
  }

  /** The source may have something to send. */
  public void offer(Source source) {
    queue.setWaiting(source, true);
    pumpIn(0);
  }

  /** The tokens that a request takes from the limit. */
  public long weight(TokenLoad load) {
    return load.weight(permits.tokenCounting());
  }

  /** Where its requests go now. */
  public Gateway endpoint() {
    return gateway.endpoint();
  }

  /** Why nothing can be sent. */
  public Health.@Nullable Trouble trouble() {
    return reachability.trouble();
  }

  /** Whether a request of any source that was sent after that time has been answered. */
  public boolean hasWorkedSince(long time) {
    return latestAnsweredSentAt > time;
  }

  /** The gateway refuses all that the source sends, and has taken nothing else meanwhile. */
  public void standDown(Source source) {
    reachability.refused(source, loop.nanos());
  }

  /** Whether max_in_flight is what requests wait for, and hanging up on one would help. */
  public boolean isShortOfSlots() {
    return lastSentAt - slotFreedAt < RECENTLY && transmitter.abortsFreeSlots();
  }

  /** Of a source that has requests queued or open. */
  public Bottleneck pace() {
    return lacksPermits ? Bottleneck.QUOTA : Bottleneck.REPLIES;
  }

  public QuotaUse quotaUse(long now) {
    return waits.lately(now);
  }

  /** Whether requests wait for the gateway's quota, or for a limit of that model's own. */
  public boolean isFullFor(Model model) {
    return lacksPermits || modelLimits.isLimited(model.remoteName());
  }

  /** Whether the next request waits, for a permit or for a connection. */
  public boolean isWaiting() {
    return waiting;
  }

  long queued() {
    return sources.stream().mapToLong(Source::waiting).sum();
  }

  boolean isIdle() {
    return sources.isEmpty();
  }

  /**
   * Running statements keep their URL for as long as the permits are within its last limits. Beyond
   * those they go where the permits are for, and from then on take each change of options.
   */
  private @Nullable Gateway newerPlace() {
    if (!(permits.endpoint() instanceof Gateway newest)) {
      return null;
    }
    if (hasMoved) {
      boolean isSame = newest == gateway || newest.endpoint().equals(gateway.endpoint());
      return isSame || newest.placedAtMillis() < gateway.placedAtMillis() ? null : newest;
    }
    if (newest.placedAtMillis() == gateway.placedAtMillis()) {
      lastQuota = newest.quota();
    }
    return newest.placedAtMillis() > gateway.placedAtMillis()
            && newest.quota().allowsMoreThan(lastQuota)
        ? newest
        : null;
  }

  private void followGateway() {
    if (newerPlace() instanceof Gateway newest) {
      hasMoved = true;
      // By then its open requests have ended.
      loop.schedule(transmitter::close, 2 * gateway.timeout().toNanos());
      reachability.close();
      gateway = newest;
      transmitter = transmitters.open(newest, () -> pumpIn(0));
      reachability = new Reachability(newest, transmitter, permits);
    }
  }

  void check(boolean impaired) {
    followGateway();
    reachability.check(impaired, loop.nanos());
    if (reachability.trouble() != null) {
      meters.unreachable();
    }
  }

  void close() {
    reachability.close();
    transmitter.close();
  }

  private void pumpIn(long nanos) {
    if (!pumpScheduled) {
      pumpScheduled = true;
      loop.schedule(
          () -> {
            pumpScheduled = false;
            pump();
          },
          nanos);
    }
  }

  private void slotFreed() {
    slotFreedAt = loop.nanos();
    pump();
  }

  private void pump() {
    followGateway();
    double part = ownPart.getAsDouble();
    int unflushed = 0;
    waits.resumed(loop.nanos());
    lacksPermits = false;
    waiting = false;
    while (queue.peek() instanceof Source source) {
      Step step = serve(source, part);
      if (step == Step.WAIT) {
        waiting = true;
        break;
      }
      if (step == Step.SKIP_SOURCE) {
        queue.setWaiting(source, false);
      } else if (++unflushed >= permits.mostPerWrite()) {
        unflushed = 0;
        transmitter.write(this::mayStillWrite);
        unwritten.clear();
      }
    }
    transmitter.flush(this::mayStillWrite);
    unwritten.clear();
  }

  /** False if this process froze after it checked the leases, and one has run out meanwhile. */
  private boolean mayStillWrite() {
    return loop.nanos() - unwrittenSince < LATEST_WRITE
        || unwritten.stream().allMatch(each -> each.account().maySend() && each.permit().isValid());
  }

  private Step serve(Source source, double part) {
    Account account = source.account();
    long now = loop.nanos();
    Request request = account.maySend() ? source.next(now, permits.heaviestRequest()) : null;
    if (request == null) {
      return Step.SKIP_SOURCE;
    }
    Model model = request.prompt().model();
    if (!modelLimits.admits(model.remoteName(), now)) {
      return Step.SKIP_SOURCE;
    }
    if (account.isCostLimited() && !model.prices().stated()) {
      source.fail(unpriced(model));
      return Step.SKIP_SOURCE;
    }
    if (account.awaitsReplies(source.tally(), model)) {
      return Step.SKIP_SOURCE;
    }
    // What is not budgeted reserves nothing, but is of no use to a statement that can buy no row.
    Amount worstCase =
        request.isBudgeted()
            ? request.load().worstCase(model, source.tally().excessTokens())
            : new Amount(1, 1, model.prices().mostCost(1, 1));
    if (request.needsBudgetLeft() && !account.covers(worstCase)) {
      if (!request.isOptional()) {
        account.need(worstCase);
      }
      return Step.SKIP_SOURCE;
    }
    if (open > 0 && (lastWasExclusive || request.isExclusive())) {
      return Step.WAIT;
    }
    if (!transmitter.ready(1 + source.waiting(), request.isIsolated())) {
      return request.isIsolated() ? Step.SKIP_SOURCE : Step.WAIT;
    }
    Quota quota = model.gateway().quota();
    long likely = weight(request.load());
    long spare = spareTokens(request.load(), source);
    Permits.Permit permit = permits.tryAcquire(likely, spare, request.load().cap());
    if (permit == null) {
      lacksPermits = true;
      // Permits come back in the bursts that they left in, and each idles until it is noticed.
      long retry = permits.nanosUntilRetry(likely + spare);
      long sleep = retry < USUAL_SLEEP / 2 ? USUAL_SLEEP : retry;
      pumpIn(sleep);
      waits.forPermit(now + sleep);
      permits.onFreeSlot(() -> loop.execute(this::slotFreed));
      return Step.WAIT;
    }
    Prompt.Encoded encoded = encode(source, request);
    if (encoded == null || !permit.isValid() || !account.maySend() || newerPlace() != null) {
      permit.finished();
      return Step.SKIP_SOURCE;
    }
    unwrittenSince = unwritten.isEmpty() ? now : unwrittenSince;
    unwritten.add(new Unwritten(account, permit));
    lastSentAt = now;
    open++;
    lastWasExclusive = request.isExclusive();

    double seconds = request.load().share(quota) / part;
    waits.sent(seconds);
    queue.charge(source, seconds, request.calls() / (HeadStart.CALLS * part));
    meters.sent(request.purpose());
    modelLimits.sent(model.remoteName(), now);
    new HttpAttempt(request, permit, worstCase, encoded.decoder(), observer, now)
        .send(account, source.tally(), transmitter, encoded.post());
    return Step.SENT;
  }

  /**
   * No earlier text tells what this one counts, so a request holds the most that it can come to
   * until its reply says. journal/token-limits.md has the cost.
   */
  private long spareTokens(TokenLoad load, Source source) {
    long heaviest = permits.heaviestRequest();
    if (heaviest == QuotaLimit.UNLIMITED) {
      return 0;
    }
    Quota.TokenCounting rule = permits.tokenCounting();
    long likely = load.weight(rule);
    long most = load.denseWeight(rule);
    if (!source.knowsDensity()) {
      most = Math.clamp(likely + heaviest / UNKNOWN_ATTACHMENT_ONE_IN, most, load.mostWeight(rule));
    }
    return Math.max(0, Math.min(most, heaviest - heaviest / NOT_AWAITED_ONE_IN) - likely);
  }

  private static SqlException unpriced(Model model) {
    return new SqlException(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "a cost limit applies, but model \"%s\" has no input_price or output_price to count it by"
            .formatted(model.name()));
  }

  private static Prompt.@Nullable Encoded encode(Source source, Request request) {
    try {
      return request.encode();
    } catch (SqlException diskFailed) {
      source.fail(diskFailed);
      return null;
    }
  }

  private final class Observer implements HttpAttempt.Observer {
    @Override
    public long nanos() {
      return loop.nanos();
    }

    @Override
    public Quota.TokenCounting tokenCounting() {
      return permits.tokenCounting();
    }

    /** A 503 among answers is a limiter's. In an outage, slowing down would only delay recovery. */
    @Override
    public RateSign replied(Request request, int status, Outcome outcome, long sentAt, long now) {
      String model = request.prompt().model().remoteName();
      meters.replied(status);
      if (outcome instanceof Outcome.Answered) {
        answeredAt = now;
        modelLimits.answered(model, now);
        if (sentAt > latestAnsweredSentAt) {
          latestAnsweredSentAt = sentAt;
          reachability.answered(sentAt);
        }
        meters.answered(now - sentAt, outcome.usage());
        return RateSign.NONE;
      }
      boolean limited =
          outcome instanceof Outcome.Throttled
              || (outcome instanceof Outcome.Transient failure
                  && failure.overloaded()
                  && now - answeredAt < RECENTLY);
      if (limited) {
        meters.throttled();
      }
      // A full flex tier says nothing of the quota.
      if (!limited || request.isFlex()) {
        return RateSign.NONE;
      }
      if (request.isShutOut(now)) {
        return modelLimits.isLimited(model) ? RateSign.NONE : RateSign.SHUT_OUT;
      }
      return modelLimits.refused(model) ? RateSign.NONE : RateSign.SLOW_DOWN;
    }

    @Override
    public void unanswered() {
      meters.unanswered();
    }

    @Override
    public void ended() {
      open--;
      meters.ended();
    }
  }
}
