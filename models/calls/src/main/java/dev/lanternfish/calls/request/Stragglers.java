package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.SiteTally;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** Finds the calls of one site that are worth asking a second time. */
final class Stragglers {
  private static final int MOST_HEDGES = 4;

  final SequencedSet<Call> due = new LinkedHashSet<>();
  private final Set<Call> urgent = new LinkedHashSet<>();
  private final SiteTally tally;
  private long lastAskedAt;

  /** The requests that were given up for being slow, and whose next try will count as a hedge. */
  private int replacing;

  Stragglers(SiteTally tally) {
    this.tally = tally;
  }

  /** Rows wait behind this one, so it is hedged even while there is more to send. */
  void hurry(Call call) {
    urgent.add(call);
  }

  boolean hasHedgeLeft() {
    return tally.hedgesLeft() > replacing;
  }

  int hedgesWanted(int callsPerRequest) {
    return Math.ceilDiv(due.size(), callsPerRequest) + replacing;
  }

  /** Hangs up on a slow request, so that its slot is free for a fresh try. */
  void replace(CallGroup group) {
    replacing++;
    group.calls.getFirst().replacing = true;
    group.calls.forEach(call -> call.hedges++);
    group.abort();
  }

  void endReplacement(Call call) {
    if (call.replacing) {
      call.replacing = false;
      replacing--;
    }
  }

  void forget(Call call) {
    endReplacement(call);
    if (!urgent.isEmpty() || !due.isEmpty()) {
      urgent.remove(call);
      due.remove(call);
    }
  }

  void askedFirstAt(long now) {
    lastAskedAt = now;
  }

  /**
   * Where hedges lose, an old request is more likely to end soon than a young one. So none is
   * hedged before the youngest could be, and that one first.
   *
   * @param sent is empty while the statement has other things to wait for
   */
  void find(Collection<Call> sent, long now) {
    due.clear();
    if (tally.hedgeAfterNanos() == 0) {
      return;
    }
    addDue(urgent, now);
    if (!tally.hedgesLose()) {
      addDue(sent, now);
    } else if (now - lastAskedAt > tally.hedgeAfterNanos()) {
      addDue(List.copyOf(sent).reversed(), now);
    }
  }

  private void addDue(Collection<Call> calls, long now) {
    for (Call call : calls) {
      if (isDue(call, now)) {
        due.add(call);
      }
    }
  }

  /** A call that has straggled once is hedged sooner again: so few do that it costs little. */
  static long dueAt(Call call, SiteTally tally) {
    long after = tally.hedgeAfterNanos();
    return call.lastSentAt() + (call.hedges == 0 ? after : after * 2 / 3);
  }

  boolean isDue(Call call, long now) {
    return now > dueAt(call, tally)
        && call.state == Call.State.SENT
        && call.hedges < MOST_HEDGES
        && !call.inFlexTier
        && !(call.rides && call.ownRequests > 0)
        && call.isWanted()
        && !call.hasReply();
  }

  /** The requests to give up for a fresh try, which a row gets once. */
  List<CallGroup> replaceable(Collection<CallGroup> open, long now) {
    return tally.hedgeAfterNanos() == 0
        ? List.of()
        : open.stream()
            .takeWhile(group -> now - group.sentAt > tally.hedgeAfterNanos())
            .filter(group -> !group.isProbe() && !group.isInherited())
            .filter(group -> group.calls.stream().allMatch(c -> c.hedges == 0 && isDue(c, now)))
            .toList();
  }
}
