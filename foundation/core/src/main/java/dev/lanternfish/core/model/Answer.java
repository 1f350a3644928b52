package dev.lanternfish.core.model;

/** How one row's call ended. */
public sealed interface Answer {
  /** A validated value of the function's result type. */
  record Value(Object value) implements Answer {}

  /**
   * A failure of this row alone, which follows the error policy.
   *
   * @param message never holds the row's text or a key
   */
  record RowFailure(Reason reason, String message) implements Answer {}

  enum Reason {
    INPUT_TOO_LONG,
    INVALID_INPUT,
    FILTERED,
    REFUSED,
    CUT_OFF,
    OFF_SCHEMA,
    ATTEMPTS_USED_UP,
    /** Under {@link ModelSettings.Cache#ONLY}. It never fails a statement. */
    NOT_STORED,
    /** A {@link Deferral.Survey} has set the call aside for a batch. No result holds it. */
    DEFERRED,
    /** A file is not what it was when the call's key was made from it. */
    FILE_CHANGED
  }
}
