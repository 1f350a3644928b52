package dev.lanternfish.operators.trial;

import dev.lanternfish.core.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row on its way to a test. It is <em>due</em> if its search cannot end without it, and
 * <em>needed</em> if the trial that the search is made for is needed too. Any other is a guess, and
 * is paid for from the LIMIT's slack until it turns out to be needed.
 */
final class Trial {
  enum Outcome {
    OPEN,
    PASSED,
    REJECTED,
    FAILED
  }

  final TrialSearch search;
  final long id;

  /** Its place in its search, from 1. */
  final long number;

  /** Whether it is due as soon as the one before it is. */
  final boolean tied;

  /** The searches among its partners that have to hear if it becomes needed, or moot. */
  final List<TrialSearch> lookups = new ArrayList<>();

  Outcome outcome = Outcome.OPEN;
  boolean due;
  boolean needed;
  @Nullable SqlException failure;

  /** What is kept of its row once it has passed. */
  byte[] row = {};

  Trial(TrialSearch search, long id, long number, boolean tied) {
    this.tied = tied;
    this.search = search;
    this.id = id;
    this.number = number;
  }
}
