package dev.lanternfish.cluster.node;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.leader.Quotas;
import dev.lanternfish.cluster.permit.LeasedPermits;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control plane of a real node. */
public final class ControlPlane implements Cluster, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);

  private final RpcServer rpc;
  private final NetworkEnvironment environment;
  private final LedgerLog ledgers;
  private final ControlNode node;
  private final CompletableFuture<SqlException> storeReplaced;
  private final Map<String, Permits> metered = new ConcurrentHashMap<>();
  private Set<Peer> peers = Set.of();

  /** For a node that knows of no pools. */
  public ControlPlane(
      RpcServer rpc, ObjectStore store, Catalog catalog, Member self, Supplier<NodeLoad> load) {
    this(rpc, store, catalog, self, load, _ -> List.of());
  }

  /**
   * @param load asked at each heartbeat, on the control thread
   * @param pools finds those that have or have had more than one gateway
   */
  public ControlPlane(
      RpcServer rpc,
      ObjectStore store,
      Catalog catalog,
      Member self,
      Supplier<NodeLoad> load,
      Function<CatalogSnapshot, List<Pool>> pools) {
    this.rpc = rpc;
    this.storeReplaced = catalog.whenReplaced();
    this.environment = new NetworkEnvironment(rpc, store);
    Supplier<Quotas> quotas =
        () -> {
          CatalogSnapshot newest = catalog.snapshot();
          return Quotas.of(newest).with(pools.apply(newest));
        };
    this.ledgers =
        new LedgerLog(
            environment, store, LedgerLog.folderOf(catalog.cached()), LedgerLog.DEFAULT_STRIDE);
    this.node = new ControlNode(environment, self, ledgers, quotas, OwnerCount.DEFAULT, load);
    node.onChange(this::disconnectDropped);
  }

  /** Ask before {@link #start}, after which this node may write ledgers itself. */
  public CompletableFuture<Optional<LedgerLog.LastWrite>> lastLedgerWrite() {
    return ledgers.lastWrite(rpc.self());
  }

  /** Starts to join. Other nodes may call on this one from then on, so its services come first. */
  public void start() {
    environment.drive(node);
  }

  @Override
  public Membership membership() {
    return node;
  }

  @Override
  public StatementLeases leases() {
    return node.leases();
  }

  @Override
  public Permits permits(String gateway) {
    return metered.computeIfAbsent(gateway, this::withMeters);
  }

  @Override
  public CompletableFuture<Void> quotasInForce(long catalogVersion) {
    return node.quotasInForce(catalogVersion);
  }

  @Override
  public CompletableFuture<Void> joined() {
    return node.joined();
  }

  @Override
  public CompletableFuture<Void> drain() {
    return node.drain();
  }

  /** See {@link ControlNode#stranded}. */
  public CompletableFuture<SqlException> stranded() {
    return node.stranded().applyToEither(storeReplaced, reason -> reason);
  }

  /** Falls silent. Leases that this node holds or gave run out by themselves. */
  @Override
  public void close() {
    environment.close();
  }

  private Permits withMeters(String gateway) {
    LeasedPermits permits = node.permits(gateway);
    Tags tags = Tags.of("gateway", gateway);
    Metrics.more()
        .counter("lanternfish.gateway.charged.tokens", tags, permits, LeasedPermits::chargedTokens);
    Metrics.gauge("lanternfish.gateway.open.requests", tags, permits, LeasedPermits::openRequests);
    Metrics.gauge("lanternfish.gateway.queued.requests", tags, permits, LeasedPermits::queued);
    return permits;
  }

  private void disconnectDropped(Membership membership) {
    Set<Peer> before = peers;
    peers = membership.members().stream().map(Member::peer).collect(toSet());
    for (Peer dropped : Sets.difference(before, peers)) {
      LOG.info("Node {} is no longer a member", dropped);
      if (!dropped.equals(rpc.self())) {
        rpc.disconnect(dropped);
      }
    }
  }
}
