package dev.lanternfish.engine.coordination;

import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.catalog.Catalog;
import java.util.HashSet;
import java.util.Set;

/**
 * Settles the commits of coordinators that are lost, or have lost the store. One may still be on
 * its way to the store, and would appear after its client had looked and found it absent.
 */
public final class LostCommits {
  private static final Method<Long, Boolean> UNDECIDED =
      new Method<>("commits.undecided", Long.class, Boolean.class, Coordinators.TIMEOUT);

  private final Catalog catalog;
  private final Coordinators coordinators;

  /** Those that have been members since the log was last settled. */
  private final Set<Peer> seen;

  public LostCommits(Catalog catalog, Coordinators coordinators) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    seen = new HashSet<>(Set.of(coordinators.self()));
    coordinators.answer(
        UNDECIDED,
        number -> {
          catalog.settleBeforeReading(number);
          return true;
        });
  }

  /**
   * Comes before a client is told 08007, since it may look for its write through any coordinator.
   */
  public static void announce(Catalog catalog, Coordinators coordinators) {
    coordinators.askAll(UNDECIDED, catalog.lastUndecided());
  }

  /** Call it several times a second, from one thread at a time. */
  public void settle() {
    Set<Peer> members = coordinators.peers();
    seen.addAll(members);
    if (!members.containsAll(seen)) {
      catalog.settle();
      seen.retainAll(members);
    }
  }
}
