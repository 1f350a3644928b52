package dev.lanternfish.fakemodel;

/** What the batch APIs have done. Their requests and lines are no arrivals. */
public final class BatchStats {
  public long created;

  /** Batches with the very requests of an earlier one. */
  public long createdTwice;

  /** Creations that the queue had no room for. */
  public long refused;

  public long lostReplies;
  public long stalled;
  public long cancelled;
  public long open;
  public long billedLines;
  public long maxQueuedTokens;

  /** Files, and batches of Anthropic's API, that nobody has deleted. */
  public long filesLeft;
}
