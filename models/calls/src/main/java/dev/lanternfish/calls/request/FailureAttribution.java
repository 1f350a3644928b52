package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of one site's calls that were not answered. A row that fails again rests until the
 * model has taken a later request, so an outage costs it nothing, and it fails only when {@link
 * Evidence} convicts it. The gateway's words may name the reason or spare a row, and never convict.
 */
final class FailureAttribution {
  private static final long FIRST_REST = MILLISECONDS.toNanos(100);

  /** Some gateways name a whole minute for a slot that is free in a moment. */
  private static final long LONGEST_BLIND_WAIT = SECONDS.toNanos(5);

  /** Long enough for the wait to count as an outage, and for that to end a query. */
  private static final long CLEARED_FOR = SECONDS.toNanos(90);

  private static final int MOST_DOUBLINGS = 2;

  private final Loop loop;
  private final StatementContext statement;
  private final Supplier<SizeLimit> sizeLimit;
  private final Calls calls;
  private final Evidence evidence;
  private final FailedRows failedRows;
  private final Consumer<SqlException> failStatement;
  private final Runnable onChange;
  private final SizeTrials trials = new SizeTrials();
  final SizeRecheck recheck = new SizeRecheck();

  /** Those that have rested, and wait for a sign that the model works. */
  private final SequencedSet<Call> unproven = new LinkedHashSet<>();

  /** Those that have had the sign, and how many more requests must end before their next try. */
  private final Map<Call, Integer> givingWay = new LinkedHashMap<>();

  private record Delayed(List<Call> calls, Evidence.Period since) {}

  private final Set<Delayed> delayed = new LinkedHashSet<>();

  private final SizeWaits sizeWaits;
  private final Monitor monitor;

  FailureAttribution(
      Loop loop,
      StatementContext statement,
      Supplier<SizeLimit> sizeLimit,
      Calls calls,
      Evidence evidence,
      Monitor monitor,
      FailedRows failedRows,
      Consumer<SqlException> failStatement,
      Runnable onChange) {
    this.loop = loop;
    this.statement = statement;
    this.sizeLimit = sizeLimit;
    this.calls = calls;
    this.evidence = evidence;
    this.failedRows = failedRows;
    this.failStatement = failStatement;
    this.onChange = onChange;
    this.monitor = monitor;
    sizeWaits = new SizeWaits(loop, new Waits());
  }

  /** A failure that may be the inputs' fault. */
  void suspect(List<Call> group, FailureCause cause, Duration retryAfter, long now) {
    List<Call> idle = idle(group);
    int failures = 0;
    for (Call call : idle) {
      call.cap.failed();
      call.suspect = evidenceOf(call).failed(call.suspect, cause, group.size() == 1, now);
      failures = Math.max(failures, call.suspect.failures);
    }
    if (cause.isRefusal() || failures > 1) {
      halve(group);
    }
    rest(idle, retryAfter, cause.isRefusal() ? 0 : Math.clamp(failures - 1, 0, MOST_DOUBLINGS));
  }

  /** A failure that says nothing about the inputs. */
  void delay(List<Call> group, Duration retryAfter) {
    rest(idle(group), retryAfter, 0);
  }

  private void cutShortIfLong(List<Call> idle, Duration retryAfter) {
    if (retryAfter.toNanos() > LONGEST_BLIND_WAIT && !idle.isEmpty()) {
      Delayed wait = new Delayed(idle, evidence.periodOf(loop.nanos()));
      loop.schedule(
          () -> {
            delayed.add(wait);
            reconsider();
          },
          LONGEST_BLIND_WAIT);
      loop.schedule(() -> delayed.remove(wait), retryAfter.toNanos());
    }
  }

  /** Whether rows wait for another request of the site's, which may have to be a probe. */
  boolean needsControl() {
    return !unproven.isEmpty()
        || !givingWay.isEmpty()
        || !delayed.isEmpty()
        || sizeWaits.probeBytes() > 0;
  }

