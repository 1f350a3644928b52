package dev.lanternfish.calls.owner;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns among users, then among a user's statements, then among a statement's sources of
 * requests. Interactive statements go first, and jobs take what is left, but at least a floor.
 */
final class FairQueue<T> {
  /** Jobs get at least one turn in so many. */
  private static final int JOB_FLOOR_ONE_IN = 5;

  private final Users<T> interactive = new Users<>();
  private final Users<T> jobs = new Users<>();
  private int turnsWithoutJob;

  /** Does nothing if the source is already queued. */
  void offer(T source, boolean job, String user, String statement) {
    (job ? jobs : interactive)
        .users
        .computeIfAbsent(user, _ -> new LinkedHashMap<>())
        .computeIfAbsent(statement, _ -> new LinkedHashSet<>())
        .add(source);
  }

  /** The source whose turn it is. */
  @Nullable T peek() {
    Users<T> next = next();
    return next.users.isEmpty() ? null : next.firstSources().getFirst();
  }

  /** The source from {@link #peek} has had its turn, and goes to the back. */
  void served() {
    Users<T> next = next();
    turnsWithoutJob = next == jobs || jobs.users.isEmpty() ? 0 : turnsWithoutJob + 1;
    SequencedSet<T> sources = next.firstSources();
    sources.addLast(sources.getFirst());
    rotate(next.firstStatements());
    rotate(next.users);
  }

  /** The source from {@link #peek} has nothing to send, and leaves. */
  void drop() {
    Users<T> next = next();
    next.firstSources().removeFirst();
    if (next.firstSources().isEmpty()) {
      next.firstStatements().pollFirstEntry();
      if (next.firstStatements().isEmpty()) {
        next.users.pollFirstEntry();
      }
    }
  }

  private Users<T> next() {
    boolean floorIsDue = turnsWithoutJob >= JOB_FLOOR_ONE_IN - 1 && !jobs.users.isEmpty();
    return floorIsDue || interactive.users.isEmpty() ? jobs : interactive;
  }

  private static <V> void rotate(SequencedMap<String, V> ring) {
    if (ring.size() > 1) {
      Map.Entry<String, V> first = ring.firstEntry();
      ring.putLast(first.getKey(), first.getValue());
    }
  }

  private static final class Users<T> {
    final SequencedMap<String, SequencedMap<String, SequencedSet<T>>> users = new LinkedHashMap<>();

    SequencedMap<String, SequencedSet<T>> firstStatements() {
      return users.firstEntry().getValue();
    }

    SequencedSet<T> firstSources() {
      return firstStatements().firstEntry().getValue();
    }
  }
}
