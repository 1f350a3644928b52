package dev.lanternfish.operators.trial;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.operators.stage.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tries rows in order until enough have passed: a LIMIT's candidates, or one row's partners. It
 * settles its trials in that order too, so neither guesses nor the timing of answers change its
 * result, or whether it fails.
 */
final class TrialSearch {
  /** Follows the passed rows of a run of ties. */
  private static final byte[] END_OF_TIES = {};

  /** What is known of the row that it will try next. */
  enum Next {
    UNSEEN,
    TIED,
    APART
  }

  /** So many must be rejected before it guesses that more will be. */
  private static final int REJECTIONS_TO_GUESS = 4;

  /** Null for the search among the candidates. */
  final @Nullable Trial owner;

  final @Nullable SharedProgress progress;

  /** The owner's row. */
  final byte[] row;

  /** The rows of the settled trials that passed, until they are taken. */
  final ArrayDeque<byte[]> passedRows = new ArrayDeque<>();

  /** The aggregates of the rows that have been taken. */
  @Nullable Stage totals;

  private final TrialLevel level;
  private final long size;

  private final ArrayDeque<Trial> unsettled = new ArrayDeque<>();
  private final ArrayDeque<Trial> notDue = new ArrayDeque<>();

  /** Those that will be needed as soon as the owner is. */
  private final List<Trial> onlyDue = new ArrayList<>();

  private long wanted;
  private long opened;
  private long passed;
  private long rejected;
  private long dueUnrejected;
  private long settledPasses;
  private long lastPass;
  private Next upcoming = Next.UNSEEN;
  private boolean hasTies;
  private boolean inTies;
  private boolean anyFailed;
  private boolean over;

  TrialSearch(
      TrialLevel level,
      @Nullable Trial owner,
      byte[] row,
      long size,
      long wanted,
      @Nullable SharedProgress progress) {
    this.progress = progress;
    this.level = level;
    this.owner = owner;
    this.row = row;
    this.size = size;
    this.wanted = wanted;
  }

  long passes() {
    return settledPasses;
  }

  long lastPass() {
    return lastPass;
  }

  boolean isIdle() {
    return unsettled.isEmpty();
  }

  boolean isOver() {
    return over;
  }

  /** How many more trials would be due at once. */
  long lacking() {
    return Math.max(0, wanted - dueUnrejected);
  }

  /** That of the next trial, if the search cannot do without it. */
  @Nullable SqlException failure() {
    return unsettled.peek() instanceof Trial next && next.due ? next.failure : null;
  }

  /** Returns whether that is more passes than were wanted before. */
  boolean want(long passes) {
    if (passes <= wanted) {
      return false;
    }
    wanted = passes;
    advance();
    return true;
  }

  void expect(Next next) {
    hasTies = true;
    upcoming = next;
    advance();
  }

  /** Whether rows have passed whose ties may not all have been settled. */
  boolean isInTies() {
    return inTies;
  }

  /** Takes over what other searches have found, if it has no trials under way. */
  void catchUp() {
    if (progress != null
        && (progress.totals != null || !level.hasAggregates)
        && !over
        && isIdle()
        && Math.min(size, progress.settled()) > opened) {
      opened = Math.min(size, progress.settled());
      int passes = (int) Math.min(wanted, progress.passesUpTo(opened));
      passed = passes;
      dueUnrejected = passes;
      settledPasses = passes;
      rejected = opened - passes;
      lastPass = progress.lastOf(passes);
      advance();
    }
  }

  /** Whether it should wait to take over the outcomes of trials that are under way. */
  boolean wouldRepeat() {
    return progress != null && isIdle() && isNeeded();
  }

  boolean canOpen() {
    if (over || anyFailed || opened >= size) {
      return false;
    }
    if (lacking() > 0 || (upcoming == Next.TIED && notDue.isEmpty())) {
      return isNeeded() || level.hasSlack();
    }
    // Half of the rejections that the pass rate so far foretells.
    double foretold = (double) rejected * (wanted - passed) / (passed + 1) / 2;
    return rejected >= REJECTIONS_TO_GUESS
        && passed < wanted
        && opened - rejected - wanted + 1 <= foretold
        && (owner == null ? level.hasSlack() : level.hasSlackToLose());
  }

  Trial open(long id) {
    Trial trial = new Trial(this, id, ++opened, upcoming == Next.TIED);
    upcoming = Next.UNSEEN;
    level.borrowSlack();
    unsettled.add(trial);
    notDue.add(trial);
    promote();
    return trial;
  }

  void decide(Trial trial, Trial.Outcome outcome) {
    trial.outcome = outcome;
    passed += outcome == Trial.Outcome.PASSED ? 1 : 0;
    anyFailed |= outcome == Trial.Outcome.FAILED;
    if (outcome == Trial.Outcome.REJECTED) {
      rejected++;
      dueUnrejected -= trial.due ? 1 : 0;
    }
    advance();
  }

  /** Settles what it can, and tells the level what there is to do. */
  void advance() {
    promote();
    while (unsettled.peek() instanceof Trial next
        && next.due
        && (next.outcome == Trial.Outcome.PASSED || next.outcome == Trial.Outcome.REJECTED)) {
      endTiesUnless(next.tied);
      if (progress != null) {
        progress.note(next.number, next.outcome == Trial.Outcome.PASSED);
      }
      level.forget(unsettled.remove());
      if (next.outcome == Trial.Outcome.PASSED) {
        settledPasses++;
        lastPass = next.number;
        passedRows.add(level.hold(next.row));
        inTies = hasTies;
      }
    }
    endTiesUnless(isIdle() ? upcoming != Next.APART : unsettled.element().tied);
    if (owner != null && failure() instanceof SqlException cause) {
      abandon();
      owner.search.level.fail(owner.id, cause);
      return;
    }
    if (owner != null && (settledPasses >= wanted || (opened >= size && isIdle()))) {
      end();
    }
    level.review(this);
  }

  private void endTiesUnless(boolean mayGoOn) {
    if (inTies && !mayGoOn) {
      inTies = false;
      passedRows.add(level.hold(END_OF_TIES));
    }
  }

  private boolean isNeeded() {
    return owner == null || owner.needed;
  }

  private void promote() {
    while (!notDue.isEmpty() && (lacking() > 0 || notDue.element().tied)) {
      Trial trial = notDue.remove();
      trial.due = true;
      dueUnrejected += trial.outcome == Trial.Outcome.REJECTED ? 0 : 1;
      onlyDue.add(trial);
    }
    if (isNeeded()) {
      for (Trial trial : onlyDue) {
        trial.needed = true;
        level.returnSlack();
        trial.lookups.forEach(TrialSearch::promote);
      }
      onlyDue.clear();
    }
  }

  /** The trials that are left were guesses in vain, and their slack is gone for good. */
  private void end() {
    over = true;
    for (Trial trial : unsettled) {
      level.forget(trial);
      trial.lookups.forEach(TrialSearch::abandon);
    }
    unsettled.clear();
    notDue.clear();
  }

  private void abandon() {
    if (!over) {
      end();
      level.remove(this);
    }
  }
}
