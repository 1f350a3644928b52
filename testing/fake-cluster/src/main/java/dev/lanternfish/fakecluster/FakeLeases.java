package dev.lanternfish.fakecluster;

import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.statement.StatementContext;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Leases that begin and end at once. Holders are told in the order in which they came. */
public final class FakeLeases implements StatementLeases {
  /** While set, no lease is valid. */
  public volatile boolean paused;

  private final Map<String, Set<Listener>> holders = new ConcurrentHashMap<>();

  /** As on nodes that were cut off from the coordinator for a while. */
  public void lapse(String statementId) {
    end(holders.replace(statementId, new CopyOnWriteArraySet<>()), End.LAPSED);
  }

  @Override
  public Grant grant(String statementId) {
    holders.put(statementId, new CopyOnWriteArraySet<>());
    return () -> end(holders.remove(statementId), End.REVOKED);
  }

  @Override
  public Grant grant(String statementId, BooleanSupplier fresh) {
    return grant(statementId);
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    Set<Listener> held =
        holders.computeIfPresent(
            statement.id(),
            (_, listeners) -> {
              listeners.add(listener);
              return listeners;
            });
    if (held == null) {
      listener.onEnded(End.REVOKED);
    }
    return new Lease() {
      @Override
      public boolean isValid() {
        return !paused && held != null && holders.get(statement.id()) == held;
      }

      @Override
      public void close() {
        if (held != null) {
          held.remove(listener);
        }
      }
    };
  }

  private static void end(@Nullable Set<Listener> held, End end) {
    if (held != null) {
      held.forEach(listener -> listener.onEnded(end));
    }
  }
}
