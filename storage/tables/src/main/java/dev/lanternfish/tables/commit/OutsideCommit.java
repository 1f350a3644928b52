package dev.lanternfish.tables.commit;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits one write in another system, at most once. Each attempt is recorded before it is sent,
 * and the next is made only on a state of the target which shows that the last has not landed. Any
 * error but 08007 means that the write is not visible, and never will be.
 */
public final class OutsideCommit {
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  /** The session or job that commits. */
  public interface Host {
    /** Throws unless the write is still wanted and allowed. A job also stores the attempt. */
    void record(CommitAttempt attempt);

    /** Forgets the recorded attempt, which can no longer land. */
    void clear();

    /** Throws if the write is cancelled meanwhile. */
    void pause(Duration time, SqlException reason);

    /** Runs a step that blocks. A cancel may end the wait before the step ends. */
    default <T> T await(Supplier<T> step) {
      return step.get();
    }

    /** Present if the job comes from a backup, which may lack its attempts. */
    default Optional<OutsideWrite.Unrecorded> unrecordedSince() {
      return Optional.empty();
    }

    default Instant now() {
      return Instant.now();
    }
  }

  /** A lost race, or no clear reply. Another try may succeed. */
  public static final class Setback extends SqlException {
    public Setback(SqlState state, @Nullable String message) {
      super(state, String.valueOf(message));
    }
  }

  /** An error that running the statement again would not cure, so it ends a job. */
  public static final class Failure extends SqlException {
    public Failure(SqlState state, @Nullable String message) {
      super(state, String.valueOf(message));
    }
  }

  private final Host host;
  private final Duration patience;

  /** The latest attempt that may have landed, or may yet. */
  private @Nullable CommitAttempt open;

  /** Whether that is the only such attempt, and was refused. */
  private boolean refused;

  private boolean landed;

  /**
   * @param patience how long it goes on after the first setback
   * @param inherited what an earlier run of the job recorded
   */
  public OutsideCommit(Host host, Duration patience, @Nullable CommitAttempt inherited) {
    this.host = host;
    this.patience = patience;
    open = inherited;
  }

  /** The error of a write that has to stop while an attempt is open. */
  public static Failure unknownOutcome(CommitAttempt open, @Nullable String reason) {
    return new Failure(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "it is not known whether the write to \"%s\" was committed: %s"
            .formatted(open.targetName(), reason));
  }

  /** Whether the write has happened already, which a job asks before it computes any row. */
  public boolean hasLanded(Function<CommitAttempt, Outcome> lookUp) {
    if (!landed && open instanceof CommitAttempt attempt) {
      persist(() -> learn(host.await(() -> lookUp.apply(attempt))));
    }
    return landed;
  }

  public void commit(OutsideWrite write) {
    persist(() -> sendUntilRefused(write));
  }

  /** One refusal is not final, since a token may have expired just then. */
  private void sendUntilRefused(OutsideWrite write) {
    List<Failure> refusals = new ArrayList<>();
    while (!landed) {
      OutsideWrite.State target = host.await(write::read);
      learn(host.await(() -> target.outcomeOf(open)));
      if (!landed && host.unrecordedSince().orElse(null) instanceof OutsideWrite.Unrecorded past) {
        learnOfUnrecorded(host.await(() -> target.outcomeSince(past)));
      }
      if (landed) {
        return;
      }
      if (refusals.size() > 1) {
        throw refusals.getLast();
      }
      send(host.await(() -> target.prepare(open))).ifPresent(refusals::add);
    }
  }

  private Optional<Failure> send(OutsideWrite.Request request) {
    host.record(request.attempt());
    boolean alone = open == null;
    open = request.attempt();
    try {
      landed =
          host.await(
              () -> {
                request.send();
                return true;
              });
      return Optional.empty();
    } catch (Failure refusal) {
      refused = alone;
      return Optional.of(refusal);
    }
  }

  /** Even a refusal is checked, since an HTTP client may repeat a request that has landed. */
  private void learn(Outcome outcome) {
    landed = outcome == Outcome.LANDED;
    if (landed || open == null) {
      return;
    }
    if (outcome == Outcome.UNKNOWN) {
      throw unknownOutcome(open, "it was not confirmed, and the evidence has since been removed");
    }
    if (refused || outcome == Outcome.LOST) {
      // A run that has lost its job fails here, and so cannot deny what its successor sends.
      host.clear();
      open = null;
      refused = false;
    }
  }

  private void learnOfUnrecorded(Outcome outcome) {
    if (outcome == Outcome.UNKNOWN) {
      throw new Failure(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "it is not known whether the write was committed after the backup was made: look for its rows, and if they are missing, drop the job and submit it again");
    }
    landed = outcome == Outcome.LANDED;
  }

  private void persist(Runnable step) {
    Instant deadline = null;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      try {
        if (!(setbackOf(step) instanceof SqlException setback)) {
          return;
        }
        deadline = deadline == null ? host.now().plus(patience) : deadline;
        if (host.now().isAfter(deadline)) {
          throw new Failure(
              setback instanceof Setback ? setback.state() : SqlState.IO_ERROR,
              setback.getMessage());
        }
        host.pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause)), setback);
      } catch (RuntimeException | Error e) {
        SqlException error = SqlException.from(e);
        throw open == null || error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
            ? error
            : unknownOutcome(open, error.getMessage());
      }
    }
  }

  private static @Nullable SqlException setbackOf(Runnable step) {
    try {
      step.run();
      return null;
    } catch (Failure e) {
      throw e;
    } catch (SqlException e) {
      // The last is our own store's doubt about a record.
      if (e instanceof Setback
          || StoreException.isUnclear(e)
          || e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        return e;
      }
      throw e;
    }
  }
}
