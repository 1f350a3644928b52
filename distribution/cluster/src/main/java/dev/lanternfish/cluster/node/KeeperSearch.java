package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.TAKEOVER;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.keeper.Keeper;
import dev.lanternfish.cluster.keeper.Ledger;
import dev.lanternfish.cluster.keeper.LedgerLog;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows who the keeper is. It reads the store only to join, and while the keeper is silent or
 * stuck. On a coordinator it then decides when to take over.
 */
final class KeeperSearch {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperSearch.class);
  private static final long SILENT = 3 * HEARTBEAT;
  private static final long EAGER_PERIOD = 2 * TICK;

  /** A new keeper calls on all members, so a worker's reads are only a fallback. */
  private static final long IDLE_PERIOD = SECOND;

  /** A worker spends at most this part of its time on a store that is slow. */
  private static final int READS_APART = 10;

  private static final long LONGEST_PERIOD = 5 * SECOND;

  /** How long a keeper that refuses this node must write nothing to be taken for dead. */
  private static final long TAKEOVER_IF_REFUSED = 10 * SECOND;

  interface Listener {
    void onNewKeeper();

    void onCannotJoin(SqlException reason);

    void onLedgersLost(SqlException reason);
  }

  /** The keeper's address answered with another secret, while this was its newest ledger. */
  private record Refusal(Peer keeper, long ledger, SqlException reason) {}

  private final Environment environment;
  private final Member self;
  private final LedgerLog log;
  private final Keeper office;
  private final Listener listener;
  private final StoreProof proof = new StoreProof();
  private @Nullable Peer replaced;
  private @Nullable Refusal refusal;
  private volatile @Nullable Peer keeper;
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

  KeeperSearch(
      Environment environment, Member self, LedgerLog log, Keeper office, Listener listener) {
    this.environment = environment;
    this.self = self;
    this.log = log;
    this.office = office;
    this.listener = listener;
  }

  Optional<Peer> keeper() {
    return Optional.ofNullable(keeper);
  }

  /** The keeper, unless it may have been replaced since it last answered. Any thread may ask. */
  Optional<Peer> confirmedKeeper() {
    return environment.now() - confirmedAt < TAKEOVER ? keeper() : Optional.empty();
  }

  /** Whether a keeper has answered lately. */
  boolean hearsKeeper() {
    return environment.now() - heardAt < TAKEOVER + 2 * HEARTBEAT;
  }

  boolean readsKeepersStore() {
    return proof.readsAreProved();
  }

  boolean seesKeepersStore() {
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
    stuck = from.equals(keeper) && renewal.stalled();
  }

  /** Either this node has the wrong secret, or a stranger has a dead keeper's address. */
  void onRefusal(Peer peer, SqlException reason) {
    if (peer.equals(keeper) && !isRefusedBy(peer)) {
      refusal = new Refusal(peer, newestLedger, reason);
    }
  }

  private boolean isRefusedBy(Peer peer) {
    return refusal != null && refusal.keeper().equals(peer);
  }

  /** Notes that a peer has won the ledger of that number. */
  void learn(Peer winner, long ledger) {
    office.yieldTo(winner, ledger);
    if (ledger <= newestLedger) {
      return;
    }
    newestLedger = ledger;
    progressAt = environment.now();
    if (!winner.equals(keeper)) {
      keeper = winner;
      stuck = false;
      changedAt = progressAt;
      listener.onNewKeeper();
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
        || !(keeper instanceof Peer asked)) {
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
                    "Cannot show the keeper a write to the store: {}",
                    SqlException.from(failure).getMessage());
              } else if (seen) {
                proof.keeperSawWrite();
              } else {
                listener.onCannotJoin(
                    new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot join the cluster: its keeper, %s, does not see what this node writes,"
                                .formatted(asked)
                            + " so this node's store may be a replica"));
              }
            });
  }

  /** To prove the store, it waits until the keeper tells of a ledger that it has not yet read. */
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
    return hearsKeeper() && !failing
        ? usual
        : Math.clamp(READS_APART * readTook, usual, LONGEST_PERIOD);
  }

  private void onFailure(SqlException failure) {
    if (failure.state() == SqlState.FEATURE_NOT_SUPPORTED) {
      listener.onCannotJoin(failure);
    } else if (!failing) {
      LOG.warn("Cannot look for the keeper: {}", failure.getMessage());
    }
    failing = true;
  }

  private void onRead(Optional<Ledger> newest) {
    failing = false;
    lastRead = newest.map(Ledger::number).orElse(0L);
    newest.ifPresent(ledger -> learn(ledger.keeper(), ledger.number()));
    proof.read(newest, keeper, newestLedger, environment.now());
    if (proof.isRefuted(environment.now())) {
      listener.onCannotJoin(
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot join the cluster: its keeper, %s, writes to another store than this node's,"
                      .formatted(keeper)
                  + " which may be a copy"));
    }
    if (proof.hasGoneBack(environment.now()) && !hearsKeeper()) {
      listener.onLedgersLost(
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the store has gone back from the keeper's ledger %d to %d, as after a restore"
                  .formatted(newestLedger, lastRead)));
    }
    if (refusal != null && refusal.keeper().equals(keeper) && newestLedger > refusal.ledger()) {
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

  /** Its vote may be needed to end an earlier keeper's hold, and its name is. */
  private void lookForEarlierLife(Ledger ledger) {
    Peer me = self.peer();
    for (Peer voter : ledger.voters()) {
      if (voter.name().equals(me.name())
          && voter.host().equals(me.host())
          && !voter.hasAddressOf(me)
          && !voter.equals(replaced)) {
        environment
            .background(() -> environment.isVacant(voter))
            .thenAccept(vacant -> replaced = vacant ? voter : replaced);
      }
    }
  }

  /** Judged as of when the read began, since a slow read says nothing about the keeper. */
  private boolean isAbandoned(Ledger ledger) {
    if (ledger.keeper().hasAddressOf(self.peer()) || ledger.keeper().equals(replaced)) {
      return true;
    }

    if (heardAt == NEVER && isRefusedBy(ledger.keeper())) {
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
