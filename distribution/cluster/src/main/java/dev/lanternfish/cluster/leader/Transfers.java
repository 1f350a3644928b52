package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.QuotaLimit.UNLIMITED;

import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import java.util.ArrayList;
import java.util.List;

/** Changes grants: lowers them at once, and raises them only with permits that nobody holds. */
final class Transfers {
  /**
   * What a holder should be granted.
   *
   * @param kept what it should not be cut below, unless the quota was lowered
   */
  record Wish(Amounts wanted, Amounts kept) {}

  private Transfers() {}

  /** The shares for the ledger of that number, each as near to what it wants as is safe. */
  static List<Share> toward(List<Wish> wishes, List<Share> shares, Quota quota, long number) {
    long[][] grants =
        QuotaLimit.ALL.stream()
            .map(limit -> grants(limit, limit.dealt(quota), wishes, shares))
            .toArray(long[][]::new);
    List<Share> next = new ArrayList<>();
    for (Share share : shares) {
      int index = next.size();
      Amounts granted = Amounts.of(limit -> grants[limit.ordinal()][index]);
      Amounts held = Amounts.of(limit -> Math.max(granted.get(limit), share.held().get(limit)));
      long loweredIn = granted.isAnyBelow(share.granted()) ? number : share.loweredIn();
      next.add(share.with(granted, held, loweredIn));
    }
    return next;
  }

  private static long[] grants(
      QuotaLimit limit, long total, List<Wish> wishes, List<Share> shares) {
    if (total == UNLIMITED) {
      return wishes.stream().mapToLong(wish -> wish.wanted().get(limit)).toArray();
    }
    long free = total;
    long lacking = 0;
    for (int i = 0; i < shares.size(); i++) {
      long held = shares.get(i).held().get(limit);
      free = Math.max(-1, free - held);
      lacking += Math.max(0, wishes.get(i).wanted().get(limit) - held);
    }
    long[] grants = new long[shares.size()];
    for (int i = 0; i < grants.length; i++) {
      Share share = shares.get(i);
      long want = wishes.get(i).wanted().get(limit);
      long held = share.held().get(limit);
      if (free < 0) {
        // What is held dates from a higher quota, so it is no right to permits of this one.
        grants[i] = Math.min(want, share.granted().get(limit));
      } else if (want <= held) {
        grants[i] = Math.max(want, Math.min(held, wishes.get(i).kept().get(limit)));
      } else {
        long lack = want - held;
        long part =
            Math.min(lack, Math.min(free, (long) Math.ceil((double) free * lack / lacking)));
        grants[i] = held + part;
        free -= part;
        lacking -= lack;
      }
    }
    return grants;
  }
}
