package dev.lanternfish.cluster.keeper;

import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All that a keeper has decided. It acts only on a ledger that it has written to the store, so a
 * successor knows every promise that may be outstanding and can renew them all at once.
 *
 * @param hearsWorkers false invites a coordinator that cannot reach this keeper to take over
 * @param catalogVersion the version of the catalog that the quotas were read from
 * @param quotasChangedIn the number of the last ledger that changed a quota
 */
public record Ledger(
    int format,
    long number,
    Peer keeper,
    boolean hearsWorkers,
    View view,
    long catalogVersion,
    long quotasChangedIn,
    SortedMap<String, Account> accounts) {
  static final int FORMAT = 1;

  /**
   * One gateway's permits. For each limit, the amounts held add up to no more than the quota, or
   * else, just after it was lowered, nobody is granted more until they do.
   *
   * @param requestRate the cluster's most requests a second, while it backs off after 429s
   */
  public record Account(Quota quota, double requestRate, List<Share> shares) {}

  /**
   * One node's part of an account.
   *
   * @param shards how many it owns; 0 for a former owner whose permits have yet to come back
   * @param granted what it may have in use from now on
   * @param held the most that it can have in use, under this grant or an earlier one
   * @param loweredIn the number of the last ledger that lowered the grant
   */
  public record Share(Peer holder, int shards, Amounts granted, Amounts held, long loweredIn) {}

  /** What the first keeper of a cluster starts from. It is never written. */
  static Ledger initial(Peer keeper) {
    return new Ledger(FORMAT, 0, keeper, false, View.EMPTY, 0, 0, new TreeMap<>());
  }

  Ledger takenOverBy(Peer successor) {
    return new Ledger(
        FORMAT, number + 1, successor, true, view, catalogVersion, quotasChangedIn, accounts);
  }
}
