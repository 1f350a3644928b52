package dev.lanternfish.engine.session;

/**
 * Lets an Execute use the read of the catalog that its Parse has just made. Most drivers send the
 * two together, and a read that began after both had arrived misses no commit that the client could
 * have known of. For the session's thread only.
 */
final class PipelinedRead {
  private enum State {
    NONE,
    PARSING,
    READ,
    EXECUTING
  }

  private State state = State.NONE;

  void parse(boolean executeHasArrived, Runnable step) {
    state = executeHasArrived ? State.PARSING : State.NONE;
    try {
      step.run();
    } finally {
      state = state == State.READ ? State.READ : State.NONE;
    }
  }

  void noteRead() {
    state = state == State.PARSING ? State.READ : state;
  }

  void execute(Runnable step) {
    state = state == State.READ ? State.EXECUTING : State.NONE;
    try {
      step.run();
    } finally {
      forget();
    }
  }

  /** Whether {@link #take} would spare a read. */
  boolean isAtHand() {
    return state == State.EXECUTING;
  }

  /** Whether the catalog as last read is fresh enough. It is so only once. */
  boolean take() {
    boolean spare = isAtHand();
    state = spare ? State.NONE : state;
    return spare;
  }

  /** The Execute that had arrived will be skipped. */
  void forget() {
    state = State.NONE;
  }
}