  /** The retry queues for a permit like any other request, so retries cannot make a storm. */
  private void rest(List<Call> idle, Duration retryAfter, int doublings) {
    idle.forEach(call -> calls.move(call, Call.State.RESTING));
    cutShortIfLong(idle, retryAfter);
    long longest = FIRST_REST << doublings;
    long nanos = retryAfter.toNanos() + loop.random().nextLong(longest / 2, longest);
    loop.schedule(
        () -> {
          idle.reversed().forEach(this::wake);
          onChange.run();
        },
        nanos);
  }

  /** The model took the request, whatever it made of the inputs. */
  void replied(CallGroup group) {
    int earlierFailures = 0;
    for (Call call : group.calls) {
      earlierFailures = Math.max(earlierFailures, call.suspect == null ? 0 : call.suspect.failures);
    }
    boolean news = evidence.replied(group.sentIn(), earlierFailures);
    if (trials.replied(group, earlierFailures) || news) {
      reconsider();
    }
    if (recheck.replied(group, loop.nanos())) {
      failStatementSoon(
          SqlState.EXTERNAL_ROUTINE_NULL_VALUE_NOT_ALLOWED,
          "the gateway now answers texts that it had refused for their length, so their rows"
              + " should not be NULL; run the statement again");
    }
  }

  /** That drops the site's calls, of which the caller may be going through a list. */
  private void failStatementSoon(SqlState state, String message) {
    loop.execute(() -> failStatement.accept(new SqlException(state, message)));
  }

  /** The model has taken a text of this length. */
  void lengthTaken(long bytes) {
    sizeLimit.get().answered(bytes);
  }

  /** A probe as long as a row on trial has failed. */
  void longProbeFailed(CallGroup probe, FailureCause.Kind kind, long now) {
    recheck.failed(probe, kind);
    for (Call cleared : trials.probeFailed(probe)) {
      sizeLimit.get().probesFailed(probe.textBytes, now);
      forget(cleared);
      cleared.suspect = null;
      cleared.clearedUntil = now + CLEARED_FOR;
      wake(cleared);
    }
    onChange.run();
  }

  /** Any request of the site's has ended, and has had its turn at a balancer. */
  void requestEnded(CallGroup group) {
    if (group.isProbe()) {
      sizeWaits.probeEnded(group.textBytes);
    }
    if (!givingWay.isEmpty()) {
      givingWay.replaceAll((_, turns) -> turns - 1);
      for (Call call : List.copyOf(Maps.filterValues(givingWay, turns -> turns == 0).keySet())) {
        givingWay.remove(call);
        calls.retry(call);
      }
      onChange.run();
    }
  }

  private void reconsider() {
    for (Iterator<Delayed> waits = delayed.iterator(); waits.hasNext(); ) {
      Delayed wait = waits.next();
      if (evidence.hasWorkedSince(wait.since())) {
        waits.remove();
        wait.calls().forEach(this::wake);
      }
    }
    if (!unproven.isEmpty()) {
      List<Call> waiting = List.copyOf(unproven);
      unproven.clear();
      waiting.forEach(this::wake);
      onChange.run();
    }
  }

  /** A first failure is simply tried again, since most are chance and a probe is billed. */
  private void wake(Call call) {
    if (call.state != Call.State.RESTING || givingWay.containsKey(call)) {
      return;
    }
    Evidence own = evidenceOf(call);
    Evidence.Suspect suspect = call.suspect;
    if (suspect == null || (suspect.failures == 1 && !call.outwaitedItsSize)) {
      calls.retry(call);
    } else if (!own.hasWorkedSince(suspect)) {
      unproven.add(call);
    } else if (isTooLong(call, suspect) || own.convicts(suspect)) {
      convict(call, suspect.cause());
    } else {
      retryAfter(call, own.nextGap(suspect));
    }
  }

  /**
   * All of its length have failed for the whole wait, so one more failure beside an answer will do.
   */
  private boolean isTooLong(Call call, Evidence.Suspect suspect) {
    return call.outwaitedItsSize && suspect.cause().mayBeASizeLimit() && isTakenAsTooLong(call);
  }

  private void retryAfter(Call call, int others) {
    if (others == 0) {
      calls.retry(call);
    } else {
      givingWay.put(call, others);
    }
  }

