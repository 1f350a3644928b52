package dev.lanternfish.engine.session;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.SessionMemory;
import java.util.ArrayList;
import java.util.List;

/** The points that a transaction can roll back to, and the memory that their settings take. */
final class Savepoints {
  private static final int MAX_SAVEPOINTS = 10_000;

  /**
   * @param portals how many the session had made
   * @param writes how many the session had begun
   * @param bytes what it and the savepoints before it take
   */
  record Savepoint(
      String name,
      SqlTransaction.Mark work,
      SessionSettings settings,
      long portals,
      long writes,
      long bytes) {}

  private final List<Savepoint> stack = new ArrayList<>();
  private final SessionMemory.Charge charge;
  private SessionSettings settingsAtStart;

  Savepoints(SessionSettings settings, SessionMemory.Charge charge) {
    this.settingsAtStart = settings;
    this.charge = charge;
  }

  SessionSettings settingsAtStart() {
    return settingsAtStart;
  }

  long portalsAtLast() {
    return stack.isEmpty() ? 0 : stack.getLast().portals();
  }

  /** Fails unless there is memory for these settings beside those that a rollback can restore. */
  void charge(SessionSettings current) {
    charge.require(bytesWith(current));
  }

  /** Makes room for one more savepoint, and returns its {@link Savepoint#bytes}. */
  long reserve(String name, SessionSettings current) {
    if (stack.size() >= MAX_SAVEPOINTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINTS + " savepoints");
    }
    long bytes = bytesWith(current) + Footprints.ENTRY_BYTES + Footprints.of(name);
    charge.require(bytes);
    return bytes;
  }

  void add(Savepoint savepoint) {
    stack.add(savepoint);
  }

  /** Removes the last savepoint of this name, and all later ones. */
  void release(String name) {
    stack.subList(indexOf(name), stack.size()).clear();
  }

  /** Returns the last savepoint of this name, and removes all later ones. */
  Savepoint releaseAfter(String name) {
    stack.subList(indexOf(name) + 1, stack.size()).clear();
    return stack.getLast();
  }

  /** Removes every savepoint of this name, and no other. */
  void forget(String name) {
    stack.removeIf(savepoint -> savepoint.name().equals(name));
  }

  /** For the next transaction, which starts with these settings. */
  void startAfresh(SessionSettings settings) {
    stack.clear();
    settingsAtStart = settings;
    charge.shrinkTo(Footprints.of(settings));
  }

  void close() {
    charge.shrinkTo(0);
  }

  private long bytesWith(SessionSettings current) {
    return stack.isEmpty()
        ? Footprints.of(settingsAtStart) + Footprints.ofChanges(settingsAtStart, current)
        : stack.getLast().bytes() + Footprints.ofChanges(stack.getLast().settings(), current);
  }

  private int indexOf(String name) {
    int index = Lists.transform(stack, Savepoint::name).lastIndexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }
    return index;
  }
}
