package dev.lanternfish.scheduler.statement;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Members that the test lists, and leases that never end. */
final class FakeCluster implements Cluster, Membership, StatementLeases {
  private final List<Member> members = new CopyOnWriteArrayList<>();

  @Override
  public List<Member> members() {
    return members;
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
  public Grant grant(String statementId, BooleanSupplier fresh) {
    return grant(statementId);
  }

  @Override
  public Grant grant(String statementId) {
    return () -> {};
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    return new Lease() {
      @Override
      public boolean isValid() {
        return true;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Member self() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<Deal> deal(String gateway) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<String> keeper() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Map<String, Load>> loads() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onChange(Consumer<Membership> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Permits permits(String gateway) {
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
