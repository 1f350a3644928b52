package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.LONG_HOLD;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.TAKEOVER;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.leader.ControlLedger;
import dev.lanternfish.cluster.leader.Leader;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows who the leader is. It reads the store only to join, and while the leader is silent or
 * stuck. On a coordinator it then decides when to take over.
 */
final class LeaderSearch {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSearch.class);
  private static final long SILENT = 3 * HEARTBEAT;
  private static final long EAGER_PERIOD = 2 * TICK;

  /** A new leader calls on all members, so a worker's reads are only a fallback. */
  private static final long IDLE_PERIOD = SECOND;

  /** A worker spends at most this part of its time on a store that is slow. */
  private static final int READS_APART = 10;

  private static final long LONGEST_PERIOD = 5 * SECOND;

  /** How long a leader that refuses this node must write nothing to be taken for dead. */
  private static final long TAKEOVER_IF_REFUSED = 10 * SECOND;

  interface Listener {
    void onNewLeader();

    void onCannotJoin(SqlException reason);

    void onLedgersLost(SqlException reason);
  }

  /** The leader's address answered with another secret, while this was its newest ledger. */
  private record Refusal(Peer leader, long ledger, SqlException reason) {}

  private final Environment environment;
  private final Member self;
  private final LedgerLog log;
  private final Leader office;
  private final Listener listener;
  private final StoreProof proof = new StoreProof();
  private @Nullable Peer replaced;

  /** Voters of this node's name and host, which may still be stopping. */
  private List<Peer> earlierLives = List.of();

  private long probedAt = NEVER;
  private @Nullable Refusal refusal;
  private volatile @Nullable Peer leader;
  private volatile long confirmedAt = NEVER;
  private long newestLedger;
  private long progressAt;
  private long heardAt = NEVER;
  private long changedAt = NEVER;
  private long readAt = NEVER;
  private long readTook;
  private long lastRead;
  private boolean stuck;
  private boolean reading;
  private boolean failing;
  private long nextWriteAt;

  LeaderSearch(
      Environment environment, Member self, LedgerLog log, Leader office, Listener listener) {
    this.environment = environment;
    this.self = self;
    this.log = log;
    this.office = office;
    this.listener = listener;
  }

  Optional<Peer> leader() {
    return Optional.ofNullable(leader);
  }

  /** The leader, unless it may have been replaced since it last answered. Any thread may ask. */
  Optional<Peer> confirmedLeader() {
    return environment.now() - confirmedAt < TAKEOVER ? leader() : Optional.empty();
  }

  /** Whether a leader has answered lately. */
  boolean hearsLeader() {
    return environment.now() - heardAt < TAKEOVER + 2 * HEARTBEAT;
  }

  boolean readsLeadersStore() {
    return proof.readsAreProved();
  }

  boolean seesLeadersStore() {
    return proof.isProved();
  }

  /** An earlier process of this node's name, which is known to be dead. */
  @Nullable Peer replaced() {
    return replaced;
  }

  void onRenewal(Peer from, Renewal renewal) {
    if (renewal.leaseNanos() > 0) {
      heardAt = environment.now();
      confirmedAt = renewal.askedAt();
    }
    learn(from, renewal.ledger());
    stuck = from.equals(leader) && renewal.stalled();
  }

  /** Either this node has the wrong secret, or a stranger has a dead leader's address. */
  void onRefusal(Peer peer, SqlException reason) {
    if (peer.equals(leader) && !isRefusedBy(peer)) {
      refusal = new Refusal(peer, newestLedger, reason);
    }
  }

  private boolean isRefusedBy(Peer peer) {
    return refusal != null && refusal.leader().equals(peer);
  }

  /** Notes that a peer has won the ledger of that number. */
  void learn(Peer winner, long ledger) {
    office.yieldTo(winner, ledger);
    if (ledger <= newestLedger) {
      return;
    }
    newestLedger = ledger;
    progressAt = environment.now();
    if (!winner.equals(leader)) {
      leader = winner;
      stuck = false;
      changedAt = progressAt;
      listener.onNewLeader();
    }
  }

  void tick() {
    long now = environment.now();
    OptionalLong own = office.ledger();
    if (own.isPresent()) {
      proof.wrote();
      learn(self.peer(), own.getAsLong());
    }
    proveWrites();
    if (now - probedAt >= HEARTBEAT && now - readAt < LONG_HOLD) {
      probeEarlierLives();
    }
    if (reading || own.isPresent() || !hasReasonToRead(now) || now - readAt < period()) {
      return;
    }
    reading = true;
    readAt = now;
    log.newest(newestLedger, self.peer())
        .whenComplete(
            (newest, failure) -> {
              reading = false;
              readTook = environment.now() - readAt;
              if (failure == null) {
                onRead(newest);
              } else {
                onFailure(SqlException.from(failure));
              }
            });
  }

  /** Only after the reads, so that nothing is written to a mere copy. */
  private void proveWrites() {
    if (!proof.readsAreProved()
        || proof.isProved()
        || environment.now() < nextWriteAt
        || !(leader instanceof Peer asked)) {
      return;
    }
    nextWriteAt = Long.MAX_VALUE;
    environment
        .writesReach(asked)
        .whenComplete(
            (seen, failure) -> {
              if (failure != null) {
                nextWriteAt = environment.now() + IDLE_PERIOD;
                LOG.warn(
                    "Cannot show the leader a write to the store: {}",
                    SqlException.from(failure).getMessage());
              } else if (seen) {
                proof.leaderSawWrite();
              } else {
                listener.onCannotJoin(
                    new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot join the cluster: its leader, %s, does not see what this node writes,"
                                .formatted(asked)
                            + " so this node's store may be a replica"));
              }
            });
  }

  /** To prove the store, it waits until the leader tells of a ledger that it has not yet read. */
  private boolean hasReasonToRead(long now) {
    return now - heardAt >= SILENT
        || (stuck && isCoordinator())
        || (!proof.readsAreProved() && newestLedger > lastRead);
  }

  /** Each read probes the next ledger's key, so a crowd of them can starve its write. */
  private long period() {
    if (isCoordinator()) {
      return failing ? IDLE_PERIOD : EAGER_PERIOD;
    }
    long usual = failing || proof.isProved() ? IDLE_PERIOD : EAGER_PERIOD;
    return hearsLeader() && !failing
        ? usual
        : Math.clamp(READS_APART * readTook, usual, LONGEST_PERIOD);
  }

  private void onFailure(SqlException failure) {
    if (failure.state() == SqlState.FEATURE_NOT_SUPPORTED) {
      listener.onCannotJoin(failure);
    } else if (!failing) {
      LOG.warn("Cannot look for the leader: {}", failure.getMessage());
    }
    failing = true;
  }

  private void onRead(Optional<ControlLedger> newest) {
    failing = false;
    lastRead = newest.map(ControlLedger::number).orElse(0L);
    newest.ifPresent(ledger -> learn(ledger.leader(), ledger.number()));
    proof.read(newest, leader, newestLedger, environment.now());
    if (proof.isRefuted(environment.now())) {
      listener.onCannotJoin(
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot join the cluster: its leader, %s, writes to another store than this node's,"
                      .formatted(leader)
                  + " which may be a copy"));
    }
    if (proof.hasGoneBack(environment.now()) && !hearsLeader()) {
      listener.onLedgersLost(
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the store has gone back from the leader's ledger %d to %d, as after a restore"
                  .formatted(newestLedger, lastRead)));
    }
    if (refusal != null && refusal.leader().equals(leader) && newestLedger > refusal.ledger()) {
      listener.onCannotJoin(refusal.reason());
    }
    proveWrites();
    newest.ifPresent(this::lookForEarlierLife);
    // A store that shows less than is known to be in it has lost its way, and is not written to.
    boolean current = lastRead == newestLedger;
    if (isCoordinator() && current && newest.map(this::isAbandoned).orElse(true)) {
      office.takeOver(newest, progressAt);
    }
  }

  /** Its vote may be needed to end an earlier leader's hold, and its name is. */
  private void lookForEarlierLife(ControlLedger ledger) {
    Peer me = self.peer();
    earlierLives =
        ledger.voters().stream()
            .filter(
                voter ->
                    voter.name().equals(me.name())
                        && voter.host().equals(me.host())
                        && !voter.hasAddressOf(me))
            .toList();
    probeEarlierLives();
  }

  private void probeEarlierLives() {
    probedAt = environment.now();
    for (Peer voter : earlierLives) {
      if (!voter.equals(replaced)) {
        environment
            .background(() -> environment.isVacant(voter))
            .thenAccept(vacant -> replaced = vacant ? voter : replaced);
      }
    }
  }

  /** Judged as of when the read began, since a slow read says nothing about the leader. */
  private boolean isAbandoned(ControlLedger ledger) {
    if (ledger.leader().hasAddressOf(self.peer()) || ledger.leader().equals(replaced)) {
      return true;
    }

    if (heardAt == NEVER && isRefusedBy(ledger.leader())) {
      return readAt - progressAt >= TAKEOVER_IF_REFUSED;
    }
    boolean silent = readAt - heardAt >= SILENT;
    boolean cutOff = !ledger.hearsWorkers() && readAt - Math.max(heardAt, changedAt) >= TAKEOVER;
    return stuck || cutOff || (silent && readAt - progressAt >= TAKEOVER);
  }

  private boolean isCoordinator() {
    return self.role() == Member.Role.COORDINATOR;
  }
}
