package dev.lanternfish.scheduler.statement;

import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.iceberg.TableTotals;
import java.util.List;
import java.util.Optional;

/**
 * Answers count, min and max over a whole table from its manifests. It does so after planning,
 * since a plan's scans also tell what a statement has read.
 */
final class KnownTotals {
  private KnownTotals() {}

  /** The plan with one row in place of each such scan and its partial aggregation. */
  static DistributedPlan substitute(DistributedPlan plan, Storage storage) {
    return new DistributedPlan(
        plan.fragments().stream().map(each -> substitute(each, storage).orElse(each)).toList(),
        plan.callSites(),
        plan.limitedSites(),
        plan.estimatedCalls(),
        plan.estimatedCallsBySite(),
        plan.estimatedInputs());
  }

  private static Optional<Fragment> substitute(Fragment fragment, Storage storage) {
    if (!(fragment.root() instanceof Aggregate aggregate
        && aggregate.step() == Aggregate.Step.PARTIAL
        && aggregate.keys().isEmpty()
        && aggregate.input() instanceof Scan scan
        && aggregate.calls().stream().allMatch(TableTotals::mayKnow))) {
      return Optional.empty();
    }
    return storage
        .totals(scan)
        .flatMap(totals -> totals.of(aggregate.calls()))
        .map(
            row ->
                new Fragment(
                    fragment.id(),
                    new ValueRows(aggregate.types(), List.of(row)),
                    Fragment.Placement.COORDINATOR,
                    fragment.output()));
  }
}
