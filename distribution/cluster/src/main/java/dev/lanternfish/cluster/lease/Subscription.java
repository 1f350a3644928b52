package dev.lanternfish.cluster.lease;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.STATEMENT_LAPSE;
import static dev.lanternfish.cluster.protocol.Timing.STATEMENT_LEASE;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.cluster.StatementLeases.End;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.Message.StatementsQuery;
import dev.lanternfish.net.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leases that this node holds from one coordinator. They share one clock and one renewal. */
final class Subscription {
  /** A voucher may be overtaken by so many answers. */
  private static final int ANSWERS_REMEMBERED = 8;

  /** The statements that an answer has reported as ended, which include all from that cursor on. */
  private record Ends(long from, List<String> ids) {}

  private final Environment environment;
  private final Supplier<Optional<Peer>> locate;
  private final SetMultimap<String, HeldLease> leases = LinkedHashMultimap.create();
  private final Set<HeldLease> unconfirmed = new LinkedHashSet<>();
  private final Queue<Ends> recentEnds = EvictingQueue.create(ANSWERS_REMEMBERED);
  private List<String> withheld = List.of();
  private @Nullable Peer coordinator;
  private long cursor = -1;
  private long lastAsked = NEVER;
  private boolean askScheduled;
  private volatile long renewedAt = NEVER;

  /**
   * @param locate finds the coordinator among the members
   */
  Subscription(Environment environment, Supplier<Optional<Peer>> locate) {
    this.environment = environment;
    this.locate = locate;
  }

  boolean isFresh() {
    return environment.now() - renewedAt < STATEMENT_LEASE;
  }

  boolean isEmpty() {
    return leases.isEmpty();
  }

  void add(HeldLease lease, @Nullable Voucher voucher) {
    leases.put(lease.statementId(), lease);
    if (voucher != null && isFresh() && endIsStillToBeHeard(lease.statementId(), voucher)) {
      lease.setAllowed(!withheld.contains(lease.statementId()));
      lease.announceIfValid();
    } else {
      unconfirmed.add(lease);
      askSoon();
    }
  }

  /** If so, the first answer to a query that follows the statement's end will report it. */
  private boolean endIsStillToBeHeard(String statementId, Voucher voucher) {
    if (coordinator == null || coordinator.incarnation() != voucher.incarnation() || cursor < 0) {
      return false;
    }
    return voucher.ends() >= cursor
        || (recentEnds.peek() instanceof Ends oldest
            && voucher.ends() >= oldest.from()
            && recentEnds.stream().noneMatch(ends -> ends.ids().contains(statementId)));
  }

  void remove(HeldLease lease) {
    leases.remove(lease.statementId(), lease);
    unconfirmed.remove(lease);
  }

  /** Asks after the tasks that are waiting now, so that a burst of reasons makes one query. */
  void askSoon() {
    if (!askScheduled) {
      askScheduled = true;
      environment.execute(
          () -> {
            askScheduled = false;
            ask();
          });
    }
  }

  void tick() {
    long now = environment.now();
    if (now - renewedAt >= STATEMENT_LAPSE) {
      for (HeldLease lease : List.copyOf(leases.values())) {
        if (now - lease.heldSince() >= STATEMENT_LAPSE) {
          end(lease, End.LAPSED);
        }
      }
    }
    if (now - lastAsked >= (unconfirmed.isEmpty() ? HEARTBEAT : TICK)) {
      ask();
    }
  }

  void onAnswer(Peer from, StatementsAnswer answer) {
    if (!from.equals(coordinator) || answer.askedAt() < renewedAt || answer.cursor() < cursor) {
      return;
    }
    boolean touchesAll = answer.afresh() || !isFresh() || !answer.withheld().equals(withheld);
    if (answer.afresh() && answer.cursor() != cursor) {
      unconfirmed.addAll(leases.values());
    }
    // The first answer may be to an earlier subscription's query, whose cursor is not known.
    if (answer.afresh() || cursor < 0) {
      recentEnds.clear();
    } else if (answer.cursor() > cursor) {
      recentEnds.add(new Ends(cursor, answer.ended()));
    }
    cursor = answer.cursor();
    withheld = answer.withheld();
    for (String id : answer.ended()) {
      for (HeldLease lease : List.copyOf(leases.get(id))) {
        // A lease that is newer than the query may be for a later run under the same id.
        if (lease.heldSince() <= answer.askedAt()) {
          end(lease, End.REVOKED);
        } else {
          unconfirmed.add(lease);
          lease.setAllowed(false);
        }
      }
    }
    List<HeldLease> confirmed =
        answer.confirmed().stream().flatMap(id -> leases.get(id).stream()).toList();
    confirmed.forEach(unconfirmed::remove);
    List<HeldLease> touched = touchesAll ? List.copyOf(leases.values()) : confirmed;
    for (HeldLease lease : touched) {
      lease.setAllowed(!unconfirmed.contains(lease) && !withheld.contains(lease.statementId()));
    }
    // Only now, or a lease that has just ended would be valid for a moment.
    boolean wasFresh = isFresh();
    renewedAt = answer.askedAt();
    for (HeldLease lease : wasFresh ? touched : List.copyOf(leases.values())) {
      lease.announceIfValid();
    }
  }

  private void ask() {
    // A coordinator that the leader has dropped is still the judge of its own statements.
    Peer found = locate.get().orElse(coordinator);
    if (found == null || leases.isEmpty()) {
      return;
    }
    if (!found.equals(coordinator)) {
      coordinator = found;
      cursor = -1;
      recentEnds.clear();
      unconfirmed.addAll(leases.values());
    }
    lastAsked = environment.now();
    List<String> ids = unconfirmed.stream().map(HeldLease::statementId).distinct().toList();
    environment.send(found, new StatementsQuery(lastAsked, cursor, ids));
  }

  private void end(HeldLease lease, End end) {
    remove(lease);
    lease.end(end);
  }
}
