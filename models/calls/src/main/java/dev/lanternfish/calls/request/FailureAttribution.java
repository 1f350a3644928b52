package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of one site's calls that one route did not answer. A row that fails again rests
 * until the model has taken a later request, so an outage costs it nothing, and it fails only when
 * {@link Evidence} convicts it. The gateway's words may name the reason or spare a row, and never
 * convict.
 */
final class FailureAttribution {
  private static final long FIRST_REST = MILLISECONDS.toNanos(100);

  /** Some gateways name a whole minute for a slot that is free in a moment. */
  private static final long LONGEST_BLIND_WAIT = SECONDS.toNanos(5);

  /** Long enough for the wait to count as an outage, and for that to end a query. */
  private static final long CLEARED_FOR = SECONDS.toNanos(90);

  private static final int MOST_DOUBLINGS = 2;

  private final Loop loop;

  private final Calls calls;
  private final Evidence evidence;
  private final FailedRows failedRows;
  private final Consumer<SqlException> failStatement;
  private final Runnable onChange;
  private final SizeTrials trials = new SizeTrials();
  private final LengthOutage lengthOutage = new LengthOutage();

  /** Those that have rested, and wait for a sign that the model works. */
  private final SequencedSet<Call> unproven = new LinkedHashSet<>();

  /** Those that have had the sign, and how many more requests must end before their next try. */
  private final Map<Call, Integer> givingWay = new LinkedHashMap<>();

  private record Delayed(List<Call> calls, Evidence.Period since) {}

  private final Set<Delayed> delayed = new LinkedHashSet<>();

  private final Monitor monitor;
  private String lengthOutageCause = "";
  private String wordsToLongProbe = "";

  FailureAttribution(
      Loop loop,
      Calls calls,
      Evidence evidence,
      Monitor monitor,
      FailedRows failedRows,
      Consumer<SqlException> failStatement,
      Runnable onChange) {
    this.loop = loop;
    this.calls = calls;
    this.evidence = evidence;
    this.failedRows = failedRows;
    this.failStatement = failStatement;
    this.onChange = onChange;
    this.monitor = monitor;
  }

  /** A failure that may be the inputs' fault. */
  void suspect(List<Call> group, FailureCause cause, Duration retryAfter, long now) {
    List<Call> idle = idle(group);
    int failures = 0;
    for (Call call : idle) {
      call.cap = call.cap.failed();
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
  boolean needsControl(long now) {
    return !unproven.isEmpty()
        || !givingWay.isEmpty()
        || !delayed.isEmpty()
        || lengthOutage.isProbeDue(now);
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
  }

  /** The model has taken a text of this length. */
  void lengthTaken(long bytes) {
    for (Call call : lengthOutage.answered(bytes)) {
      wake(call);
      onChange.run();
    }
  }

  void sent(CallGroup group, long now) {
    lengthOutage.sent(group, now);
  }

  /** Rows that wait for their length count as turned away for as long as they wait. */
  void tick(long now) {
    if (lengthOutage.holdsAny()) {
      monitor.rowsTurnedAway(lengthOutage.describe(lengthOutageCause + wordsToLongProbe), now);
    }
  }

  /** The rows that wait because all requests of their length fail. */
  List<Call> heldForLength() {
    return lengthOutage.held();
  }

  boolean holdsForLength(Call call) {
    return lengthOutage.holds(call);
  }

  /** A probe as long as a row on trial has failed. {@code detail} is the gateway's own words. */
  void longProbeFailed(CallGroup probe, String detail, long now) {
    wordsToLongProbe = detail.isEmpty() ? "" : ": " + detail;
    for (Call cleared : trials.probeFailed(probe)) {
      lengthOutage.probesFailed(probe.textBytes);
      forget(cleared);
      cleared.suspect = null;
      cleared.clearedUntil = now + CLEARED_FOR;
      wake(cleared);
    }
    onChange.run();
  }

  /** Any request of the site's has ended, and has had its turn at a balancer. */
  void requestEnded() {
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
    if (call.state != Call.State.RESTING
        || !calls.holds(call)
        || givingWay.containsKey(call)
        || lengthOutage.holds(call)) {
      return;
    }
    Evidence own = evidenceOf(call);
    Evidence.Suspect suspect = call.suspect;
    if (suspect == null || suspect.failures == 1) {
      calls.retry(call);
    } else if (!own.hasWorkedSince(suspect)) {
      unproven.add(call);
    } else if (own.convicts(suspect)) {
      convict(call, suspect.cause());
    } else {
      retryAfter(call, own.nextGap(suspect));
    }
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
      failStatementFor(cause);
    } else if (mayPassWithItsSize(call, cause)
        && call.textBytes() > ProbeText.USUAL_BYTES
        && trials.evidenceOf(call) == null) {
      trials.begin(call);
      call.suspect = null;
      calls.retry(call);
    } else if (cause.kind() == FailureCause.Kind.ANOTHER_MODEL) {
      failStatementFor(cause);
    } else {
      trials.end(call);
      failedRows.fail(call, cause.failure());
    }
  }

  private void failStatementFor(FailureCause cause) {
    var error =
        new SqlException(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, cause.failure().message());
    // Later, since it drops the site's calls, and the caller may be going through a list of them.
    loop.execute(() -> failStatement.accept(error));
  }

  /** Whether the row waits while all requests of its size meet this failure. */
  private static boolean mayPassWithItsSize(Call call, FailureCause cause) {
    return cause.mayBeForSize()
        || (cause.mayBeASizeLimit() && !FailedRows.willBeHalved(call, cause.failure()));
  }

  /** Whether a row's failure is that of all requests of its size, which a trial has just shown. */
  boolean isCleared(Call call, FailureCause cause, long now) {
    return cause.mayBeForSize() && now < call.clearedUntil;
  }

  /** Says whether the request's row now waits, since all of its length are failing. */
  boolean waitsForItsSize(CallGroup group, FailureCause suspicion, String cause, long now) {
    Call first = group.calls.getFirst();
    if (group.calls.size() > 1
        || !lengthOutage.covers(first)
        || !suspicion.mayBeASizeLimit()
        || !mayPassWithItsSize(first, suspicion)) {
      return false;
    }
    lengthOutageCause = cause;
    for (Call call : idle(group.calls)) {
      forget(call);
      call.suspect = null;
      calls.move(call, Call.State.RESTING);
      lengthOutage.add(call, now);
    }
    return true;
  }

  private Evidence evidenceOf(Call call) {
    return requireNonNullElse(trials.evidenceOf(call), evidence);
  }

  /** How long the next probe should be. */
  int controlBytes(long now) {
    return lengthOutage.isProbeDue(now) ? lengthOutage.probeBytes() : trials.medianResting();
  }

  /** The suspect that has waited longest for the model to take a later request. */
  Evidence.@Nullable Suspect awaitingProof() {
    return unproven.isEmpty() ? null : unproven.getFirst().suspect;
  }

  void forget(Call call) {
    lengthOutage.forget(call);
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
