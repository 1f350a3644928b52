package dev.lanternfish.calls.route;

import dev.lanternfish.calls.spending.Holdup;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the queues that one task's call site has at its owners. Hashing feeds them evenly, so
 * one that is far longer than the median is at an owner that has fallen behind.
 */
final class OwnerQueues {
  /** An owner's window is twice the median queue, and this much for chance. */
  private static final int WINDOW_SLACK = 4;

  /** The other owners have run dry if one queue is so many times the median. */
  private static final int STARVING_RATIO = 16;

  private static final int REVIEWS_BEFORE_BLAME = 4;

  private volatile long overflow;
  private @Nullable Peer longest;
  private int starvedReviews;
  private @Nullable Holdup holdup;

  /**
   * @param unsent the calls that have no request yet, by the worker that has them
   */
  void review(Map<Peer, Integer> unsent, List<Peer> owners) {
    long median =
        owners.stream()
            .mapToInt(owner -> unsent.getOrDefault(owner, 0))
            .sorted()
            .skip((owners.size() - 1) / 2)
            .findFirst()
            .orElse(0);
    long window = 2 * median + WINDOW_SLACK;
    overflow = unsent.values().stream().mapToLong(queue -> Math.max(0, queue - window)).sum();

    Peer before = longest;
    longest =
        unsent.entrySet().stream()
            .filter(queue -> queue.getValue() > STARVING_RATIO * (median + 1))
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(null);
    starvedReviews = longest != null && longest.equals(before) ? starvedReviews + 1 : 0;
    holdup =
        longest != null && starvedReviews >= REVIEWS_BEFORE_BLAME
            ? new Holdup(Holdup.Kind.BEHIND, longest.name())
            : null;
  }

  /** The calls beyond their owners' windows. Any thread. */
  long overflow() {
    return overflow;
  }

  Optional<Holdup> holdup() {
    return Optional.ofNullable(holdup);
  }
}
