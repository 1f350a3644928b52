package dev.lanternfish.gateway.batch;

/**
 * A batch as its provider describes it.
 *
 * @param state in the provider's own words
 */
public record RemoteBatch(String id, String state, Stage stage) {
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
}
