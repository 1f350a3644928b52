package dev.lanternfish.calls.batch;

import dev.lanternfish.gateway.provider.Result;

/** What a request's failure would mean, if its row alone kept meeting it. */
record Charge(Result.Failure failure, Kind kind) {
  enum Kind {
    /** The gateway would not take the request. */
    REFUSAL,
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

  /** Whether shorter requests that are answered prove nothing against the row. */
  boolean mayBeForSize() {
    return kind == Kind.DENIAL || kind == Kind.OVERLOAD;
  }

  int fewestStrikes() {
    return isRefusal() ? 3 : 6;
  }
}
