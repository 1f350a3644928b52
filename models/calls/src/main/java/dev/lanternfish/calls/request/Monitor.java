package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.core.model.Gateway;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Whether one route works for one site at this owner, and if not, why. */
final class Monitor {
  private static final int REFUSED_PROBES_TO_STAND_DOWN = 10;
  private static final long THROTTLED_IS_TROUBLE = SECONDS.toNanos(5);

  /** Any limit for a minute has been renewed by then, so this one is of another kind. */
  private static final long THROTTLED_IS_OUTAGE = SECONDS.toNanos(60);

  /** A stretch in which rows were only told to wait, whatever became of probes. */
  private record TurnedAway(long since, long last, String cause) {
    boolean isOutage() {
      return last - since > THROTTLED_IS_OUTAGE;
    }

    String describe() {
      return "it keeps turning rows away: " + cause;
    }
  }

  final Breaker breaker = new Breaker();
  private final String gateway;
  private final long timeoutNanos;
  private final Sender sender;
  private final Evidence evidence;
  private final Runnable onReply;
  private final BooleanSupplier rowsWait;
  private OptionalLong throttledSince = OptionalLong.empty();
  private String throttleDetail = "";
  private @Nullable TurnedAway turnedAway;
  private @Nullable String tooHeavy;

  Monitor(
      Gateway gateway,
      Sender sender,
      Evidence evidence,
      Runnable onReply,
      BooleanSupplier rowsWait) {
    this.onReply = onReply;
    this.rowsWait = rowsWait;
    this.gateway = gateway.name();
    timeoutNanos = gateway.timeout().toNanos();
    this.sender = sender;
    this.evidence = evidence;
  }

  /** The model took the request, whatever it made of the inputs. */
  void replied(CallGroup group, long now) {
    breaker.replied(group.number);
    throttledSince = OptionalLong.empty();
    if (!group.isProbe() || !rowsWait.getAsBoolean()) {
      turnedAway = null;
    }
    if (turnedAway == null || !turnedAway.isOutage()) {
      onReply.run();
    } else {
      breaker.delayProbe(now + THROTTLED_IS_TROUBLE);
    }
  }

  /** Rows were made to wait, and that does not count against them. */
  void rowsTurnedAway(String cause, long now) {
    turnedAway = new TurnedAway(turnedAway == null ? now : turnedAway.since(), now, cause);
  }

  /** Why rows wait, before that has lasted long enough to be an outage. */
  Health.@Nullable Trouble turnsRowsAway() {
    return turnedAway != null && turnedAway.last() - turnedAway.since() > THROTTLED_IS_TROUBLE
        ? new Health.Trouble(Health.Kind.THROTTLED, gateway, turnedAway.describe(), 0)
        : null;
  }

  /** A row's try counted against it, so its wait will end. */
  void rowsSuspected() {
    turnedAway = null;
  }

  void throttled(CallGroup group, String detail, long now) {
    breaker.throttled();
    throttledSince = OptionalLong.of(throttledSince.orElse(now));
    if (group.isProbe()) {
      throttleDetail = detail.isEmpty() ? "" : ": " + detail;
      breaker.delayProbe(now + THROTTLED_IS_TROUBLE);
    }
  }

  /** Whether nothing but rate limits has come back for a while. A probe then asks why. */
  boolean isThrottled(long now) {
    return now - throttledSince.orElse(now) > THROTTLED_IS_TROUBLE;
  }

  /** A fault that may pass. {@code detail} is the gateway's own words. */
  void faulted(CallGroup group, String cause, String detail, long now) {
    failed(group, cause, detail, false, now);
  }

  /** Says whether this worker seems unable to use the gateway at all. */
  boolean refused(CallGroup group, String cause, String detail, long now) {
    failed(group, cause, detail, true, now);
    return group.isProbe()
        && breaker.refusedProbes() >= REFUSED_PROBES_TO_STAND_DOWN
        && !sender.hasWorkedSince(breaker.failingSince());
  }

  /** Only the reply to a probe is quoted, since any other can quote a row. */
  private void failed(CallGroup group, String cause, String detail, boolean refused, long now) {
    breaker.failed(group.number, group.sentAt, mayHaveTimedOut(group, now));
    if (group.isProbe()) {
      evidence.probeFailed(group.sentIn());
      breaker.probeFailed(detail.isEmpty() ? cause : cause + ": " + detail, refused, now);
    }
  }

  boolean mayHaveTimedOut(CallGroup failed, long now) {
    return now - failed.sentAt > timeoutNanos / 10 * 9;
  }

  /** The rows wait, since a limit that is too low is not their fault. */
  void tooHeavy(long tokens) {
    tooHeavy =
        "its tokens_per_minute leaves a worker too little for a request of %d tokens"
            .formatted(tokens);
  }

  boolean isTooHeavy() {
    return tooHeavy != null;
  }

  /** Why a row cannot be sent, though the gateway works. */
  Health.@Nullable Trouble heavyRow() {
    return tooHeavy == null ? null : new Health.Trouble(Health.Kind.OUTAGE, gateway, tooHeavy, 0);
  }

  void fits() {
    tooHeavy = null;
  }

  Health.@Nullable Trouble trouble(long now) {
    if (sender.trouble() instanceof Health.Trouble unreachable) {
      return unreachable;
    }
    if (breaker.cause() instanceof String cause) {
      Health.Kind refusal =
          sender.hasWorkedSince(breaker.failingSince())
              ? Health.Kind.QUESTION_REFUSED
              : Health.Kind.WORKER_REFUSED;
      long refused = breaker.refusedProbes();
      return new Health.Trouble(
          refused > 0 ? refusal : Health.Kind.OUTAGE, gateway, cause, refused);
    }
    if (!isThrottled(now)) {
      return turnedAway != null && turnedAway.isOutage()
          ? new Health.Trouble(Health.Kind.OUTAGE, gateway, turnedAway.describe(), 0)
          : null;
    }
    boolean endless = now - throttledSince.getAsLong() > THROTTLED_IS_OUTAGE;
    return new Health.Trouble(
        endless ? Health.Kind.OUTAGE : Health.Kind.THROTTLED,
        gateway,
        "it answers only HTTP 429" + throttleDetail,
        0);
  }
}
