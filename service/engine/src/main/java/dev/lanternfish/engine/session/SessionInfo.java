package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * A row of {@code system.sessions}.
 *
 * @param state in the words of PostgreSQL's {@code pg_stat_activity}
 * @param since when it entered that state
 */
public record SessionInfo(
    int processId,
    String user,
    String client,
    String application,
    String state,
    Instant since,
    Instant connected,
    String coordinator) {
  static final Method<Boolean, SessionInfo[]> LIST =
      new Method<>("sessions.list", Boolean.class, SessionInfo[].class, Coordinators.PATIENCE);

  /** The sessions of all coordinators that the user may see. */
  public static List<SessionInfo> list(Coordinators coordinators, Principal viewer) {
    return coordinators.askEvery(LIST, true).stream()
        .flatMap(Arrays::stream)
        .filter(session -> viewer.oversees(session.user()))
        .toList();
  }
}
