package dev.lanternfish.cluster.lease;

import dev.lanternfish.cluster.StatementLeases.End;
import dev.lanternfish.cluster.StatementLeases.Lease;
import dev.lanternfish.cluster.StatementLeases.Listener;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.cluster.protocol.Environment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One hold on one statement's lease. */
final class HeldLease implements Lease {
  private static final Logger LOG = LoggerFactory.getLogger(HeldLease.class);

  private final Environment environment;
  private final String statementId;
  private final Listener listener;
  private final long heldSince;
  private volatile @Nullable Subscription subscription;
  private volatile boolean allowed;
  private volatile boolean over;

  HeldLease(Environment environment, String statementId, Listener listener) {
    this.environment = environment;
    this.statementId = statementId;
    this.listener = listener;
    this.heldSince = environment.now();
  }

  String statementId() {
    return statementId;
  }

  long heldSince() {
    return heldSince;
  }

  void join(Subscription renewer, @Nullable Voucher voucher) {
    subscription = renewer;
    renewer.add(this, voucher);
  }

  /** Whether the coordinator's last answer covers this statement. */
  void setAllowed(boolean allowed) {
    this.allowed = allowed;
  }

  void announceIfValid() {
    if (isValid()) {
      tell(listener::onValid);
    }
  }

  void end(End end) {
    if (!over) {
      over = true;
      tell(() -> listener.onEnded(end));
    }
  }

  @Override
  public boolean isValid() {
    Subscription renewer = subscription;
    // The time is read first: a renewal changes it last.
    return renewer != null && renewer.isFresh() && allowed && !over;
  }

  @Override
  public void close() {
    over = true;
    environment.execute(
        () -> {
          Subscription renewer = subscription;
          if (renewer != null) {
            renewer.remove(this);
          }
        });
  }

  /** One statement's failing listener must not keep the others from hearing of their end. */
  private void tell(Runnable news) {
    try {
      news.run();
    } catch (RuntimeException e) {
      LOG.error("A listener to the lease of query {} failed", statementId, e);
    }
  }
}
