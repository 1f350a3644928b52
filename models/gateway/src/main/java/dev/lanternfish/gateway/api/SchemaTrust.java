package dev.lanternfish.gateway.api;

/**
 * Whether a model's gateway obeys {@code response_format}, so that the instruction need not state
 * the answer's shape too. One request is tried without it. Only the schema names the key of that
 * reply, so an object proves it.
 */
final class SchemaTrust {
  /** A failed trial is paid for twice, so a small query makes none. */
  static final int REPLIES_PER_TRIAL = 256;

  private enum State {
    UNKNOWN,
    OBEYED,
    IGNORED
  }

  private State state = State.UNKNOWN;
  private int wellFormed;

  /** Whether the next request leaves the shape out. A trial that is slow or lost is repeated. */
  boolean omitsShape() {
    if (state == State.UNKNOWN && wellFormed >= REPLIES_PER_TRIAL) {
      wellFormed = 0;
      return true;
    }
    return state == State.OBEYED;
  }

  boolean isProven() {
    return state == State.OBEYED;
  }

  /** A reply was the object that the schema describes. */
  void obeyed(boolean shapeOmitted) {
    if (state == State.UNKNOWN) {
      wellFormed++;
      state = shapeOmitted ? State.OBEYED : state;
    }
  }

  /** It is final, since one name may lead to several servers. */
  void ignored() {
    state = State.IGNORED;
  }
}
