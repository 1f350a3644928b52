package dev.lanternfish.exec.call;

import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * How many rows may start while only so many are wanted. A row is <em>needed</em> if the result
 * cannot be known without its answer, and otherwise <em>speculative</em>. The promise's slack is a
 * ceiling on those, and so is half the number of needed rows. Under that ceiling, the window holds
 * what the pass rate so far says will fill the result in one more round trip.
 */
final class LimitWindow {
  private static final long FIRST_SPECULATIVE_ROWS = 16;

  /** So that one straggler is not all that is under way. */
  private static final long FEWEST_ROWS = 4;

  /** Of the drops that the pass rate foretells, one in so many is counted as needed already. */
  private static final double CAUTION = 4;

  /** With rows for exactly as many passes as are lacking, every other round trip falls short. */
  private static final double MARGIN = 1.5;

  /** A row is overdue after this many typical waits, and no longer counted on to pass soon. */
  private static final double OVERDUE = 2.5;

  private static final long SHORTEST_WAIT_NANOS = 20_000_000;
  private static final int WAITS_TO_TRUST = 4;

  private final boolean ordered;
  private final boolean passesAreFinal;
  private final long slack;

  /** In order, the rows behind as many kept and undecided ones as are wanted. */
  private final ArrayDeque<WaitingRow> speculative = new ArrayDeque<>();

  /** By start, from the first row that is neither decided nor overdue. */
  private final ArrayDeque<WaitingRow> recent = new ArrayDeque<>();

  private final List<WaitingRow> overdue = new ArrayList<>();
  private long started;
  private long kept;
  private long dropped;

  /** The dropped rows that were needed. They alone are free of the slack. */
  private long droppedNeeded;

  private boolean slackBinds;
  private double waits;
  private double squaredWaits;

  /**
   * @param passesAreFinal false if a node above may drop rows, so that the pass rate is unknown
   */
  LimitWindow(boolean ordered, boolean passesAreFinal, long slack) {
    this.ordered = ordered;
    this.passesAreFinal = passesAreFinal;
    this.slack = slack;
  }

  void started(WaitingRow row, long now) {
    started++;
    row.startedAt = now;
    row.needed = !ordered;
    recent.add(row);
    if (ordered) {
      speculative.add(row);
    }
  }

  void decided(WaitingRow row, long now) {
    if (row.fate == WaitingRow.Fate.KEPT) {
      kept++;
    } else {
      dropped++;
      droppedNeeded += row.needed ? 1 : 0;
    }
    double wait = Math.min(now - row.startedAt, 2 * overdueNanos());
    waits += wait;
    squaredWaits += wait * wait;
  }

  long room(long wanted, long now) {
    markNeeded(wanted);
    markOverdue(now);
    long needed = LongMath.saturatedAdd(wanted, droppedNeeded);
    long lacking = wanted - kept;
    double dropsPerPass = (double) dropped / (kept + 1);
    double dropsToCome = Math.max(0, lacking - FEWEST_ROWS) * dropsPerPass / CAUTION;
    long ceiling = Math.min(slack, FIRST_SPECULATIVE_ROWS + (long) (needed + dropsToCome) / 2);
    long allowed = LongMath.saturatedAdd(needed, ceiling) - started;
    if (passesAreFinal) {
      double enough =
          lacking > 0 ? Math.max(FEWEST_ROWS, lacking * (1 + MARGIN * dropsPerPass)) : 0;
      long promising = awaited(now);
      slackBinds = slack > 0 && ceiling == slack && enough - promising > allowed + promising;
      allowed = Math.min(allowed, (long) enough - promising);
    }
    return Math.max(0, allowed);
  }

  /** The undecided rows that are not overdue. */
  long awaited(long now) {
    markOverdue(now);
    return started - kept - dropped - overdue.size();
  }

  /** Whether, at the last look, more slack would have let twice as many rows be under way. */
  boolean slackBinds() {
    return slackBinds;
  }

  /**
   * The rows that hold up an ordered result long after their turn for an ordinary hedge. Each is
   * given again for as long as it waits.
   */
  List<WaitingRow> stragglers(long now) {
    List<WaitingRow> late = new ArrayList<>();
    for (WaitingRow row : overdue) {
      if (ordered && row.needed && now - row.startedAt > (row.hedges + 2) * overdueNanos()) {
        row.hedges++;
        late.add(row);
      }
    }
    return late;
  }

  private void markNeeded(long wanted) {
    while (!speculative.isEmpty() && started - speculative.size() - droppedNeeded < wanted) {
      WaitingRow row = speculative.remove();
      row.needed = true;
      droppedNeeded += row.fate == WaitingRow.Fate.DROPPED ? 1 : 0;
    }
  }

  private void markOverdue(long now) {
    overdue.removeIf(row -> row.fate != WaitingRow.Fate.UNDECIDED);
    double limit = overdueNanos();
    while (recent.peek() instanceof WaitingRow row
        && (row.fate != WaitingRow.Fate.UNDECIDED || now - row.startedAt > limit)) {
      if (recent.remove().fate == WaitingRow.Fate.UNDECIDED) {
        overdue.add(row);
      }
    }
  }

  /** Each wait is weighted by itself, so that stored answers, which take no time, do not count. */
  private double overdueNanos() {
    return kept + dropped < WAITS_TO_TRUST
        ? Double.POSITIVE_INFINITY
        : OVERDUE * Math.max(SHORTEST_WAIT_NANOS, squaredWaits / Math.max(1, waits));
  }
}
