package dev.lanternfish.calls.outcomes;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Question;

/** Names a call within one statement and model, by 106 bits of its hash. */
public record OutcomeKey(int shard, long high, int low) {
  /**
   * Calls with different output caps share a stored answer, but only one of them may be cut off.
   */
  public static OutcomeKey of(CallKey key, Question.Size cap) {
    long tokens = cap.requested() ? -cap.tokens() : cap.tokens();
    return new OutcomeKey(key.shard(), highOf(key), (int) (key.third() + tokens));
  }

  static long highOf(CallKey key) {
    return key.second();
  }
}
