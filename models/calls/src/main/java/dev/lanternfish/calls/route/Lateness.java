package dev.lanternfish.calls.route;

import com.google.common.collect.ImmutableSet;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the workers that keep an asker waiting far longer than the others do. That takes a second
 * or two, where the leader's verdict takes five or more. It moves no shard, so a false alarm is
 * cheap: only small statements go round such a worker.
 */
final class Lateness {
  /** A worker is late once it has missed half of the beats that are remembered. */
  private static final int LATE_FROM = Pulse.BEATS_REMEMBERED / 2;

  private static final int PROMPT_AGAIN_AT = 2;
  private static final int TIMES_THE_MEDIAN = 3;
  private static final int WORKERS_PER_LATE_ONE = 4;

  private Lateness() {}

  /**
   * @param missed for each worker that is watched, its {@link Pulse#missedBeats}
   * @param before those that were late at the last beat
   */
  static Set<Peer> judge(Map<Peer, Integer> missed, Set<Peer> before) {
    if (missed.size() < 2) {
      return Set.of();
    }
    List<Integer> sorted = missed.values().stream().sorted().toList();
    int usual = sorted.get((sorted.size() - 1) / 2);
    return missed.entrySet().stream()
        .filter(
            each ->
                before.contains(each.getKey())
                    ? each.getValue() > usual + PROMPT_AGAIN_AT
                    : each.getValue() >= Math.max(LATE_FROM, TIMES_THE_MEDIAN * usual))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(Math.max(1, missed.size() / WORKERS_PER_LATE_ONE))
        .map(Map.Entry::getKey)
        .collect(ImmutableSet.toImmutableSet());
  }
}
