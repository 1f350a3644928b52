package dev.lanternfish.scheduler.task;

import dev.lanternfish.scheduler.TimeAccount.Step;

/**
 * How some tasks' calls stand.
 *
 * @param unsent those that are open and have no request behind them
 */
public record OpenCalls(long asked, long answered, long unsent) {
  public static final OpenCalls NONE = new OpenCalls(0, 0, 0);

  public OpenCalls plus(OpenCalls other) {
    return new OpenCalls(asked + other.asked, answered + other.answered, unsent + other.unsent);
  }

  /** What the tasks are waiting for. */
  public Step step() {
    long open = asked - answered;
    if (open <= 0) {
      return Step.ROWS;
    }
    if (open * 10 < asked) {
      return unsent > 0 ? Step.LAST_OWNERS : Step.LAST_REPLIES;
    }
    return unsent * 2 > open ? Step.OWNERS : Step.REPLIES;
  }
}
