package dev.lanternfish.calls.answers;

/** A call that this node has taken on. */
public interface Pursuit {
  /**
   * Whether its request is open or about to leave, so that another node should not buy too. If not,
   * it is looked up again before it is sent.
   */
  boolean isWorthAwaiting();

  /** Whether its request is open, or has failed and awaits its verdict. */
  boolean isUnderWay();
}