  private void convict(Call call, FailureCause cause) {
    if (cause.kind() == FailureCause.Kind.NO_CREDIT) {
      failStatementSoon(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, cause.failure().message());
    } else if (mayPassWithItsSize(call, cause)
        && call.textBytes() > ProbeText.USUAL_BYTES
        && trials.evidenceOf(call) == null) {
      trials.begin(call);
      call.suspect = null;
      calls.retry(call);
    } else {
      trials.end(call);
      if (mayBecomeNullForItsSize(call, cause) && isTakenAsTooLong(call)) {
        recheck.rowFailed(
            sizeLimit.get().probedLength(call.textBytes()), cause.kind(), loop.nanos());
      }
      failedRows.fail(call, cause.failure());
    }
  }

  /**
   * Whether the row waits while all requests of its size meet this failure. For what may be a limit
   * on length, it waits only for a time, and only if it would otherwise become NULL.
   */
  private boolean mayPassWithItsSize(Call call, FailureCause cause) {
    return cause.mayBeForSize()
        || (mayBecomeNullForItsSize(call, cause) && !isTakenAsTooLong(call));
  }

  private boolean mayBecomeNullForItsSize(Call call, FailureCause cause) {
    return cause.mayBeASizeLimit()
        && statement.models().failuresBecomeNull()
        && !FailedRows.willBeHalved(call, cause.failure());
  }

  private boolean isTakenAsTooLong(Call call) {
    return sizeLimit.get().isPassedBy(call.textBytes(), statement.job());
  }

  /** Whether a row's failure is that of all requests of its size, which a trial has just shown. */
  boolean isCleared(Call call, FailureCause cause, long now) {
    return cause.mayBeForSize() && now < call.clearedUntil;
  }

  /** Says whether the request's row now waits, since all of its length are failing. */
  boolean waitsForItsSize(CallGroup group, FailureCause cause, long now) {
    if (group.calls.size() > 1 || !failsForItsSize(group.calls.getFirst(), cause, now)) {
      return false;
    }
    for (Call call : idle(group.calls)) {
      calls.move(call, Call.State.RESTING);
      sizeWaits.add(call, cause);
    }
    return true;
  }

  private boolean failsForItsSize(Call call, FailureCause cause, long now) {
    boolean fails =
        cause.mayBeASizeLimit()
            && sizeLimit.get().isFailing(call.textBytes(), now)
            && mayPassWithItsSize(call, cause);
    if (fails) {
      monitor.rowsTurnedAway(cause.failure().message(), now);
    }
    return fails;
  }

  private final class Waits implements SizeWaits.Host {
    @Override
    public boolean keepsWaiting(Call call, FailureCause cause, long now) {
      return call.state == Call.State.RESTING && failsForItsSize(call, cause, now);
    }

    @Override
    public void release(Call call) {
      if (call.state == Call.State.RESTING && !givingWay.containsKey(call)) {
        unproven.remove(call);
        trials.end(call);
        call.suspect = null;
        call.outwaitedItsSize = isTakenAsTooLong(call);
        calls.retry(call);
      }
    }

    @Override
    public void reviewed() {
      onChange.run();
    }
  }

  private Evidence evidenceOf(Call call) {
    return requireNonNullElse(trials.evidenceOf(call), evidence);
  }

  /** How long the next probe should be. */
  int controlBytes() {
    return sizeWaits.probeBytes() > 0 ? sizeWaits.probeBytes() : trials.medianResting();
  }

  /** The suspect that has waited longest for the model to take a later request. */
  Evidence.@Nullable Suspect awaitingProof() {
    return unproven.isEmpty() ? null : unproven.getFirst().suspect;
  }

  void forget(Call call) {
    sizeWaits.forget(call);
    unproven.remove(call);
    givingWay.remove(call);
    trials.end(call);
  }

  /** Corners a bad input. */
  static void halve(List<Call> group) {
    group.forEach(call -> call.groupLimit = Math.ceilDiv(group.size(), 2));
  }

  /** Those whose fate no other request of this site's will decide. */
  private static List<Call> idle(List<Call> group) {
    return group.stream()
        .filter(call -> call.state == Call.State.SENT && call.ownRequests == 0)
        .toList();
  }
}
