package dev.lanternfish.calls.batch;

import static com.google.common.base.Preconditions.checkState;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** One site's calls, each in the one set that its state names. */
final class Calls {
  private final Map<Call.State, SequencedSet<Call>> sets = new EnumMap<>(Call.State.class);

  final SequencedSet<Call> queued = track(Call.State.QUEUED);
  final SequencedSet<Call> sent = track(Call.State.SENT);
  final SequencedSet<Call> resting = track(Call.State.RESTING);
  final SequencedSet<Call> failed = track(Call.State.FAILED);

  private SequencedSet<Call> track(Call.State state) {
    SequencedSet<Call> set = new LinkedHashSet<>();
    sets.put(state, set);
    return set;
  }

  void move(Call call, Call.State to) {
    checkState(call.state != Call.State.DONE, "a call came back to life");
    if (sets.get(call.state) instanceof SequencedSet<Call> from) {
      boolean found = from.remove(call);
      checkState(found, "a call is not where its state says");
    }
    call.state = to;
    if (sets.get(to) instanceof SequencedSet<Call> set) {
      set.add(call);
    }
  }

  /** Puts a call at the head of the queue, unless another site is already asking. */
  void retry(Call call) {
    move(call, call.isUnderWay() ? Call.State.SENT : Call.State.QUEUED);
    if (call.state == Call.State.QUEUED) {
      queued.addFirst(call);
    }
  }

  boolean anyWaiting() {
    return !queued.isEmpty() || !sent.isEmpty() || !resting.isEmpty();
  }

  List<Call> all() {
    return sets.values().stream().flatMap(Set::stream).toList();
  }
}
