package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.physical.Annotations;
import dev.lanternfish.planner.physical.PhysicalPlanner;
import dev.lanternfish.planner.rewrite.PruneUnused;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls that a learned proxy may answer. Its promise is about the rows that reach the
 * call, so this looks at the final plan, where every filter and join has taken its place.
 *
 * <pre>
 * Calls(classify(body) if status &lt;&gt; 'open')     a sample:  Filter(status &lt;&gt; 'open' AND draw &lt; p)
 *   Join(tickets, customers)                                 Join(tickets, customers)
 * </pre>
 */
final class ProxySites {
  static final String SEVERAL_SETS_OF_ROWS = "the call is made for more than one set of rows";

  private final Estimator estimator;
  private final Function<Query, PlannedQuery> planner;

  /**
   * @param planner plans a query that the rules have already rewritten
   */
  ProxySites(Estimator estimator, Function<Query, PlannedQuery> planner) {
    this.estimator = estimator;
    this.planner = planner;
  }

  /**
   * @param stoppable the sites that a LIMIT or the client can stop
   */
  List<ProxySite> find(Rel rel, Set<Integer> stoppable) {
    Map<Integer, ProxySite> found = new LinkedHashMap<>();
    for (Rel node : SharedQueries.nodes(rel)) {
      if (!(node instanceof Rel.Calls calls)) {
        continue;
      }
      for (Rel.CallStep step : calls.steps()) {
        for (Rel.CallValue call : step.calls()) {
          CallSite site = call.site();
          if (site.agreement() == null) {
            continue;
          }
          String obstacle =
              found.containsKey(site.id())
                  ? SEVERAL_SETS_OF_ROWS
                  : obstacle(calls, step, call, stoppable.contains(site.id()));
          found.put(
              site.id(),
              obstacle == null
                  ? eligible(calls.input(), call)
                  : new ProxySite.Ineligible(site, obstacle));
        }
      }
    }
    List<ProxySite> sites = List.copyOf(found.values());
    return sites.size() < 2 ? sites : new OverlappingSites(rel).settle(sites);
  }

  private static @Nullable String obstacle(
      Rel.Calls calls, Rel.CallStep step, Rel.CallValue call, boolean stoppable) {
    List<Term> inputs = List.of(call.guard(), call.arguments().getFirst());
    List<Rel> below = SharedQueries.nodes(calls.input());
    if (!call.site().model().reuseAnswers()) {
      return "the model gives each row its own sample";
    }
    if (!call.arguments().stream().skip(1).allMatch(ProxySites::isConstant)) {
      return "its labels or question are not constants";
    }
    if (stoppable || Rels.isLimited(calls)) {
      return "a LIMIT or a cursor may stop it early";
    }
    if (below.stream().anyMatch(Rel.Calls.class::isInstance)
        || calls.steps().stream().anyMatch(other -> !other.equals(step) && other.keep() != null)
        || inputs.stream().anyMatch(term -> Terms.uses(term, Rels.defined(calls)))) {
      return "another model call decides its rows";
    }
    if (inputs.stream().anyMatch(Terms::isVolatile)
        || !Rels.free(calls.input()).isEmpty()
        || below.stream().flatMap(node -> Rels.terms(node).stream()).anyMatch(Terms::isVolatile)
        || below.stream()
            .anyMatch(
                node ->
                    node instanceof Rel.Limit
                        || (node instanceof Rel.Scan scan
                            && scan.source() instanceof ScanSource.Coordinator))) {
      return "its rows may differ from one reading to the next";
    }
    return null;
  }

  private static boolean isConstant(Term term) {
    return term instanceof Term.Literal literal && literal.value() != null;
  }

  private ProxySite eligible(Rel input, Rel.CallValue call) {
    Rel reaching = Rels.filter(input, Logic.conjuncts(call.guard()));
    return new ProxySite.Eligible(
        call.site(),
        call.arguments().stream().skip(1).map(Term.Literal.class::cast).toList(),
        SharedQueries.nodes(input).stream()
            .filter(Rel.Scan.class::isInstance)
            .map(scan -> ((Rel.Scan) scan).source().name())
            .sorted()
            .toList(),
        texts(reaching, call.arguments().getFirst()),
        call.written(),
        new RowSampler(reaching, call.arguments().getFirst(), planner),
        estimator.of(input).of(call.arguments().getFirst()).bytes());
  }

  private List<PlanNode> texts(Rel reaching, Term text) {
    Assignment value = Assignment.of("text", text);
    List<Variable> output = List.of(value.variable());
    Rel texts = PushDownFilters.apply(new Rel.Compute(reaching, List.of(value)));
    return new PhysicalPlanner(estimator, 1, false, 0, new Annotations())
        .plan(PruneUnused.apply(texts, output), output, null, false).stream()
            .map(Fragment::root)
            .toList();
  }
}
