package dev.lanternfish.operators.trial;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.call.GateFailures;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.KeepCandidates;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.SumUpPartners;
import dev.lanternfish.plan.TrialNode;
import dev.lanternfish.plan.TryCandidates;
import dev.lanternfish.plan.TryPartners;
import java.util.IdentityHashMap;
import java.util.Optional;

/** Plans each {@link TrialNode} that closes trials together with the one that opens them. */
public final class TrialOperators implements OperatorPlanner {
  private final long slack;
  private final GateFailures failures;
  private final IdentityHashMap<TrialNode, TrialLevel> levels = new IdentityHashMap<>();
  private final IdentityHashMap<TrialNode, TrialSearch> candidates = new IdentityHashMap<>();

  /**
   * @param slack how many more calls than a LIMIT needs each written call may make
   */
  public TrialOperators(long slack, GateFailures failures) {
    this.slack = slack;
    this.failures = failures;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    return node instanceof TrialNode own
        ? Optional.of(then(planner.plan(own.input()), own, planner))
        : Optional.empty();
  }

  private Pipeline then(Pipeline input, TrialNode node, TaskPlanner planner) {
    return switch (node) {
      case TryCandidates opener -> {
        TrialLevel level = register(opener, new TrialLevel(slack / opener.copies()));
        TrialSearch search = level.begin(null, new byte[0], Limit.ALL, 0, null);
        candidates.put(opener, search);
        // A buffer would hide from paced calls below how many rows are still wanted.
        yield (opener.input().isPaced() ? input : planner.buffer(input, 1))
            .then(_ -> new TryCandidatesOperator(opener, level, search));
      }
      case KeepCandidates closer -> {
        TrialLevel level = levelBelow(closer);
        TrialSearch search = requireNonNull(candidates.get(openerBelow(closer)));
        search.want(closer.isPaced() ? 0 : Limit.ALL);
        yield input.then(
            Pipeline.HOLDING_BYTES,
            context -> new KeepCandidatesOperator(closer, level, search, context));
      }
      case TryPartners opener -> {
        TrialLevel owners = levelBelow(opener);
        TrialLevel level = register(opener, owners.nested());
        yield input.then(
            Pipeline.HOLDING_BYTES,
            context -> new TryPartnersOperator(opener, owners, level, context));
      }
      case SumUpPartners closer -> {
        TrialLevel level = levelBelow(closer);
        yield input.then(
            Pipeline.HOLDING_BYTES,
            context -> new SumUpPartnersOperator(closer, openerBelow(closer), level, context));
      }
    };
  }

  private TrialLevel register(TrialNode opener, TrialLevel level) {
    levels.put(opener, level);
    failures.defer(opener, level::fail);
    return level;
  }

  private TrialLevel levelBelow(TrialNode node) {
    return requireNonNull(levels.get(openerBelow(node)));
  }

  private static TrialNode openerBelow(TrialNode node) {
    return TrialNode.openerOf(node.input()).orElseThrow();
  }
}
