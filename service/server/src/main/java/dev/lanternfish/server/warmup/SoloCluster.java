package dev.lanternfish.server.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A cluster of one worker, which owns every shard and needs no permit and no lease. */
final class SoloCluster implements Cluster, Membership, StatementLeases, Permits {
  private static final long RETRY_NANOS = 1_000_000;
  private static final int REQUESTS_PER_WRITE = 8;

  private final Member self;
  private final ShardAssignment assignment;

  SoloCluster(Peer peer) {
    self = new Member(peer, Member.Role.WORKER, Member.State.ACTIVE, 0, 0);
    assignment = new ShardAssignment(List.of(peer));
  }

  @Override
  public Membership membership() {
    return this;
  }

  @Override
  public StatementLeases leases() {
    return this;
  }

  @Override
  public Permits permits(String gateway) {
    return this;
  }

  @Override
  public CompletableFuture<Void> quotasInForce(long catalogVersion) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> joined() {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> drain() {
    return completedFuture(null);
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public List<Member> members() {
    return List.of(self);
  }

  @Override
  public Optional<ShardAssignment> assignment(String gateway) {
    return Optional.of(assignment);
  }

  @Override
  public Optional<String> leader() {
    return Optional.of(self.name());
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads() {
    return completedFuture(Map.of());
  }

  @Override
  public void onChange(Consumer<Membership> listener) {}

  @Override
  public Grant grant(String statementId, BooleanSupplier fresh) {
    return Always.VALID;
  }

  @Override
  public Grant grant(String statementId) {
    return Always.VALID;
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    return Always.VALID;
  }

  @Override
  public Permit tryAcquire(long tokens) {
    return Always.VALID;
  }

  @Override
  public long nanosUntilRetry(long tokens) {
    return RETRY_NANOS;
  }

  @Override
  public void onFreeSlot(Runnable task) {}

  @Override
  public Quota.TokenCounting tokenCounting() {
    return Quota.TokenCounting.PROMPT_PLUS_CAP;
  }

  @Override
  public long heaviestRequest() {
    return Integer.MAX_VALUE;
  }

  @Override
  public int mostPerWrite() {
    return REQUESTS_PER_WRITE;
  }

  @Override
  public void setReachable(boolean reachable) {}

  private enum Always implements Grant, Lease, Permit {
    VALID;

    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public void close() {}

    @Override
    public void delivered() {}

    @Override
    public void settle(long tokens) {}

    @Override
    public void refused() {}

    @Override
    public void finished() {}
  }
}
