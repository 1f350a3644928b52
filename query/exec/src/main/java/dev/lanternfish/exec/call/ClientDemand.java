package dev.lanternfish.exec.call;

import com.google.common.math.LongMath;
import dev.lanternfish.exec.Signal;
import dev.lanternfish.plan.Limit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** How many rows a client has asked for so far. It only grows. */
public final class ClientDemand {
  private final AtomicLong wanted;
  private final Signal raised;
  private final long skipped;

  public ClientDemand(long rows) {
    this(new AtomicLong(rows), new Signal(), 0);
  }

  private ClientDemand(AtomicLong wanted, Signal raised, long skipped) {
    this.wanted = wanted;
    this.raised = raised;
    this.skipped = skipped;
  }

  public static ClientDemand all() {
    return new ClientDemand(Limit.ALL);
  }

  /** The same demand as seen from below an OFFSET. */
  public ClientDemand plus(long rows) {
    return new ClientDemand(wanted, raised, LongMath.saturatedAdd(skipped, rows));
  }

  public void raiseTo(long rows) {
    if (wanted.getAndAccumulate(rows, Math::max) < rows) {
      raised.fire();
    }
  }

  public long rows() {
    return LongMath.saturatedAdd(wanted.get(), skipped);
  }

  CompletableFuture<Void> nextRaise() {
    return raised.next();
  }
}
