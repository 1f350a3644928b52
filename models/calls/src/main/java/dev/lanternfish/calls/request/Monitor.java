package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.core.model.Gateway;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether one site's question works at this owner, as the ledger is told. It asks for probes. */
final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
  private static final int REFUSED_PROBES_TO_STAND_DOWN = 10;
  private static final long THROTTLED_IS_TROUBLE = SECONDS.toNanos(5);

  /** Any limit for a minute has been renewed by then, so this one is of another kind. */
  private static final long THROTTLED_IS_OUTAGE = SECONDS.toNanos(60);

  /** Whether an earlier statement had an answer to the question. */
  private enum History {
    UNKNOWN,
    LOOKING,
    ANSWERED,
    NEVER_ANSWERED
  }

  /** A stretch in which rows were only told to wait, whatever became of probes. */
  private record TurnedAway(long since, long last, String cause) {
    boolean isOutage() {
      return last - since > THROTTLED_IS_OUTAGE;
    }
  }

  final Breaker breaker = new Breaker();
  private final String statement;
  private final String gateway;
  private final Sender sender;
  private final Evidence evidence;
  private final Calls calls;
  private long answers;
  private long replies;
  private Health.Check check = Health.Check.NONE;
  private boolean awaitsValue;
  private History history = History.UNKNOWN;
  private OptionalLong throttledSince = OptionalLong.empty();
  private String throttleDetail = "";
  private @Nullable TurnedAway turnedAway;
  private @Nullable String tooHeavy;
  private @Nullable String logged;

  Monitor(String statement, Gateway gateway, Sender sender, Evidence evidence, Calls calls) {
    this.calls = calls;
    this.statement = statement;
    this.gateway = gateway.name();
    this.sender = sender;
    this.evidence = evidence;
  }

  /** The model took the request, whatever it made of the inputs. */
  void replied(CallGroup group, long now) {
    breaker.replied(group.number);
    throttledSince = OptionalLong.empty();
    if (!group.isProbe() || !calls.anyWaiting()) {
      turnedAway = null;
    }
    if (turnedAway == null || !turnedAway.isOutage()) {
      replies++;
    } else {
      breaker.delayProbe(now + THROTTLED_IS_TROUBLE);
    }
  }

  /** Rows were made to wait, and that does not count against them. */
  void rowsTurnedAway(String cause, long now) {
    turnedAway = new TurnedAway(turnedAway == null ? now : turnedAway.since(), now, cause);
  }

  /** A row's try counted against it, so its wait will end. */
  void rowsSuspected() {
    turnedAway = null;
  }

  void gotValue(Evidence.Period askedIn) {
    answers++;
    evidence.gotValue(askedIn);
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
    breaker.failed(group.number, group.sentAt);
    if (group.isProbe()) {
      evidence.probeFailed(group.sentIn());
      breaker.probeFailed(detail.isEmpty() ? cause : cause + ": " + detail, refused, now);
    }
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

  void fits() {
    tooHeavy = null;
  }

  /**
   * A site whose rows all fail is spared if it may have met a burst of bad rows, or old ones that
   * have no mark, and a probe gets an answer now. Rows that have a mark put no site in doubt.
   */
  void doubt(boolean inDoubt, Consumer<Consumer<Boolean>> mayBeSpared) {
    if (!inDoubt) {
      check = Health.Check.NONE;
      awaitsValue = false;
    } else if (check == Health.Check.NONE && evidence.failedInARow() > 0) {
      check = Health.Check.RUNNING;
      mayBeSpared.accept(
          found -> {
            if (check == Health.Check.RUNNING) {
              awaitsValue = found;
              check = found ? check : Health.Check.FAILED;
            }
          });
    }
  }

  /** Says whether the site's standing is known, and starts to find out if it is not. */
  boolean knowsStanding(Consumer<Consumer<Boolean>> findEarlierAnswers) {
    if (answers == 0 && history == History.UNKNOWN) {
      history = History.LOOKING;
      findEarlierAnswers.accept(
          found -> history = found ? History.ANSWERED : History.NEVER_ANSWERED);
    }
    return answers > 0 || history != History.LOOKING;
  }

  private Health.Standing standing(FailedRows failedRows) {
    if (answers > 0 || history != History.NEVER_ANSWERED) {
      return Health.Standing.SOUND;
    }
    return failedRows.allCutOff() ? Health.Standing.ALWAYS_CUT_OFF : Health.Standing.NEVER_ANSWERED;
  }

  boolean awaitsValue() {
    return awaitsValue;
  }

  void probed(CallGroup probe, boolean gotValue) {
    if (awaitsValue) {
      awaitsValue = false;
      check = gotValue ? Health.Check.NONE : Health.Check.FAILED;
      if (gotValue) {
        gotValue(probe.sentIn());
      }
    }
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
    if (tooHeavy != null) {
      return new Health.Trouble(Health.Kind.OUTAGE, gateway, tooHeavy, 0);
    }
    if (!isThrottled(now)) {
      return turnedAway != null && turnedAway.isOutage()
          ? new Health.Trouble(
              Health.Kind.OUTAGE, gateway, "it keeps turning rows away: " + turnedAway.cause(), 0)
          : null;
    }
    boolean endless = now - throttledSince.getAsLong() > THROTTLED_IS_OUTAGE;
    return new Health.Trouble(
        endless ? Health.Kind.OUTAGE : Health.Kind.THROTTLED,
        gateway,
        "it answers only HTTP 429" + throttleDetail,
        0);
  }

  Health health(FailedRows failedRows, long now) {
    boolean waiting = calls.anyWaiting() || awaitsValue;
    Health.Trouble trouble = waiting ? trouble(now) : null;
    String cause = trouble == null ? null : trouble.describe();
    if (cause != null && logged == null) {
      LOG.warn("query {} waits: {}", statement, cause);
    }
    logged = cause;
    return new Health(
        answers,
        replies,
        failedRows.count(),
        evidence.failedInARow(),
        failedRows.lastFailure(),
        check,
        standing(failedRows),
        waiting && trouble == null ? sender.pace() : Bottleneck.NO_CALLS,
        trouble);
  }
}
