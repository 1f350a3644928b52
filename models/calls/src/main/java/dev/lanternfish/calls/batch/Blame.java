package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of one site's calls that were not answered. A row that fails again rests until the
 * model has taken a later request, so an outage costs it nothing, and it fails only when {@link
 * Evidence} convicts it. The rule is the same whatever the status.
 */
final class Blame {
  private static final long FIRST_REST = MILLISECONDS.toNanos(100);

  /** Some gateways name a whole minute for a slot that is free in a moment. */
  private static final long LONGEST_BLIND_WAIT = SECONDS.toNanos(5);

  private static final int ROWS_OF_A_SMALL_SITE = 100;
  private static final int MOST_DOUBLINGS = 2;
  private static final int STRIKES_FOR_A_REFUSAL = 3;
  private static final int STRIKES_FOR_A_FAULT = 6;

  private final Loop loop;
  private final Calls calls;
  private final Evidence evidence;
  private final Runnable onChange;

  /** Those that have rested, and wait for a sign that the model works. */
  private final SequencedSet<Call> unproven = new LinkedHashSet<>();

  private record Delayed(List<Call> calls, Evidence.Period since) {}

  private final Set<Delayed> delayed = new LinkedHashSet<>();

  private record Verdict(Call call, Result.Failure failure) {}

  private final Deque<Verdict> unheard = new ArrayDeque<>();
  private long failedRows;
  private boolean allCutOff = true;
  private String lastFailure = "";

  Blame(Loop loop, Calls calls, Evidence evidence, Runnable onChange) {
    this.loop = loop;
    this.calls = calls;
    this.evidence = evidence;
    this.onChange = onChange;
  }

  /**
   * The gateway's own word that one of these inputs is bad. A batch is halved to find it. A small
   * site believes it, since proof would cost more probes than it has rows. Says whether it is
   * doubted.
   */
  boolean reject(List<Call> batch, Result.Failure failure, long now) {
    if (batch.size() > 1) {
      halve(batch);
    } else if (evidence.rowsAsked() < ROWS_OF_A_SMALL_SITE || isSplit(batch.getFirst(), failure)) {
      fail(batch.getFirst(), failure);
    } else {
      suspect(batch, failure, true, Duration.ZERO, now);
      return true;
    }
    return false;
  }

  /** Whether the asker will only try again in parts, so that no row is lost. */
  private static boolean isSplit(Call call, Result.Failure failure) {
    Question question = call.prompt.question();
    return failure.reason() == Answer.Reason.INPUT_TOO_LONG
        && (question.splits() || question.function() == ModelFunction.AGGREGATE);
  }

  /** A failure that may be the inputs' fault. {@code refused} if it is not one that passes. */
  void suspect(
      List<Call> batch, Result.Failure charge, boolean refused, Duration retryAfter, long now) {
    List<Call> idle = idle(batch);
    int failures = 0;
    for (Call call : idle) {
      Evidence.Suspect suspect = evidence.failed(call.suspect, batch.size() == 1, now);
      suspect.charge = charge;
      suspect.fewestStrikes = refused ? STRIKES_FOR_A_REFUSAL : STRIKES_FOR_A_FAULT;
      call.suspect = suspect;
      failures = Math.max(failures, suspect.failures);
    }
    if (refused || failures > 1) {
      halve(batch);
    }
    rest(idle, retryAfter, refused ? 0 : Math.clamp(failures - 1, 0, MOST_DOUBLINGS));
  }

  /** A failure that says nothing about the inputs. */
  void delay(List<Call> batch, Duration retryAfter) {
    List<Call> idle = idle(batch);
    rest(idle, retryAfter, 0);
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

  /** Whether rows are waiting out a long Retry-After that a later reply would end. */
  boolean isDelaying() {
    return !delayed.isEmpty();
  }

  /** The retry queues for a permit like any other request, so retries cannot make a storm. */
  private void rest(List<Call> idle, Duration retryAfter, int doublings) {
    idle.forEach(call -> calls.move(call, Call.State.RESTING));
    long longest = FIRST_REST << doublings;
    long nanos = retryAfter.toNanos() + loop.random().nextLong(longest / 2, longest);
    loop.schedule(
        () -> {
          idle.reversed().forEach(this::wake);
          onChange.run();
        },
        nanos);
  }

  /** The model has taken a request that is later than any before. */
  void reconsider() {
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
    if (call.state != Call.State.RESTING) {
      return;
    }
    Evidence.Suspect suspect = call.suspect;
    if (suspect != null && suspect.failures > 1 && !evidence.hasWorkedSince(suspect)) {
      unproven.add(call);
    } else if (suspect != null && evidence.convicts(suspect)) {
      fail(call, requireNonNull(suspect.charge));
    } else {
      calls.retry(call);
    }
  }

  /** The suspect that has waited longest for the model to take a later request. */
  Evidence.@Nullable Suspect awaitingProof() {
    return unproven.isEmpty() ? null : unproven.getFirst().suspect;
  }

  void forget(Call call) {
    if (call.suspect != null) {
      unproven.remove(call);
    }
  }

  /** The row fails, once the ledger has seen that the site's rows are not all failing. */
  void fail(Call call, Result.Failure failure) {
    if (call.state == Call.State.SENT || call.state == Call.State.RESTING) {
      calls.move(call, Call.State.FAILED);
      if (!isSplit(call, failure)) {
        evidence.rowFailed(requireNonNull(call.askedIn));
      }
      unheard.add(new Verdict(call, failure));
      failedRows++;
      allCutOff &= failure.reason() == Answer.Reason.CUT_OFF;
      lastFailure = failure.message();
      onChange.run();
    }
  }

  String lastFailure() {
    return lastFailure;
  }

  boolean allCutOff() {
    return allCutOff;
  }

  long failedRows() {
    return failedRows;
  }

  /** Passes on the failures that the ledger has counted. */
  void heard(long count) {
    while (failedRows - unheard.size() < count) {
      Verdict verdict = unheard.remove();
      if (verdict.call().state == Call.State.FAILED) {
        verdict.call().failed(verdict.failure());
      }
    }
  }

  private static void halve(List<Call> batch) {
    batch.forEach(call -> call.groupLimit = Math.ceilDiv(batch.size(), 2));
  }

  /** Those whose fate no other request of this site's will decide. */
  private static List<Call> idle(List<Call> batch) {
    return batch.stream()
        .filter(call -> call.state == Call.State.SENT && call.ownRequests == 0)
        .toList();
  }
}
