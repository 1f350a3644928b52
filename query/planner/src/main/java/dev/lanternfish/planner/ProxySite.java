package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.calls.CallSites;
import java.util.List;
import java.util.Map;

/** A call site that names an {@code agreement}. */
public sealed interface ProxySite {
  CallSite site();

  /** The same plan, with a stored proxy's key for each call site that is given one. */
  static PlannedQuery assign(PlannedQuery plan, Map<Integer, String> proxies) {
    return proxies.isEmpty()
        ? plan
        : plan.resume(
            Phase.PACE, rel -> CallSites.map(rel, site -> site.withProxy(proxies.get(site.id()))));
  }

  /** Every row must be asked about. */
  record Ineligible(CallSite site, String reason) implements ProxySite {}

  /**
   * Its rows can be sampled without a call.
   *
   * @param arguments the call's after its text
   * @param texts what gives the texts that reach the call. It is the same on any cluster, so it
   *     names them.
   * @param written tells the call from the statement's others, whatever the plan
   * @param rows those that reach the call
   * @param textBytes a rough guess of a text's size
   */
  record Eligible(
      CallSite site,
      List<Term.Literal> arguments,
      List<String> tables,
      List<PlanNode> texts,
      int written,
      RowSampler rows,
      double textBytes)
      implements ProxySite {
    public Question question() {
      return site.function().question(arguments.stream().map(Term.Literal::value).toList());
    }
  }
}
