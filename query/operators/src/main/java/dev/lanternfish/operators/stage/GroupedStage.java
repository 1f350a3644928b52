package dev.lanternfish.operators.stage;

import dev.lanternfish.exec.PendingFailure;

/** A stage whose rows come a group at a time. It may be finished more than once. */
public interface GroupedStage extends Stage {
  /** Whether it holds rows back only because it has not seen this one, of the next group. */
  boolean waitsFor(PendingFailure next);
}
