package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats each row, as trials of its partners, until enough of them have passed. It adds the
 * partner's number, from 1, and the trial's id.
 *
 * @param owner the column with the id of the trial that the row itself is in
 * @param size the column that says how many partners it has. NULL is none.
 * @param wanted the column that says how many passes are enough
 * @param sharedBy if not null, rows that are equal in these columns have the same partners with the
 *     same outcomes, so each can go on from where the others got. With aggregates, they must all
 *     want the same partners.
 */
public record TryPartners(
    PlanNode input, int owner, int size, int wanted, @Nullable List<Integer> sharedBy)
    implements TrialNode {
  @Override
  public List<SqlType> types() {
    return Stream.concat(input.types().stream(), Stream.of(SqlType.BIGINT, SqlType.BIGINT))
        .toList();
  }
}
