package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Puts out the rows that pass their trial, in the order in which the {@link TryCandidates} below
 * took them. A trial's failed call fails the statement only when its row is the next one wanted.
 *
 * @param trial the column with the trial's id
 * @param test a boolean column
 * @param pace without one, all rows are wanted
 */
public record KeepCandidates(PlanNode input, int trial, int test, Pace pace) implements TrialNode {
  @Override
  public List<SqlType> types() {
    return input.types();
  }
}
