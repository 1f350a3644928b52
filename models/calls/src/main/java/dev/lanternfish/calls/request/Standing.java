package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether one site's question works at this owner, on any route, as the ledger is told. */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /** Whether an earlier statement had an answer to the question. */
  private enum History {
    UNKNOWN,
    LOOKING,
    ANSWERED,
    NEVER_ANSWERED
  }

  final FailedRun run = new FailedRun();
  private final String statement;
  private long answers;
  private long replies;
  private Health.Check check = Health.Check.NONE;
  private boolean awaitsValue;
  private History history = History.UNKNOWN;
  private @Nullable String logged;

  Standing(String statement) {
    this.statement = statement;
  }

  /** The model took a request, whatever it made of the inputs. */
  void replied() {
    replies++;
  }

  void gotValue(FailedRun.Period askedIn) {
    answers++;
    run.gotValue(askedIn);
  }

  /**
   * A site whose rows all fail is spared if it may have met a burst of bad rows, or old ones that
   * have no mark, and a probe gets an answer now. Rows that have a mark put no site in doubt.
   */
  void doubt(boolean inDoubt, Consumer<Consumer<Boolean>> mayBeSpared) {
    if (!inDoubt) {
      check = Health.Check.NONE;
      awaitsValue = false;
    } else if (check == Health.Check.NONE && run.failedInARow() > 0) {
      check = Health.Check.RUNNING;
      mayBeSpared.accept(
          found -> {
            if (check == Health.Check.RUNNING) {
              awaitsValue = found;
              check = found ? check : Health.Check.FAILED;
            }
          });
    }
  }

  /** Says whether the site's standing is known, and starts to find out if it is not. */
  boolean knowsStanding(Consumer<Consumer<Boolean>> findEarlierAnswers) {
    if (answers == 0 && history == History.UNKNOWN) {
      history = History.LOOKING;
      findEarlierAnswers.accept(
          found -> history = found ? History.ANSWERED : History.NEVER_ANSWERED);
    }
    return answers > 0 || history != History.LOOKING;
  }

  private Health.Standing standing(FailedRows failedRows) {
    if (answers > 0 || history != History.NEVER_ANSWERED) {
      return Health.Standing.SOUND;
    }
    return failedRows.allCutOff() ? Health.Standing.ALWAYS_CUT_OFF : Health.Standing.NEVER_ANSWERED;
  }

  boolean awaitsValue() {
    return awaitsValue;
  }

  void probed(CallGroup probe, boolean gotValue) {
    if (awaitsValue) {
      awaitsValue = false;
      check = gotValue ? Health.Check.NONE : Health.Check.FAILED;
      if (gotValue) {
        gotValue(probe.askedIn());
      }
    }
  }

  Health health(FailedRows failedRows, Bottleneck pace, Health.@Nullable Trouble trouble) {
    String cause = trouble == null ? null : trouble.describe();
    if (cause != null && logged == null) {
      LOG.warn("query {} waits: {}", statement, cause);
    }
    logged = cause;
    return new Health(
        answers,
        replies,
        failedRows.count(),
        run.failedInARow(),
        failedRows.lastFailure(),
        check,
        standing(failedRows),
        trouble == null ? pace : Bottleneck.NO_CALLS,
        trouble,
        Set.of());
  }
}
