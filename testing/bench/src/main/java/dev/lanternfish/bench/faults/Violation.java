package dev.lanternfish.bench.faults;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String evidence) {
  public enum Promise {
    ANSWERS,
    QUOTA,
    CANCEL,
    WRITES,
    LIMIT,
    BUDGET,
    BILLS,
    AUDIT,
    STORED_ANSWERS,
    CLEARED_CACHE,
    JOBS,
    REVOKED,
    PROGRESS
  }

  static Violation of(Promise promise, String format, Object... arguments) {
    return new Violation(promise, format.formatted(arguments));
  }
}
