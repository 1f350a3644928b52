package dev.lanternfish.calls.request;

import org.jspecify.annotations.Nullable;

/** Counts one site's rows that have failed in a row, in the order in which they were first sent. */
final class FailedRun {
  /** A run of failed rows may have a few stragglers in it. */
  private static final double FAILED_SHARE_OF_A_RUN = 0.97;

  /**
   * The rows first sent in a stretch of time. Only later ones are linked, so old ones are freed.
   */
  static final class Period {
    private final long start;
    private @Nullable Period next;
    private int rowsAsked;
    private int rowsFailed;

    private Period(long start) {
      this.start = start;
    }
  }

  private Period current = new Period(-Evidence.PERIOD);
  private Period lastValueIn = current;

  Period periodOf(long now) {
    if (now - current.start >= Evidence.PERIOD) {
      current.next = new Period(now);
      current = current.next;
    }
    return current;
  }

  void asked(Period period) {
    period.rowsAsked++;
  }

  /** The row has failed before, so it is in no run of failed rows, and breaks none. */
  void excused(Period askedIn) {
    askedIn.rowsAsked--;
  }

  /** A row that was first sent then has its value. */
  void gotValue(Period askedIn) {
    if (askedIn.start > lastValueIn.start) {
      lastValueIn = askedIn;
    }
  }

  void rowFailed(Period askedIn) {
    askedIn.rowsFailed++;
  }

  /** How many rows in a row have failed, in the order of asking, since the last with a value. */
  long failedInARow() {
    long asked = 0;
    long failed = 0;
    long run = 0;
    for (Period period = lastValueIn.next; period != null; period = period.next) {
      asked += period.rowsAsked;
      failed += period.rowsFailed;
      run = failed >= FAILED_SHARE_OF_A_RUN * asked ? failed : run;
    }
    return run;
  }
}
