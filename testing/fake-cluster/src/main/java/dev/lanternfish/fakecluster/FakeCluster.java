package dev.lanternfish.fakecluster;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Members and leases that all nodes share in memory. It has no thread and reads no clock, so it
 * serves simulations too. A test that calls models overrides the deals and permits.
 */
public class FakeCluster {
  public final FakeLeases leases = new FakeLeases();
  public final Map<String, Pool> pools = new ConcurrentHashMap<>();
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  public void join(Member member) {
    members.add(member);
    changed();
  }

  public void leave(Member member) {
    members.remove(member);
    changed();
  }

  /** As the leader does when it finds a worker slow, or with no cause, recovered. */
  public void setSlowedBy(Member worker, @Nullable Resource cause) {
    members.replaceAll(each -> each.peer().equals(worker.peer()) ? each.withSlowedBy(cause) : each);
    changed();
  }

  public void drainAll() {
    members.replaceAll(Member::draining);
    changed();
  }

  public Cluster seenBy(Member self) {
    return new View(self);
  }

  /** Tells every node that the members or deals are new. */
  public void changed() {
    listeners.forEach(Runnable::run);
  }

  protected List<Member> activeWorkers() {
    return members.stream().filter(Member::isActiveWorker).toList();
  }

  protected Optional<ShardAssignment> assignment(String gateway) {
    return Optional.of(activeWorkers().stream().map(Member::peer).toList())
        .filter(owners -> !owners.isEmpty())
        .map(ShardAssignment::new);
  }

  protected void complainOf(Peer owner) {}

  protected boolean isStalling(Member node) {
    return false;
  }

  protected Permits permits(Member owner, String gateway) {
    throw new UnsupportedOperationException();
  }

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
    public Optional<ShardAssignment> assignment(String gateway) {
      return FakeCluster.this.assignment(gateway);
    }

    @Override
    public Optional<Pool> pool(String id) {
      return Optional.ofNullable(pools.get(id));
    }

    @Override
    public void onChange(Consumer<Membership> listener) {
      listeners.add(() -> listener.accept(this));
    }

    @Override
    public void complainOf(Peer owner) {
      FakeCluster.this.complainOf(owner);
    }

    @Override
    public boolean isStalling() {
      return FakeCluster.this.isStalling(self);
    }

    @Override
    public Membership membership() {
      return this;
    }

    @Override
    public StatementLeases leases() {
      return leases;
    }

    @Override
    public Permits permits(String gateway) {
      return FakeCluster.this.permits(self, gateway);
    }

    @Override
    public Optional<String> leader() {
      return Optional.of("coordinator");
    }

    @Override
    public CompletableFuture<Map<String, NodeLoad>> loads() {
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
