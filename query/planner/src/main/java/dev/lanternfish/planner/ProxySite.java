package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.calls.CallSites;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A call site that names an {@code agreement}. */
public sealed interface ProxySite {
  CallSite site();

  /** Runs a query that makes no call. */
  @FunctionalInterface
  interface LookUp {
    Optional<List<Term.Literal>> firstRow(PlannedQuery query, List<SqlType> types);
  }

  /** Every row must be asked about. */
  record Ineligible(CallSite site, String reason) implements ProxySite {}

  /**
   * All its rows ask one question, and they can be sampled.
   *
   * @param arguments the call's after its text
   * @param tables all that decide its rows
   * @param textTables those of them that its texts come from
   * @param texts what gives the texts that reach the call. It is the same on any cluster, so it
   *     names them.
   * @param written tells the call from the statement's others, whatever the plan
   * @param earlierSites the calls that decide its rows. A sample numbers them by their place here.
   * @param rows those that reach the call
   * @param textBytes a rough guess of a text's size
   */
  record Eligible(
      CallSite site,
      List<Term.Literal> arguments,
      List<String> tables,
      List<String> textTables,
      List<PlanNode> texts,
      int written,
      List<Integer> earlierSites,
      RowSampler rows,
      double textBytes)
      implements ProxySite {
    /** The same plan, in which this site has a stored proxy and asks just that one's question. */
    public PlannedQuery assign(PlannedQuery plan, String proxy) {
      return plan.resume(
          Phase.PACE,
          rel ->
              CallSites.mapCalls(
                  rel, call -> call.site().id() == site.id() ? assign(call, proxy) : call));
    }

    private Rel.CallValue assign(Rel.CallValue call, String proxy) {
      return new Rel.CallValue(
          call.site().withProxy(proxy),
          call.guard(),
          Stream.concat(Stream.of(call.arguments().getFirst()), arguments.stream()).toList(),
          call.answer(),
          call.error(),
          call.written(),
          call.rowKey());
    }

    public Question question() {
      return site.function().question(arguments.stream().map(Term.Literal::value).toList());
    }
  }
}
