package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.LAST_OF_HOLD;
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
 * Knows who the keeper is. It reads the store only while the keeper is silent or stuck, and on a
 * coordinator it then decides when to take over.
 */
final class KeeperSearch {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperSearch.class);
  private static final long SILENT = 3 * HEARTBEAT;
  private static final long EAGER_PERIOD = 2 * TICK;

  /** A new keeper calls on all members, so a worker's reads are only a fallback. */
  private static final long IDLE_PERIOD = SECOND;

  interface Listener {
    void onNewKeeper();

    void onCannotJoin(SqlException reason);
  }

  private final Environment environment;
  private final Member self;
  private final LedgerLog log;
  private final Keeper office;
  private final Listener listener;
  private volatile @Nullable Peer keeper;
  private volatile long confirmedAt = NEVER;
  private long newestLedger;
  private long progressAt;
  private long heardAt = NEVER;
  private long changedAt = NEVER;
  private long readAt = NEVER;
  private boolean stuck;
  private boolean reading;
  private boolean failing;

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

  void onRenewal(Peer from, Renewal renewal) {
    heardAt = environment.now();
    learn(from, renewal.ledger());
    confirmedAt = renewal.askedAt();
    stuck = from.equals(keeper) && renewal.leaseNanos() < LAST_OF_HOLD;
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
    boolean eager = isCoordinator() || heardAt == NEVER;
    OptionalLong own = office.ledger();
    own.ifPresent(ledger -> learn(self.peer(), ledger));
    if (reading
        || own.isPresent()
        || (now - heardAt < SILENT && !(stuck && isCoordinator()))
        || now - readAt < (eager && !failing ? EAGER_PERIOD : IDLE_PERIOD)) {
      return;
    }
    reading = true;
    readAt = now;
    log.newest()
        .whenComplete(
            (newest, failure) -> {
              reading = false;
              if (failure == null) {
                onRead(newest);
              } else {
                onFailure(SqlException.from(failure));
              }
            });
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
    newest.ifPresent(ledger -> learn(ledger.keeper(), ledger.number()));
    // A store that shows less than is known to be in it has lost its way, and is not written to.
    boolean current = newest.map(Ledger::number).orElse(0L) == newestLedger;
    if (isCoordinator() && current && newest.map(this::isAbandoned).orElse(true)) {
      office.takeOver(newest, progressAt);
    }
  }

  /** Judged as of when the read began, since a slow read says nothing about the keeper. */
  private boolean isAbandoned(Ledger ledger) {
    if (ledger.keeper().hasAddressOf(self.peer())) {
      return true;
    }

    boolean silent = readAt - heardAt >= SILENT;
    boolean cutOff = !ledger.hearsWorkers() && readAt - Math.max(heardAt, changedAt) >= TAKEOVER;
    return stuck || cutOff || (silent && readAt - progressAt >= TAKEOVER);
  }

  private boolean isCoordinator() {
    return self.role() == Member.Role.COORDINATOR;
  }
}
