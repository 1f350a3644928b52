package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.LEDGER_PERIOD;
import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.STALLED_WRITE;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Message.NewLeader;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's part as leader, which lasts while it wins each next ledger.
 *
 * <p>Taking over is safe at any moment. The old leader can only go on renewing what its last ledger
 * grants, until its {@link Hold} ends, and the new one starts from that same ledger.
 */
public final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private final Environment environment;
  private final Peer self;
  private final LedgerLog log;
  private final Supplier<Quotas> catalog;
  private final OwnerCount ownerCount;
  private @Nullable LeaderTerm term;

  /** A ledger whose write failed and may have landed, so that nothing else may take its number. */
  private @Nullable ControlLedger undecided;

  /** This node is about to stop, so it invites the coordinators that stay to take over. */
  private boolean draining;

  private boolean writing;
  private long writeStarted = NEVER;
  private long lastFailure = NEVER;
  private long announced = NEVER;
  private long abstentionsDueAt;
  private boolean readingCatalog;
  private long catalogRead = NEVER;

  /**
   * @param catalog reads the newest quotas, and may block
   */
  public Leader(
      Environment environment,
      Peer self,
      LedgerLog log,
      Supplier<Quotas> catalog,
      OwnerCount ownerCount) {
    this.environment = environment;
    this.self = self;
    this.log = log;
    this.catalog = catalog;
    this.ownerCount = ownerCount;
  }

  /** The number of the last ledger that it won, while it is in office. */
  public OptionalLong ledger() {
    return term == null ? OptionalLong.empty() : OptionalLong.of(term.ledger().number());
  }

  /**
   * Tries to win the number after the newest ledger, or the first if there is none.
   *
   * @param seenAt a time by which the newest ledger had been written
   */
  public void takeOver(Optional<ControlLedger> newest, long seenAt) {
    if (writing || term != null) {
      return;
    }
    ControlLedger first = newest.orElseGet(() -> ControlLedger.initial(self)).takenOverBy(self);
    long started = environment.now();
    writing = true;
    writeStarted = started;
    log.append(first)
        .whenComplete(
            (won, failure) -> {
              writing = false;
              if (failure != null) {
                LOG.warn("Could not take over as leader: {}", reason(failure));
              } else if (won) {
                begin(first, seenAt, started);
              }
            });
  }

  /** Leaves office if another coordinator has won a later ledger. */
  public void yieldTo(Peer other, long ledger) {
    if (term != null && !other.equals(self) && ledger > term.ledger().number()) {
      resign();
    }
  }

  public void onHeartbeat(Peer from, Heartbeat beat) {
    draining |= from.equals(self) && beat.member().state() == Member.State.DRAINING;
    if (term != null) {
      long now = environment.now();
      boolean stalled = (writing || undecided != null) && now - writeStarted >= STALLED_WRITE;
      boolean invited = stalled || (draining && maySucceed(beat.member(), term.ledger()));
      term.answer(beat, invited, now).ifPresent(answer -> environment.send(from, answer));
    }
  }

  private static boolean maySucceed(Member member, ControlLedger ledger) {
    return member.role() == Member.Role.COORDINATOR
        && member.state() == Member.State.ACTIVE
        && ledger.view().members().contains(member);
  }

  public void onConnectionLost(Peer peer) {
    if (term != null) {
      term.roster().connectionLost(peer, environment.now());
    }
  }

  public Map<String, NodeLoad> loads() {
    return term == null ? Map.of() : term.roster().loads();
  }

  public void tick() {
    LeaderTerm current = term;
    if (current == null) {
      return;
    }
    long now = environment.now();
    current.tick(now);
    if (now - announced >= SECOND) {
      announce(current.ledger(), current.stragglers(now));
      current.silentHolders().forEach(peer -> noteIfEnded(current, peer));
    }
    if (now >= abstentionsDueAt && current.awaitsVoters(now)) {
      readAbstentions(current, now);
    }
    if (!readingCatalog && (current.isCatalogAwaited() || now - catalogRead >= LEDGER_PERIOD)) {
      readCatalog(current, now);
    }
    if (writing || now - lastFailure < HEARTBEAT) {
      return;
    }
    if (undecided != null) {
      write(current, undecided);
      return;
    }
    ControlLedger next = current.plan(now);
    if (now - writeStarted >= LEDGER_PERIOD || current.isUrgent(next, now - writeStarted)) {
      writeStarted = now;
      current.writing(next);
      write(current, next);
    }
  }

  private void begin(ControlLedger first, long seenAt, long started) {
    LOG.info("This node is the leader, from ledger {}", first.number());
    term = new LeaderTerm(ownerCount, first, seenAt, started, environment.now());
    catalogRead = NEVER;
    // Most voters that are alive have answered by then.
    abstentionsDueAt = environment.now() + 2 * HEARTBEAT;
    announce(first, first.view().members().stream().map(Member::peer).toList());
  }

  private void readAbstentions(LeaderTerm asker, long now) {
    abstentionsDueAt = Long.MAX_VALUE;
    log.abstentions()
        .among(List.copyOf(asker.stragglers(now)))
        .exceptionally(_ -> List.of())
        .thenAccept(
            voters -> {
              abstentionsDueAt = environment.now() + SECOND;
              asker.abstain(voters, environment.now());
            });
  }

  private void noteIfEnded(LeaderTerm asker, Peer peer) {
    environment
        .hasEnded(peer)
        .thenAccept(
            ended -> {
              if (ended) {
                asker.ended(peer, environment.now());
              }
            });
  }

  private void announce(ControlLedger ledger, List<Peer> to) {
    announced = environment.now();
    var news = new NewLeader(ledger.number());
    to.forEach(peer -> environment.send(peer, news));
  }

  private void write(LeaderTerm writer, ControlLedger next) {
    writing = true;
    log.append(next)
        .whenComplete(
            (won, failure) -> {
              writing = false;
              if (writer != term) {
                return;
              }
              if (failure != null) {
                if (undecided == null) {
                  LOG.warn("Could not write ledger {}: {}", next.number(), reason(failure));
                }
                undecided = next;
                lastFailure = environment.now();
              } else if (won) {
                undecided = null;
                long took = environment.now() - writeStarted;
                if (took > STALLED_WRITE) {
                  LOG.warn(
                      "Ledger {} took {} ms to write; model calls pause if one takes a minute",
                      next.number(),
                      took / MILLISECOND);
                }
                writer.adopt(next, writeStarted);
              } else {
                resign();
              }
            });
  }

  private void readCatalog(LeaderTerm reader, long now) {
    readingCatalog = true;
    catalogRead = now;
    environment
        .background(catalog)
        .whenComplete(
            (quotas, failure) -> {
              readingCatalog = false;
              if (failure == null) {
                reader.learn(quotas);
              } else {
                LOG.warn("Could not read the gateways' quotas: {}", reason(failure));
              }
            });
  }

  private void resign() {
    LOG.info("Another coordinator has taken over as leader");
    term = null;
    undecided = null;
  }

  private static @Nullable String reason(Throwable failure) {
    return SqlException.from(failure).getMessage();
  }
}
