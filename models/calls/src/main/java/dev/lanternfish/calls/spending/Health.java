package dev.lanternfish.calls.spending;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one call site is doing at one owner.
 *
 * @param answers replies so far that gave a value
 * @param replies those so far in which the model took the question, with or without a value
 * @param failedRows how many so far; each waits until the ledger has heard of it
 * @param failedInARow the failed rows that were asked after the last one that got a value
 * @param pace counts only while it has no trouble
 */
public record Health(
    long answers,
    long replies,
    long failedRows,
    long failedInARow,
    String lastFailure,
    Check check,
    Standing standing,
    Bottleneck pace,
    @Nullable Trouble trouble,
    Set<Holdup> holdups) {
  public static final Health IDLE =
      new Health(0, 0, 0, 0, "", Check.NONE, Standing.SOUND, Bottleneck.NO_CALLS, null, Set.of());

  /** Whether it has requests queued or open, and no trouble. */
  boolean busy() {
    return pace != Bottleneck.NO_CALLS;
  }

  boolean usesItsPermits() {
    return pace == Bottleneck.QUOTA
        && holdups.stream().noneMatch(holdup -> holdup.kind() == Holdup.Kind.STALLING);
  }

  /** Whether the ledger's verdict may depend on it, so that its owner must keep reporting. */
  boolean isPending() {
    return busy()
        || trouble != null
        || holdups.stream().anyMatch(Holdup::keepsCalls)
        || failedInARow > 0;
  }

  /** Adds what its node knows besides the queue. */
  Health with(@Nullable Trouble stall, Set<Holdup> holdups) {
    return new Health(
        answers,
        replies,
        failedRows,
        failedInARow,
        lastFailure,
        check,
        standing,
        pace,
        trouble == null ? stall : trouble,
        holdups);
  }

  /** Only its counts still matter. */
  public Health retired() {
    return new Health(
        answers,
        replies,
        failedRows,
        0,
        lastFailure,
        Check.NONE,
        standing,
        Bottleneck.NO_CALLS,
        null,
        Set.of());
  }

  /** What a job's failed rows say about its question. */
  public enum Standing {
    /** It has had an answer, now or earlier, or nothing is known against it. */
    SOUND,
    NEVER_ANSWERED,
    /** Never answered, and each failure was a cut-off. */
    ALWAYS_CUT_OFF
  }

  /** The test of a question whose rows all fail. One that passes counts as an answer. */
  public enum Check {
    NONE,
    RUNNING,
    FAILED
  }

  /**
   * Why rows wait.
   *
   * @param cause a whole sentence for a refusal
   * @param refusedProbes how many in a row
   */
  public record Trouble(Kind kind, String gateway, String cause, long refusedProbes) {
    public String describe() {
      return refusedProbes > 0
          ? cause
          : "gateway \"%s\" is unavailable: %s".formatted(gateway, cause);
    }
  }

  /** In order of weight. */
  public enum Kind {
    /** Rows wait, as when everything is turned away for its rate, and the ledger fails none. */
    THROTTLED,
    /** It may pass by itself. */
    OUTAGE,
    /** The gateway refuses whatever this worker sends, so another worker may do better. */
    WORKER_REFUSED,
    /** The gateway refuses this question, and takes others from the same worker. */
    QUESTION_REFUSED
  }
}
