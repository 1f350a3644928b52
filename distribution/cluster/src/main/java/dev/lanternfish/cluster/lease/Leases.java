package dev.lanternfish.cluster.lease;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.Message.StatementsQuery;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Both sides of statement leases on one node. */
public final class Leases implements StatementLeases {
  private final Environment environment;
  private final Membership membership;
  private final Grantor grantor;
  private final Map<String, Subscription> byCoordinator = new TreeMap<>();

  public Leases(Environment environment, Membership membership) {
    this.environment = environment;
    this.membership = membership;
    this.grantor = new Grantor(environment);
  }

  @Override
  public Grant grant(String statementId, BooleanSupplier fresh) {
    return grantor.grant(statementId, fresh);
  }

  @Override
  public Grant grant(String statementId) {
    return grantor.grant(statementId, null);
  }

  @Override
  public Optional<Voucher> vouchFor(String statementId) {
    return grantor
        .endsWhileRunning(statementId)
        .map(ends -> new Voucher(membership.self().peer().incarnation(), ends));
  }

  @Override
  public Lease hold(StatementContext statement, Listener listener) {
    return hold(statement, null, listener);
  }

  @Override
  public Lease hold(StatementContext statement, @Nullable Voucher voucher, Listener listener) {
    var lease = new HeldLease(environment, statement.id(), listener);
    environment.execute(
        () ->
            lease.join(
                byCoordinator.computeIfAbsent(statement.coordinator(), this::subscribe), voucher));
    return lease;
  }

  public void onQuery(Peer holder, StatementsQuery query) {
    grantor.onQuery(holder, query);
  }

  public void onAnswer(Peer coordinator, StatementsAnswer answer) {
    subscription(coordinator).ifPresent(found -> found.onAnswer(coordinator, answer));
  }

  public void onStatementEnded(Peer coordinator) {
    subscription(coordinator).ifPresent(Subscription::askSoon);
  }

  public void tick() {
    grantor.tick();
    byCoordinator.values().removeIf(Subscription::isEmpty);
    byCoordinator.values().forEach(Subscription::tick);
  }

  private Optional<Subscription> subscription(Peer coordinator) {
    return Optional.ofNullable(byCoordinator.get(coordinator.name()));
  }

  private Subscription subscribe(String coordinator) {
    return new Subscription(environment, () -> membership.member(coordinator).map(Member::peer));
  }
}
