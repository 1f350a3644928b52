package dev.lanternfish.gateway.api;

/**
 * Whether a model's requests say {@code "store": false}, so that the provider keeps no copy of a
 * row. Some gateways refuse the field, and not all of them name it. It is given up only at one that
 * has never taken it, and only probes go without it until then.
 */
final class StoreField {
  /** One could be a passing refusal that has just ended. */
  private static final int TURNS_TO_GIVE_UP = 2;

  private boolean taken;
  private boolean givenUp;
  private boolean triesWithout;

  /** How often in a row a probe was refused with the field, and the next was answered without. */
  private int turns;

  boolean isSent(boolean inProbe) {
    return !givenUp && !(inProbe && triesWithout && !taken);
  }

  /** Says whether a refusal that names the field has made it be given up. */
  boolean giveUpUnlessTaken() {
    givenUp |= !taken;
    return givenUp;
  }

  void probeRefused(boolean hadField) {
    triesWithout = hadField;
    turns = hadField ? turns : 0;
  }

  /**
   * Says whether the reply counts. One to an experiment would pass for a sign that rows can work.
   */
  boolean answered(boolean hadField) {
    if (hadField) {
      taken = true;
    } else if (triesWithout && !taken) {
      triesWithout = false;
      givenUp |= ++turns >= TURNS_TO_GIVE_UP;
    }
    return taken || givenUp;
  }
}
