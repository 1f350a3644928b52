package dev.lanternfish.tables.commit;

import java.time.Instant;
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

  /** The target at one moment. */
  interface State {
    /** Takes the latest attempt that may have been sent, if there is one. */
    Outcome outcomeOf(@Nullable CommitAttempt open);

    /** The same for any attempts since the job's SUBMIT whose records a restore has lost. */
    Outcome outcomeSince(Instant submitted);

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

  /** Frees the files of a write that is sure never to land. Does not block or fail. */
  default void discard() {}
}
