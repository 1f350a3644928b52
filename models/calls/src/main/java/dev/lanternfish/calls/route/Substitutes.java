package dev.lanternfish.calls.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.outcomes.StatementOutcomes.Epoch;
import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes one task's calls at one site round owners that are late, or that hold their look-ups, to
 * other owners. A site whose answers are mostly stored waits instead. A substitute buys with its
 * own permits, and neither looks up nor stores the answer, so it waits for no other worker. The
 * coordinator's table keeps each call to one outcome.
 *
 * <p>A call that the late owner already has may be bought there too, so it moves only as a hedge
 * that the coordinator has granted.
 */
final class Substitutes {
  /** A statement that was wrongly taken for small must not go on paying for stored answers. */
  private static final int MOST_CALLS = 2000;

  private static final int FEW_CALLS = 4;
  private static final int SHARDS_TRIED = 64;

  /** By then the other owners have told how their first look-ups ended. */
  private static final long FIRST_LOOK_UPS_NANOS = MILLISECONDS.toNanos(150);

  /** A substitute's answers are not stored, so an owner that is only starting is waited for. */
  private static final int PATIENCE_MILLIS = 1750;

  private final OwnerLinks owners;
  private final Accounts accounts;
  private final Loop loop;
  private final StatementContext statement;
  private final CallSite site;
  private final long epoch;
  private final HitRate hitRate;
  private final CallStream.Client client;
  private final Map<CallStream.Wire, CallStream> lanes = new LinkedHashMap<>();
  private final List<PendingCall> undecided = new ArrayList<>();
  private boolean knowsHitRate;
  private int taken;
  private int held;
  private boolean awaitsHedges;

  Substitutes(
      OwnerLinks owners,
      Accounts accounts,
      Loop loop,
      StatementContext statement,
      CallSite site,
      long epoch,
      HitRate hitRate,
      CallStream.Client client) {
    this.hitRate = hitRate;
    this.owners = owners;
    this.accounts = accounts;
    this.loop = loop;
    this.statement = statement;
    this.site = site;
    this.epoch = epoch;
    this.client = client;
  }

  /**
   * Whether a call may be bought though its answer may be stored, and leave none behind. The user
   * must have chosen that. It is never so for a view, which keeps its answers, nor under a budget,
   * which it might break.
   */
  static boolean areAllowed(StatementContext statement, CallSite site, long epoch) {
    ModelSettings settings = statement.models();
    return Epoch.isCentral(epoch)
        && settings.hedging() == ModelSettings.Hedging.EAGER
        && settings.cache() == ModelSettings.Cache.ON
        && settings.budget().equals(ModelSettings.Budget.UNLIMITED)
        && site.model().common() == null;
  }

  /** Takes a call that no worker has, if its owner is late or has held it. */
  boolean tryTake(PendingCall call, OwnerLink owner) {
    owner.pulse.watch();
    if (call.heldBy == null && !(owners.isLate(owner.owner()) && hitRate.isLow())) {
      return false;
    }
    if (!(substituteFor(call) instanceof OwnerLink substitute)) {
      return false;
    }
    if (call.heldBy == null && !knowsHitRate) {
      awaitHitRate(call);
      return true;
    }
    taken++;
    substitute.pulse.watch();
    lanes.computeIfAbsent(substitute, _ -> open(substitute)).add(call);
    return true;
  }

  private void awaitHitRate(PendingCall call) {
    if (undecided.isEmpty()) {
      loop.schedule(
          () -> {
            knowsHitRate = true;
            undecided.forEach(client::route);
            undecided.clear();
          },
          FIRST_LOOK_UPS_NANOS);
    }
    undecided.add(call);
  }

  /**
   * Says whether a call whose look-up is held is to be taken once it is back. A held call may well
   * have a stored answer, so no more are taken than were bought anyway. Only a site of a few calls
   * goes without that evidence, and so is always patient. Others are not just after an owner's
   * loss, when its heirs hold look-ups for seconds whether or not they will find answers.
   *
   * @param asked the site's calls so far
   */
  boolean mayTakeHeld(PendingCall call, Peer holder, int heldMillis, long asked) {
    boolean overdue = heldMillis >= PATIENCE_MILLIS;
    if (call.heldBy == null
        && hitRate.isLow()
        && (held < hitRate.misses()
            ? overdue || owners.hasJustLostOne()
            : overdue && asked <= FEW_CALLS)
        && otherThan(holder, call) != null) {
      held++;
      call.heldBy = holder;
    }
    return call.heldBy != null && substituteFor(call) != null;
  }

  private @Nullable OwnerLink substituteFor(PendingCall call) {
    return otherThan(call.heldBy, call);
  }

  /**
   * An owner that is not late: that of the call's shard, or of the next that is not the holder's.
   */
  private @Nullable OwnerLink otherThan(@Nullable Peer holder, PendingCall call) {
    if (call.offer != null || taken >= MOST_CALLS) {
      return null;
    }
    for (int step = 0; step < SHARDS_TRIED; step++) {
      int shard = (call.key.shard() + step) % ShardAssignment.SHARDS;
      OwnerLink link = owners.substituteFor(site.model().pool(), shard);
      if (link == null || !link.owner().equals(holder)) {
        return link;
      }
    }
    return null;
  }

  private CallStream open(OwnerLink substitute) {
    accounts.asks(statement, substitute.owner());
    return substitute.open(
        statement, epoch, site, client, true, accounts.advanceFor(statement, site));
  }

  /** Moves the calls of a lane whose worker is late, as far as there are hedges for them. */
  void relieve(CallStream late) {
    late.rerouteUnsent();
    int wanted = movable(late).size();
    if (wanted == 0 || awaitsHedges) {
      return;
    }
    awaitsHedges = true;
    accounts
        .takeHedges(statement, site, wanted)
        .thenAcceptAsync(
            granted -> {
              awaitsHedges = false;
              List<PendingCall> calls = movable(late);
              for (PendingCall call : calls.subList(0, Math.min(granted, calls.size()))) {
                late.withdraw(call);
                client.route(call);
              }
            },
            loop);
  }

  private List<PendingCall> movable(CallStream lane) {
    return owners.isLate(lane.wire.owner()) && hitRate.isLow()
        ? lane.sent().stream()
            .filter(call -> substituteFor(call) != null)
            .limit(Math.max(0, MOST_CALLS - taken))
            .toList()
        : List.of();
  }

  /** A worker that owns no shard has no permits either. */
  boolean mayKeepCalls(CallStream lane) {
    return owners.ownersOf(site.model().pool()).contains(lane.wire.owner());
  }

  /** Removing one from this view forgets it. */
  Collection<CallStream> lanes() {
    return lanes.values();
  }
}
