package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.core.model.Quota;

/**
 * Goes on testing a {@link SizeLimit} once one site's rows have failed for it. If a probe of that
 * length fails as they did and a later one is answered, it was an outage, and their NULLs are
 * wrong.
 */
final class SizeRecheck {
  private static final long PROBE_GAP = SECONDS.toNanos(30);

  /** The probes take at most one in so many of a token limit. */
  private static final int TOKENS_PER_PROBED = 20;

  /** A probe's random number takes more or fewer tokens, which matters right at a real limit. */
  private static final int MARGIN_BYTES = 64;

  /** The least length that was taken for a limit, or 0 while there is nothing to test. */
  private int bytes;

  private FailureCause.Kind kind = FailureCause.Kind.UNEXPLAINED;
  private boolean hasFailed;
  private long nextProbeAt;

  void rowFailed(int limitBytes, FailureCause.Kind failure, long now) {
    if (bytes == 0 || limitBytes < bytes) {
      bytes = limitBytes;
      kind = failure;
      hasFailed = false;
      nextProbeAt = now;
    }
  }

  boolean isProbeDue(long now) {
    return bytes > 0 && now >= nextProbeAt;
  }

  int probeBytes() {
    return hasFailed ? bytes + MARGIN_BYTES : bytes;
  }

  void sent(CallGroup group, long now) {
    if (tests(group)) {
      long limit = group.prompt().model().gateway().quota().tokensPerMinute();
      double minutes =
          limit == Quota.NONE
              ? 0
              : (double) TOKENS_PER_PROBED * group.load().nominalInput() / limit;
      nextProbeAt = now + Math.max(PROBE_GAP, (long) (minutes * MINUTES.toNanos(1)));
    }
  }

  void failed(CallGroup group, FailureCause.Kind failure) {
    hasFailed |= tests(group) && failure == kind;
  }

  /** Says whether the reply shows that the rows were not too long. */
  boolean replied(CallGroup group, long now) {
    if (!tests(group)) {
      // A row's tokens are not a probe's, so its answer is only a hint.
      if (hasFailed && group.calls.size() == 1 && group.textBytes >= bytes) {
        nextProbeAt = now;
      }
      return false;
    }
    boolean refuted = hasFailed;
    bytes = 0;
    hasFailed = false;
    return refuted;
  }

  private boolean tests(CallGroup group) {
    return bytes > 0 && group.isProbe() && group.textBytes == probeBytes() && !group.hasLowerCap();
  }
}
