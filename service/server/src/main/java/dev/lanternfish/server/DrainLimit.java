package dev.lanternfish.server;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import java.time.Duration;
import java.util.concurrent.Future;

/** How long a node that was told to stop may go on with the work that it has. */
final class DrainLimit {
  /** Within the 30 s that process managers commonly allow. */
  private static final Duration WHILE_OTHERS_SERVE = Duration.ofSeconds(25);

  /** No coordinator takes new sessions, so every second of draining is downtime. */
  private static final Duration WHILE_NONE_SERVES = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(10);

  private DrainLimit() {}

  /** Blocks until the node has drained or its time is up. Others may begin to stop meanwhile. */
  static void await(Future<?> drained, Membership membership) {
    Stopwatch waited = Stopwatch.createStarted();
    while (!drained.isDone() && waited.elapsed().compareTo(limit(membership)) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private static Duration limit(Membership membership) {
    boolean served =
        !membership.isCutOff()
            && membership.members().stream()
                .filter(member -> !member.peer().equals(membership.self().peer()))
                .anyMatch(
                    member ->
                        member.role() == Member.Role.COORDINATOR
                            && member.state() == Member.State.ACTIVE);
    return served ? WHILE_OTHERS_SERVE : WHILE_NONE_SERVES;
  }
}
