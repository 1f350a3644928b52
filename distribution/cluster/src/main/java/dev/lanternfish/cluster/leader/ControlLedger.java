package dev.lanternfish.cluster.leader;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.Sealed;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a leader has decided. It acts only on a ledger that it has written to the store, so a
 * successor knows every promise that may be outstanding and can renew them all at once.
 *
 * @param hearsWorkers false invites a coordinator that cannot reach this leader to take over
 * @param inheritedVoters an earlier leader's voters, for as long as they may still vote for it
 * @param catalogVersion the version of the catalog that the quotas were read from
 * @param quotasChangedIn the number of the last ledger that changed a quota
 */
public record ControlLedger(
    int format,
    long number,
    @JsonProperty("keeper") Peer leader,
    boolean hearsWorkers,
    @Nullable List<Peer> inheritedVoters,
    View view,
    long catalogVersion,
    long quotasChangedIn,
    SortedMap<String, Account> accounts) {

  /**
   * One gateway's permits. For each limit, the amounts held add up to no more than the quota, or
   * else, just after it was lowered, nobody is granted more until they do.
   *
   * @param requestRate the cluster's most requests a second, while it backs off after 429s
   * @param leastOwners how many owners its traffic has called for
   */
  public record Account(Quota quota, double requestRate, int leastOwners, List<Share> shares) {}

  /**
   * One node's part of an account.
   *
   * @param shards how many it owns; 0 for a former owner whose permits have yet to come back
   * @param borrowed the parts that it has beyond those of its shards; negative if it lends
   * @param granted what it may have in use from now on
   * @param held the most that it can have in use, under this grant or an earlier one
   * @param loweredIn the number of the last ledger that lowered the grant
   */
  public record Share(
      Peer holder, int shards, int borrowed, Amounts granted, Amounts held, long loweredIn) {
    static final int PARTS_PER_SHARD = 4;

    /** The parts of a whole quota. */
    static final int PARTS = ShardAssignment.SHARDS * PARTS_PER_SHARD;

    int parts() {
      return shards * PARTS_PER_SHARD + borrowed;
    }

    Share with(Amounts nextGranted, Amounts nextHeld, long nextLoweredIn) {
      return new Share(holder, shards, borrowed, nextGranted, nextHeld, nextLoweredIn);
    }
  }

  /** What the first leader of a cluster starts from. It is never written. */
  public static ControlLedger initial(Peer leader) {
    return new ControlLedger(
        Sealed.FORMAT, 0, leader, false, null, View.EMPTY, 0, 0, new TreeMap<>());
  }

  /** The processes of which a majority can prolong the leader's hold. Format 1 had none. */
  public List<Peer> voters() {
    if (inheritedVoters != null) {
      return inheritedVoters;
    }
    return format == 1 ? List.of() : view.members().stream().map(Member::peer).toList();
  }

  ControlLedger takenOverBy(Peer successor) {
    return new ControlLedger(
        Sealed.FORMAT,
        number + 1,
        successor,
        true,
        voters(),
        view,
        catalogVersion,
        quotasChangedIn,
        accounts);
  }

  /**
   * Stands in for a later ledger that cannot be read. That may have granted anything to anyone, so
   * all permits count as held by a lost owner.
   */
  ControlLedger standingInFor(long damaged) {
    Peer unknown = new Peer(leader.name(), ~leader.incarnation(), leader.host(), leader.port());
    SortedMap<String, Account> held = new TreeMap<>(accounts);
    held.replaceAll(
        (_, old) -> {
          Amounts all = Amounts.of(limit -> limit.dealt(old.quota()));
          var lost = new Share(unknown, 0, 0, Amounts.ZERO, all, damaged);
          return new Account(old.quota(), old.requestRate(), old.leastOwners(), List.of(lost));
        });
    return new ControlLedger(
        Sealed.FORMAT,
        damaged,
        leader,
        hearsWorkers,
        voters(),
        new View(damaged, view.members(), view.owners(), view.standIns(), view.pools()),
        catalogVersion,
        quotasChangedIn,
        held);
  }
}
