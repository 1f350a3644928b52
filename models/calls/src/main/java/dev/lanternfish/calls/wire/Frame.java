package dev.lanternfish.calls.wire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import org.jspecify.annotations.Nullable;

/**
 * A message holds any number of frames. A lane is one caller's traffic for one call site to one
 * owner, and an id is one ask within a lane.
 */
public sealed interface Frame {
  sealed interface ToOwner extends Frame {}

  sealed interface ToAsker extends Frame {}

  sealed interface ToLane extends ToAsker {
    int lane();
  }

  /**
   * @param epoch that of the statement's table of outcomes when the task started
   * @param substitute whether the asks are a late owner's, to be bought with no look-up and not
   *     stored
   * @param advance null unless the asker is the statement's coordinator
   */
  record Open(
      int lane,
      long epoch,
      StatementContext statement,
      CallSite site,
      boolean substitute,
      @Nullable Advance advance)
      implements ToOwner {}

  /** The arguments besides the text, for the lane's asks from here on. */
  record Options(int lane, Question question) implements ToOwner {}

  /**
   * A page of asks, whose ids follow one another. One that has no text is returned unless its
   * answer is stored or being fetched.
   */
  record Asks(int lane, int firstId, CallKey[] keys, byte[] @Nullable [] texts)
      implements ToOwner {}

  /**
   * An ask that is never bought. If no answer is stored, it ends with this result, and a value is
   * then stored.
   */
  record Offer(int lane, int id, CallKey key, Result result) implements ToOwner {}

  record Withdraw(int lane, int id) implements ToOwner {}

  /**
   * Wants the ask back, unless its request is at the gateway. Its shard has moved, or it is held.
   */
  record Recall(int lane, int id) implements ToOwner {}

  /** Rows wait behind this ask, so it is worth hedging first. */
  record Hedge(int lane, int id) implements ToOwner {}

  /** Withdraws all the lane's asks. */
  record Close(int lane) implements ToOwner {}

  record Ping() implements ToOwner {}

  /** A page of answers, for any of the link's lanes. They fill the start of the arrays. */
  record Answers(int count, int[] lanes, int[] ids, Source[] sources, Result[] results)
      implements ToAsker {}

  /** Gives an ask back. With {@code busy}, the lane should keep fewer open for a while. */
  record Returned(int lane, int id, boolean busy) implements ToLane {}

  /** The statement must fail. */
  record Failed(int lane, SqlException error) implements ToLane {}

  /** How many of the lane's open asks have a request behind them. */
  record Departed(int lane, int count) implements ToLane {}

  /** The statement's lease has ended at the owner, which has just given its asks back. */
  record Lapsed(int lane) implements ToLane {}

  /** The ask's look-up has taken at least so long, and goes on. This is repeated meanwhile. */
  record Held(int lane, int id, int millis) implements ToLane {}

  record Pong() implements ToAsker {}

  enum Source {
    /** This ask caused the request. */
    PAID,
    /** Another row caused it. */
    SHARED,
    /** An earlier statement stored it. */
    CACHED
  }
}
