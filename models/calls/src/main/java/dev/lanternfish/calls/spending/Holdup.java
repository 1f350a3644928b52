package dev.lanternfish.calls.spending;

/** An owner with a trouble of its own, which may keep a statement's calls waiting. */
public record Holdup(Kind kind, String owner) {
  // How the descriptions begin.
  public static final String SLOW_OWNER = "a slow owner";
  public static final String STORED_ANSWERS = "stored answers";
  public static final String BUDGET = "its budget";

  /** The one that explains most comes first. */
  public enum Kind {
    /** The leader has found it slow, and it has yet to hand over the statement's outcomes. */
    SLOW,
    LOADING,
    /** Its queue is long while other owners have run dry. */
    BEHIND,
    /** Its machine stalls. It sends in bursts, so it can lack permits and yet leave most unused. */
    STALLING
  }

  /** Whether calls are known to wait for it. */
  boolean keepsCalls() {
    return kind != Kind.STALLING;
  }

  public String describe() {
    return switch (kind) {
      case SLOW -> "%s: %s is handing its calls over".formatted(SLOW_OWNER, owner);
      case STALLING -> "%s: %s stalls".formatted(SLOW_OWNER, owner);
      case LOADING -> "%s: %s is loading them".formatted(STORED_ANSWERS, owner);
      case BEHIND -> "%s: calls queue at %s while other owners idle".formatted(SLOW_OWNER, owner);
    };
  }
}
