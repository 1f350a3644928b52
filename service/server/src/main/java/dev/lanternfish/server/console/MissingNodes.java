package dev.lanternfish.server.console;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The nodes that left in the last day and are not back, which system.nodes no longer lists. */
final class MissingNodes {
  private static final Duration KEPT = Duration.ofDays(1);

  /**
   * @param state "stopped" for a worker that drained first, and otherwise "lost"
   */
  record Missing(String name, String state, long sinceEpochMillis) {}

  private final Map<String, Missing> byName = new TreeMap<>();
  private List<Member> before = List.of();

  MissingNodes(Membership membership) {
    membership.onChange(this::compare);
    compare(membership);
  }

  synchronized List<Missing> list() {
    return byName.values().stream().filter(MissingNodes::isRecent).toList();
  }

  private synchronized void compare(Membership membership) {
    for (Member member : before) {
      String state = member.state() == Member.State.DRAINING ? "stopped" : "lost";
      byName.put(member.name(), new Missing(member.name(), state, System.currentTimeMillis()));
    }
    before = membership.members();
    before.forEach(member -> byName.remove(member.name()));
    byName.values().removeIf(missing -> !isRecent(missing));
  }

  private static boolean isRecent(Missing missing) {
    return System.currentTimeMillis() - missing.sinceEpochMillis() < KEPT.toMillis();
  }
}
