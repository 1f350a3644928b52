package dev.lanternfish.cluster;

import java.util.concurrent.CompletableFuture;

/** A node's place in the control plane. */
public interface Cluster {
  Membership membership();

  StatementLeases leases();

  /** The same object for a name throughout. It gives no permits while this node is not an owner. */
  Permits permits(String gateway);

  /**
   * Completes once the gateways, as of that version of the catalog, bind: a new one's owners have
   * their permits, and no window that starts later can exceed a lowered quota. That takes about
   * half a second, or several if an owner is silent. It waits for as long as there is no leader.
   */
  CompletableFuture<Void> quotasInForce(long catalogVersion);

  /**
   * Completes once this node is a member. Fails if the cluster has another secret, or the name is
   * taken.
   */
  CompletableFuture<Void> joined();

  /**
   * Marks this node as draining. Completes once the leader has dealt it out and its permits for the
   * last second have cooled, or once no leader is heard.
   */
  CompletableFuture<Void> drain();
}
