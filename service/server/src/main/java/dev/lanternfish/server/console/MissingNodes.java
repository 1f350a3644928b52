package dev.lanternfish.server.console;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes that left in the last day, except those that stopped in order and are back. */
final class MissingNodes {
  private static final Duration KEPT = Duration.ofDays(1);

  /**
   * @param state "stopped" for a worker that drained first, and otherwise "lost"
   * @param backEpochMillis null while it is away
   */
  record Missing(String name, String state, long sinceEpochMillis, @Nullable Long backEpochMillis) {
    @Nullable Missing onceBack() {
      return state.equals("lost")
          ? new Missing(
              name,
              state,
              sinceEpochMillis,
              requireNonNullElse(backEpochMillis, System.currentTimeMillis()))
          : null;
    }
  }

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
    List<Member> now = membership.members();
    Set<Peer> present = now.stream().map(Member::peer).collect(Collectors.toSet());
    for (Member member : before) {
      if (!present.contains(member.peer())) {
        String state = member.state() == Member.State.DRAINING ? "stopped" : "lost";
        byName.put(
            member.name(), new Missing(member.name(), state, System.currentTimeMillis(), null));
      }
    }
    before = now;
    now.forEach(member -> byName.computeIfPresent(member.name(), (_, gone) -> gone.onceBack()));
    byName.values().removeIf(missing -> !isRecent(missing));
  }

  private static boolean isRecent(Missing missing) {
    return System.currentTimeMillis() - missing.sinceEpochMillis() < KEPT.toMillis();
  }
}
