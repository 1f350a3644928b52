package dev.lanternfish.calls.request;

/**
 * The cap on one call's answer. One that we chose may be too small for the answer, or too large for
 * the model, and neither is the row's fault. So a refusal halves it, down to a least that each
 * cut-off raises. Only a refusal of every cap in turn counts against the row.
 */
final class OutputCap {
  private boolean mayBeLearned = true;
  private int halvings;
  private int tooSmall;

  /** Whether a cap that fits most other answers may be tried. */
  boolean mayBeLearned() {
    return mayBeLearned;
  }

  int within(int least, int full) {
    return Math.max(lowest(least, full), full >> halvings);
  }

  private int lowest(int least, int full) {
    return Math.min(full, Math.max(least, tooSmall + Math.ceilDiv(tooSmall, 4)));
  }

  /** Any failure may have been the learned cap's, since some gateways refuse what they cut off. */
  void failed() {
    mayBeLearned = false;
  }

  /** The refusals that lowered it may have had another cause, so it starts from the top again. */
  void cutOffAt(int cap) {
    tooSmall = mayBeLearned ? 0 : cap;
    mayBeLearned = false;
    halvings = 0;
  }

  /** Says whether there is a lower cap to try. If not, the next round starts from the top. */
  boolean tryLower(int least, int full) {
    if (within(least, full) == lowest(least, full)) {
      halvings = 0;
      return false;
    }
    mayBeLearned = false;
    halvings++;
    return true;
  }
}
