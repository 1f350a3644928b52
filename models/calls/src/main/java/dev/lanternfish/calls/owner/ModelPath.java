package dev.lanternfish.calls.owner;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.provider.Provider;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What this owner has learned about one model behind one gateway: its quirks, and whether it works.
 * While that is in doubt no rows are sent, only a probe now and then. So an outage costs rows no
 * attempts, and a row that fails by itself is not mistaken for an outage.
 */
final class ModelPath {
  private static final int FAILURES_BEFORE_DOUBT = 8;
  private static final long PROBE_INTERVAL = TimeUnit.SECONDS.toNanos(1);

  final Provider provider = Providers.create();
  private int embeddingInputs = 256;
  private long goodAttemptSentAt = System.nanoTime();
  private int failuresInARow;
  private long firstFailureAt;
  private boolean inDoubt;
  private long nextProbeAt;
  private @Nullable String outage;

  int groupLimit(Model model) {
    return model.kind() == Model.Kind.EMBEDDING ? embeddingInputs : Math.max(1, model.packRows());
  }

  void refusedInputs(int count) {
    embeddingInputs = Math.clamp(count / 2, 1, embeddingInputs);
  }

  void succeeded(long sentAt) {
    if (sentAt - goodAttemptSentAt > 0) {
      goodAttemptSentAt = sentAt;
    }
    forgetFailures();
  }

  void forgetFailures() {
    failuresInARow = 0;
    inDoubt = false;
    outage = null;
  }

  /** Replies come late, so only a request sent after that time says anything about it. */
  boolean hasWorkedSince(long time) {
    return goodAttemptSentAt - time > 0;
  }

  /** All the requests that one broken connection takes with it are one failure. */
  void failed(long sentAt, long now) {
    if (failuresInARow == 0) {
      failuresInARow = 1;
      firstFailureAt = now;
    } else if (sentAt - firstFailureAt > 0 && ++failuresInARow >= FAILURES_BEFORE_DOUBT) {
      doubt(now);
    }
  }

  void doubt(long now) {
    if (!inDoubt) {
      inDoubt = true;
      nextProbeAt = now;
    }
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  boolean isProbeDue(long now) {
    return now - nextProbeAt >= 0;
  }

  void probed(long now) {
    nextProbeAt = now + PROBE_INTERVAL;
  }

  void probeFailed(String cause) {
    outage = inDoubt ? cause : null;
  }

  /** Why the last probe failed, unless something has succeeded since. */
  @Nullable String outage() {
    return outage;
  }
}
