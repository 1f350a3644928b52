package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Opens a trial for each row that the {@link KeepCandidates} above may need, and adds its id.
 *
 * @param ties columns, if any. Neighbours that are equal in them are all needed if one is, and the
 *     closer follows those that pass with a row of NULLs, so that a sort need not wait for the
 *     next.
 * @param copies the most times that one written call stands in these trials. They share its slack.
 */
public record TryCandidates(PlanNode input, List<Integer> ties, int copies) implements TrialNode {
  @Override
  public List<SqlType> types() {
    return Stream.concat(input.types().stream(), Stream.of(SqlType.BIGINT)).toList();
  }
}
