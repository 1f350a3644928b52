package dev.lanternfish.gateway.batch;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A batch as its provider describes it.
 *
 * @param state in the provider's own words
 * @param succeeded how many requests it has answered and bills for; null unless it has ended and
 *     the provider gives a count that adds up
 */
public record RemoteBatch(String id, String state, Stage stage, @Nullable Integer succeeded) {
  public enum Stage {
    RUNNING,
    CANCELLING,
    /** Completed, cancelled or expired, with whatever results it has. */
    ENDED,
    /** None of it ran, since the queue had no room. */
    QUEUE_FULL,
    /** None of it ran, for another reason. */
    INVALID
  }

  /** Whether it may have ended before it reached all its requests. */
  public boolean wasCutShort() {
    return Set.of("cancelled", "expired", "failed").contains(state);
  }
}
