package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.logical.Term;
import java.util.List;
import java.util.function.DoubleFunction;

/** A call site that names an {@code agreement}. */
public sealed interface ProxySite {
  CallSite site();

  /** Every row must be asked about. */
  record Ineligible(CallSite site, String reason) implements ProxySite {}

  /**
   * Its rows can be sampled without a call.
   *
   * @param arguments the call's after its text
   * @param texts what gives the texts that reach the call. It is the same on any cluster, so it
   *     names them.
   * @param count gives one row: how many rows reach the call, those with a NULL text included
   * @param sample gives the text of each such row with a given probability, NULLs left out
   * @param textBytes a rough guess of a text's size
   */
  record Eligible(
      CallSite site,
      List<Term.Literal> arguments,
      List<String> tables,
      List<PlanNode> texts,
      PlannedQuery count,
      DoubleFunction<PlannedQuery> sample,
      double textBytes)
      implements ProxySite {
    public Question question() {
      return site.function().question(arguments.stream().map(Term.Literal::value).toList());
    }
  }
}
