package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Result;

/** What a request's failure would mean, if its row alone kept meeting it. */
record FailureCause(Result.Failure failure, Kind kind) {
  enum Kind {
    /** The gateway would not take the request, and named the input as the reason. */
    REFUSAL,
    /** The gateway would not take the request, for no known reason. */
    UNEXPLAINED,
    /**
     * A model answered under an undeclared name, as behind a router. That is no fault of the row.
     */
    ANOTHER_MODEL,
    /** The gateway took the request, and failed. */
    FAULT,
    /** A refusal of the key, model or URL, which a router may give to all long requests. */
    DENIAL,
    /** A fault that a limiter may give to all long requests. */
    OVERLOAD,
    /** Spent credit, which is never a row's fault. */
    NO_CREDIT
  }

  /** Whether it is not a failure that usually passes. */
  boolean isRefusal() {
    return kind != Kind.FAULT && kind != Kind.OVERLOAD;
  }

  /** Whether it passes if all long requests meet it, so that shorter ones prove nothing. */
  boolean mayBeForSize() {
    return kind == Kind.DENIAL || kind == Kind.OVERLOAD;
  }

  /** Whether it may pass if all long requests meet it, or may be how a limit on length shows. */
  boolean mayBeASizeLimit() {
    return kind == Kind.UNEXPLAINED || kind == Kind.ANOTHER_MODEL || kind == Kind.FAULT;
  }

  int fewestStrikes() {
    return isRefusal() ? 3 : 6;
  }
}
