package dev.lanternfish.tables.commit;

import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Rows that one request to another system makes visible. {@link OutsideCommit} drives it. */
public interface OutsideWrite {
  /** What a target shows of a write. */
  enum Outcome {
    LANDED,
    /** It has not landed, but a delayed request still could. */
    OPEN,
    /** It has not landed, and no request that has been sent can. */
    LOST,
    /** The evidence is gone. */
    UNKNOWN
  }

  /**
   * The time in which a restored job's original may have made attempts.
   *
   * @param targetReadLater whether the job first read its target only after the restore
   */
  record Unrecorded(Instant submitted, boolean targetReadLater) {
    /** S3 refuses requests from a clock that is further from its own. */
    private static final Duration CLOCK_SKEW = Duration.ofMinutes(15);

    /** Takes a time by another system's clock. */
    public boolean beganAfter(Instant time) {
      return time.plus(CLOCK_SKEW).isBefore(submitted);
    }
  }

  /** The target at one moment. */
  interface State {
    /** Takes the latest attempt that may have been sent, if there is one. */
    Outcome outcomeOf(@Nullable CommitAttempt open);

    /** The same for any attempts since the job's SUBMIT whose records a restore has lost. */
    Outcome outcomeSince(Unrecorded past);

    /** Makes a request of which at most one, it or the open attempt, can take effect. */
    Request prepare(@Nullable CommitAttempt open);
  }

  /** A commit that has not been sent. */
  interface Request {
    CommitAttempt attempt();

    /** Throws {@link OutsideCommit.Failure} if it was refused. After any other, it may land. */
    void send();
  }

  State read();

  /** The rows of a write that the last state showed to have landed, if it still shows how many. */
  default OptionalLong landedRows() {
    return OptionalLong.empty();
  }

  /** Frees the files of a write that is sure never to land. Does not block or fail. */
  default void discard() {}
}
