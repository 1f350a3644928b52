package dev.lanternfish.calls;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Load;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.StatementContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Members, leases and permits that all nodes share in memory, and that a test sets by hand. */
public final class FakeControlPlane implements StatementLeases, Permits {
  /** Each request takes one, and none comes back. */
  final Semaphore permits = new Semaphore(Integer.MAX_VALUE);

  final AtomicInteger unfinishedPermits = new AtomicInteger();
  volatile boolean leasesPaused;
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, Set<Listener>> granted = new ConcurrentHashMap<>();

  public void join(Member member) {
    members.add(member);
    listeners.forEach(Runnable::run);
  }

  void leave(Member member) {
    members.remove(member);
    listeners.forEach(Runnable::run);
  }

  public Cluster seenBy(Member self) {
    return new View(self);
  }

  /** As on nodes that were cut off from the coordinator for a while. */
  void lapse(String statementId) {
    granted
        .put(statementId, ConcurrentHashMap.newKeySet())
        .forEach(held -> held.onEnded(End.LAPSED));
  }

  @Override
  public Grant grant(String statementId) {
    granted.put(statementId, ConcurrentHashMap.newKeySet());
    return () -> granted.remove(statementId).forEach(held -> held.onEnded(End.REVOKED));
  }

  @Override
  public Grant grant(String statementId, BooleanSupplier fresh) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    Set<Listener> holders =
        granted.computeIfPresent(
            statement.id(),
            (_, held) -> {
              held.add(listener);
              return held;
            });
    if (holders == null) {
      listener.onEnded(End.REVOKED);
    }
    return new Lease() {
      @Override
      public boolean isValid() {
        return !leasesPaused && holders != null && granted.get(statement.id()) == holders;
      }

      @Override
      public void close() {
        if (holders != null) {
          holders.remove(listener);
        }
      }
    };
  }

  @Override
  public Permit tryAcquire(long tokens) {
    if (!permits.tryAcquire()) {
      return null;
    }
    unfinishedPermits.incrementAndGet();
    return new Permit() {
      private boolean finished;

      @Override
      public boolean isValid() {
        return true;
      }

      @Override
      public void delivered() {}

      @Override
      public void settle(long tokens) {
        finished();
      }

      @Override
      public void refused() {
        finished();
      }

      @Override
      public void finished() {
        if (!finished) {
          finished = true;
          unfinishedPermits.decrementAndGet();
        }
      }
    };
  }

  @Override
  public long nanosUntilRetry(long tokens) {
    return 1_000_000;
  }

  @Override
  public int mostPerWrite() {
    return 8;
  }

  @Override
  public void onFreeSlot(Runnable task) {}

  @Override
  public long heaviestRequest() {
    return 1_000_000;
  }

  @Override
  public void setReachable(boolean reachable) {}

  private final class View implements Cluster, Membership {
    private final Member self;

    View(Member self) {
      this.self = self;
    }

    @Override
    public Member self() {
      return self;
    }

    @Override
    public List<Member> members() {
      return List.copyOf(members);
    }

    @Override
    public Optional<Deal> deal(String gateway) {
      return Optional.of(activeWorkers().stream().map(Member::peer).toList())
          .filter(owners -> !owners.isEmpty())
          .map(Deal::new);
    }

    @Override
    public void onChange(Consumer<Membership> listener) {
      listeners.add(() -> listener.accept(this));
    }

    @Override
    public Membership membership() {
      return this;
    }

    @Override
    public StatementLeases leases() {
      return FakeControlPlane.this;
    }

    @Override
    public Permits permits(String gateway) {
      return FakeControlPlane.this;
    }

    @Override
    public Optional<String> keeper() {
      return Optional.of("coordinator");
    }

    @Override
    public CompletableFuture<Map<String, Load>> loads() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> quotasInForce(long catalogVersion) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> joined() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> drain() {
      throw new UnsupportedOperationException();
    }
  }
}
