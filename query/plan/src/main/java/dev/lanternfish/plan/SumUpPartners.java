package dev.lanternfish.plan;

import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives back each row that the {@link TryPartners} below took. It adds how many of the wanted
 * partners passed, the number of the last of those or 0, and a column for each call over them.
 *
 * @param trial the column with the trial's id
 * @param test a boolean column
 */
public record SumUpPartners(PlanNode input, int trial, int test, List<AggregateCall> calls)
    implements TrialNode {
  @Override
  public List<SqlType> types() {
    return Streams.concat(
            TrialNode.openerOf(input).orElseThrow().input().types().stream(),
            Stream.of(SqlType.BIGINT, SqlType.BIGINT),
            calls.stream().map(AggregateCall::type))
        .toList();
  }
}
