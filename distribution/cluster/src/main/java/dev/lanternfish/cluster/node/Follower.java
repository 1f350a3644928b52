package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.RECONNECT;
import static dev.lanternfish.cluster.protocol.Timing.SILENCE;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.leader.Abstentions;
import dev.lanternfish.cluster.leader.Leader;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Message.NameTaken;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every node's dealings with the leader: it sends heartbeats, and obeys the renewals. */
final class Follower implements LeaderSearch.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final long WARN_AFTER = 3 * SILENCE;

  private final Set<Peer> complaints = ConcurrentHashMap.newKeySet();
  private final Environment environment;
  private final Supplier<NodeLoad> load;
  private final Runnable onViewChange;
  private final Allowances allowances;
  private final LeaderSearch search;
  private final StallMeter stalls;
  private final Abstentions abstentions;
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final CompletableFuture<SqlException> stranded = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final NavigableMap<Long, CompletableFuture<Void>> awaitedCatalogs = new TreeMap<>();
  private volatile Member self;
  private volatile KnownView known = KnownView.EMPTY;
  private volatile long silentTicks;
  private volatile boolean leaderCannotWrite;
  private @Nullable Peer stampedBy;
  private long stamp = NEVER;
  private boolean leased = true;
  private long adopted;
  private long lastContact;
  private long lastAsked = NEVER;
  private long lastAnswered = NEVER;
  private long cooledSince = Long.MAX_VALUE;
  private long nameTakenSince = NEVER;
  private long nameTakenAt = NEVER;

  Follower(
      Environment environment,
      Member self,
      LedgerLog log,
      Leader office,
      Supplier<NodeLoad> load,
      Runnable onViewChange) {
    this.environment = environment;
    this.self = self;
    this.load = load;
    this.onViewChange = onViewChange;
    this.allowances = new Allowances(environment::now);
    this.stalls = new StallMeter(environment);
    this.search = new LeaderSearch(environment, self, log, office, this);
    this.abstentions = log.abstentions();
    this.lastContact = environment.now();
  }

  Member self() {
    return self;
  }

  KnownView known() {
    return known;
  }

  Allowances allowances() {
    return allowances;
  }

  StallMeter stalls() {
    return stalls;
  }

  LeaderSearch search() {
    return search;
  }

  CompletableFuture<Void> joined() {
    return joined;
  }

  /** Ticks are counted and not time, since this node's own pause says nothing of the leader. */
  boolean isCutOff() {
    return silentTicks > SILENCE / TICK;
  }

  CompletableFuture<Void> drain() {
    self = self.draining();
    beat();
    // Only a member is a voter, and any other node may be on a mere copy of the store.
    if (joined.state() == Future.State.SUCCESS) {
      var _ = abstentions.add(self.peer());
    }
    return drained;
  }

  CompletableFuture<Void> awaitCatalog(long version) {
    CompletableFuture<Void> inForce =
        awaitedCatalogs.computeIfAbsent(version, _ -> new CompletableFuture<>());
    beat();
    return inForce;
  }

  @Override
  public void onNewLeader() {
    lastContact = environment.now();
    beat();
  }

  CompletableFuture<SqlException> stranded() {
    return stranded;
  }

  @Override
  public void onLedgersLost(SqlException reason) {
    stranded.complete(reason);
  }

  /** Ends the attempt to join. A node that has joined carries on. */
  @Override
  public void onCannotJoin(SqlException reason) {
    joined.completeExceptionally(reason);
  }

  void tick() {
    stalls.tick();
    if (isDraining() && !search.hearsLeader()) {
      drained.complete(null);
    }
    if (joined.isCompletedExceptionally()) {
      return;
    }
    silentTicks = silentTicks + 1;
    search.tick();
    warnIfAlone();
    // Asking sooner only once answered keeps a crowd of starting nodes from swamping the leader.
    boolean waiting = lastAnswered == lastAsked && (!joined.isDone() || !awaitedCatalogs.isEmpty());
    if (environment.now() - lastAsked >= (waiting ? TICK : HEARTBEAT) - TICK / 2) {
      beat();
    }
  }

  void onRenewal(Peer from, Renewal renewal) {
    if (renewal.ledger() < adopted || renewal.askedAt() < lastAnswered) {
      return;
    }
    boolean wasHearing = search.hearsLeader();
    adopted = renewal.ledger();
    lastAnswered = renewal.askedAt();
    stalls.answered(renewal.askedAt());
    stampedBy = from;
    stamp = renewal.stamp();
    boolean wasLeased = leased;
    leased = renewal.leaseNanos() > 0;
    if (leased) {
      silentTicks = 0;
      leaderCannotWrite = false;
    }
    allowances.renew(renewal);
    search.onRenewal(from, renewal);
    KnownView before = known;
    if (renewal.view() != null) {
      known = before.after(renewal.view());
    }
    boolean changed = known.view().version() != before.view().version();
    if (changed) {
      onViewChange.run();
    }
    if (leased) {
      completeWaits(renewal);
    }
    // The leader waits to hear that a lowered grant is obeyed before it moves the permits on.
    if (leased ? !wasHearing || (changed && !renewal.allowances().isEmpty()) : wasLeased) {
      beat();
    }
  }

  void onNoLease(Peer from) {
    if (search.leader().filter(from::equals).isPresent()) {
      silentTicks = 0;
      lastContact = environment.now();
      leaderCannotWrite = true;
    }
  }

  boolean leaderCannotWrite() {
    return leaderCannotWrite;
  }

  /** Gives up only on a steady rival: this node's own last life may linger for a while. */
  void onNameTaken(NameTaken taken) {
    long now = environment.now();
    nameTakenSince = now - nameTakenAt > RECONNECT ? now : nameTakenSince;
    nameTakenAt = now;
    if (now - nameTakenSince > 2 * SILENCE) {
      onCannotJoin(
          new SqlException(
              SqlState.DUPLICATE_OBJECT,
              "cannot join the cluster: the name is taken by " + taken.by().peer()));
    }
  }

  private void completeWaits(Renewal renewal) {
    if (known.contains(self)) {
      joined.complete(null);
      if (isDraining() && renewal.allowances().isEmpty() && renewal.askedAt() >= cooledSince) {
        drained.complete(null);
      }
    }
    while (!awaitedCatalogs.isEmpty() && awaitedCatalogs.firstKey() <= renewal.catalogInForce()) {
      awaitedCatalogs.pollFirstEntry().getValue().complete(null);
    }
  }

  private void warnIfAlone() {
    long now = environment.now();
    if (search.hearsLeader()) {
      lastContact = now;
    } else if (now - lastContact >= WARN_AFTER) {
      lastContact = now;
      search
          .leader()
          .ifPresent(
              leader ->
                  LOG.warn(
                      "No answer from the leader, {}. It must be up, and it and {} must each reach the other's address",
                      leader,
                      self.peer()));
    }
  }

  /** Any thread. */
  void complainOf(Peer owner) {
    complaints.add(owner);
  }

  private boolean isDraining() {
    return self.state() == Member.State.DRAINING;
  }

  private void beat() {
    search.leader().ifPresent(leader -> environment.send(leader, heartbeat(leader)));
  }

  private Heartbeat heartbeat(Peer leader) {
    lastAsked = environment.now();
    Map<String, PermitUsage> usage = allowances.report();
    cooledSince = Allowances.haveCooled(usage) ? Math.min(cooledSince, lastAsked) : Long.MAX_VALUE;
    List<Peer> stuckOn = List.copyOf(complaints);
    stuckOn.forEach(complaints::remove);
    return new Heartbeat(
        lastAsked,
        self,
        load.get(),
        search.hearsLeader() && search.seesLeadersStore(),
        search.hearsLeader() && !search.readsLeadersStore(),
        search.replaced(),
        new Message.Echo(lastAnswered, leader.equals(stampedBy) && !isDraining() ? stamp : NEVER),
        known.view().version(),
        adopted,
        Math.min(adopted, allowances.oldestUndeliveredLedger()),
        awaitedCatalogs.isEmpty() ? 0 : awaitedCatalogs.lastKey(),
        allowances.unreachable(),
        stuckOn,
        usage,
        stalls.totals());
  }
}
