package dev.lanternfish.cluster.node;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.leader.Leader;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.leader.Quotas;
import dev.lanternfish.cluster.lease.Leases;
import dev.lanternfish.cluster.permit.LeasedPermits;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's control plane. It moves only when the control thread hands it a tick, a message or a
 * lost connection, so the same events always lead to the same acts.
 */
public final class ControlNode implements Cluster, Membership {
  private static final Logger LOG = LoggerFactory.getLogger(ControlNode.class);

  private final Environment environment;
  private final Leader office;
  private final Follower follower;
  private final Leases leases;
  private final List<Consumer<Membership>> listeners = new CopyOnWriteArrayList<>();

  /**
   * @param quotas reads the newest quotas, and may block
   */
  public ControlNode(
      Environment environment,
      Member self,
      LedgerLog log,
      Supplier<Quotas> quotas,
      OwnerCount ownerCount,
      Supplier<NodeLoad> load) {
    this.environment = environment;
    this.office = new Leader(environment, self.peer(), log, quotas, ownerCount);
    this.follower = new Follower(environment, self, log, office, load, this::tellListeners);
    this.leases = new Leases(environment, this);
  }

  /** To be called once every {@code Timing.TICK}. */
  public void tick() {
    office.tick();
    follower.tick();
    leases.tick();
  }

  public void receive(Peer from, Message message) {
    switch (message) {
      case Message.Heartbeat beat -> office.onHeartbeat(from, beat);
      case Message.Renewal renewal -> follower.onRenewal(from, renewal);
      case Message.NoLease _ -> follower.onNoLease(from);
      case Message.NewLeader news -> follower.search().learn(from, news.ledger());
      case Message.NameTaken taken -> follower.onNameTaken(taken);
      case Message.StatementsQuery query -> leases.onQuery(from, query);
      case Message.StatementsAnswer answer -> leases.onAnswer(from, answer);
      case Message.StatementEnded _ -> leases.onStatementEnded(from);
    }
  }

  public void connectionLost(Peer peer, SqlException reason) {
    office.onConnectionLost(peer);
    if (reason.state() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION) {
      follower.search().onRefusal(peer, reason);
    }
  }

  /** Each member's last reported load. Empty unless this node is the leader. */
  public Map<String, NodeLoad> reportedLoads() {
    return office.loads();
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
  public LeasedPermits permits(String gateway) {
    return follower.allowances().permits(gateway);
  }

  @Override
  public CompletableFuture<Void> quotasInForce(long catalogVersion) {
    return onControlThread(() -> follower.awaitCatalog(catalogVersion));
  }

  @Override
  public CompletableFuture<Void> joined() {
    return follower.joined().copy();
  }

  @Override
  public CompletableFuture<Void> drain() {
    return onControlThread(follower::drain);
  }

  @Override
  public Member self() {
    return follower.self();
  }

  @Override
  public List<Member> members() {
    return follower.known().view().members();
  }

  @Override
  public List<Member> activeWorkers() {
    return follower.known().activeWorkers();
  }

  @Override
  public Optional<Member> member(String name) {
    return Optional.ofNullable(follower.known().byName().get(name));
  }

  @Override
  public Optional<ShardAssignment> assignment(String gateway) {
    return Optional.ofNullable(follower.known().assignments().get(gateway));
  }

  @Override
  public int mostOwners() {
    return follower.known().assignments().values().stream()
        .mapToInt(assignment -> assignment.owners().size())
        .max()
        .orElse(0);
  }

  @Override
  public Optional<Pool> pool(String id) {
    return Optional.ofNullable(follower.known().view().pools().get(id));
  }

  @Override
  public Optional<String> leader() {
    return follower.search().confirmedLeader().map(Peer::name);
  }

  @Override
  public boolean isCutOff() {
    return follower.isCutOff();
  }

  @Override
  public boolean leaderCannotWrite() {
    return follower.leaderCannotWrite();
  }

  /** Completes if this node can never be a member again, so that it must be started anew. */
  public CompletableFuture<SqlException> stranded() {
    return follower.stranded().copy();
  }

  @Override
  public void watch(Resource resource, Executor thread) {
    follower.stalls().watch(resource, thread);
  }

  @Override
  public boolean isStalling() {
    return follower.stalls().isStalling();
  }

  @Override
  public void complainOf(Peer owner) {
    follower.complainOf(owner);
  }

  @Override
  public void noteAnswers(String gateway, long bytes) {
    permits(gateway).noteAnswers(bytes);
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads() {
    return follower
        .search()
        .leader()
        .map(environment::loads)
        .orElseGet(() -> CompletableFuture.completedFuture(Map.of()));
  }

  @Override
  public void onChange(Consumer<Membership> listener) {
    listeners.add(listener);
  }

  private CompletableFuture<Void> onControlThread(Supplier<CompletableFuture<Void>> start) {
    return CompletableFuture.supplyAsync(start, environment::execute).thenCompose(done -> done);
  }

  private void tellListeners() {
    for (Consumer<Membership> listener : listeners) {
      try {
        listener.accept(this);
      } catch (RuntimeException e) {
        LOG.error("A membership listener failed", e);
      }
    }
  }
}
