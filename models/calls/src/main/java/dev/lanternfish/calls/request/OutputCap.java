package dev.lanternfish.calls.request;

/**
 * The cap on one call's answer. One that we chose may be too small for the answer, or too large for
 * the model, and neither is the row's fault. So a refusal halves it, down to a least that each
 * cut-off raises. Only a refusal of every cap in turn counts against the row.
 *
 * @param mayBeLearned whether a cap that fits most other answers may be tried
 */
record OutputCap(boolean mayBeLearned, int halvings, int tooSmall) {
  static final OutputCap FIRST = new OutputCap(true, 0, 0);

  int within(int least, int full) {
    return Math.max(lowest(least, full), full >> halvings);
  }

  private int lowest(int least, int full) {
    return Math.min(full, Math.max(least, tooSmall + Math.ceilDiv(tooSmall, 4)));
  }

  /** Any failure may have been the learned cap's, since some gateways refuse what they cut off. */
  OutputCap failed() {
    return new OutputCap(false, halvings, tooSmall);
  }

  /** The refusals that lowered it may have had another cause, so it starts from the top again. */
  OutputCap cutOffAt(int cap) {
    return new OutputCap(false, 0, mayBeLearned ? 0 : cap);
  }

  /** The next lower one to try. If there is none, the next round starts from the top. */
  OutputCap refused(int least, int full) {
    return within(least, full) == lowest(least, full)
        ? new OutputCap(mayBeLearned, 0, tooSmall)
        : new OutputCap(false, halvings + 1, tooSmall);
  }
}
