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
import dev.lanternfish.planner.algebra.UniformValues;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.physical.Annotations;
import dev.lanternfish.planner.physical.PhysicalPlanner;
import dev.lanternfish.planner.rewrite.PruneUnused;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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
  private final ProxySite.LookUp lookUp;

  /**
   * @param planner plans a query that the rules have already rewritten
   */
  ProxySites(Estimator estimator, Function<Query, PlannedQuery> planner, ProxySite.LookUp lookUp) {
    this.estimator = estimator;
    this.planner = planner;
    this.lookUp = lookUp;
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
          found.put(
              site.id(),
              found.containsKey(site.id())
                  ? new ProxySite.Ineligible(site, SEVERAL_SETS_OF_ROWS)
                  : judge(
                      inputOf(call, step, calls),
                      call,
                      stoppable.contains(site.id()) || Rels.isLimited(calls)));
        }
      }
    }
    List<ProxySite> sites = List.copyOf(found.values());
    return sites.size() < 2 ? sites : new OverlappingSites(rel).settle(sites);
  }

  /** The node's input, after those of its steps that decide the call's rows or its arguments. */
  private static Rel inputOf(Rel.CallValue call, Rel.CallStep step, Rel.Calls calls) {
    List<Rel.CallStep> before = calls.steps().subList(0, calls.steps().indexOf(step));
    Rel after = new Rel.Calls(calls.input(), before, calls.limit(), calls.pace());
    boolean decides =
        before.stream().anyMatch(other -> other.keep() != null)
            || inputs(call).anyMatch(term -> Terms.uses(term, Rels.defined(after)));
    return decides ? after : calls.input();
  }

  private static Stream<Term> inputs(Rel.CallValue call) {
    return Stream.concat(Stream.of(call.guard()), call.arguments().stream());
  }

  private ProxySite judge(Rel input, Rel.CallValue call, boolean stoppable) {
    EarlierCalls earlier = EarlierCalls.of(input).orElse(null);
    String obstacle;
    if (!call.site().model().reuseAnswers()) {
      obstacle = "the model gives each row its own sample";
    } else if (stoppable) {
      obstacle = "a LIMIT or a cursor may stop it early";
    } else if (earlier == null) {
      obstacle = "another model call decides its rows through a join, a group or a union";
    } else if (mayDiffer(input, call, earlier)) {
      obstacle = "its rows may differ from one reading to the next";
    } else if (question(call, earlier).orElse(null) instanceof List<Term.Literal> question) {
      return eligible(input, call, earlier, question);
    } else {
      obstacle = "its rows do not share one list of labels or one question";
    }
    return new ProxySite.Ineligible(call.site(), obstacle);
  }

  private static boolean mayDiffer(Rel input, Rel.CallValue call, EarlierCalls earlier) {
    List<Rel> below = SharedQueries.nodes(input);
    return inputs(call).anyMatch(Terms::isVolatile)
        || !Rels.free(input).isEmpty()
        || !earlier.sites().stream().allMatch(site -> site.model().reuseAnswers())
        || below.stream().flatMap(node -> Rels.terms(node).stream()).anyMatch(Terms::isVolatile)
        || below.stream()
            .anyMatch(
                node ->
                    node instanceof Rel.Limit
                        || (node instanceof Rel.Scan scan
                            && scan.source() instanceof ScanSource.Coordinator));
  }

  /** The arguments after the text, if all rows have the same and none is NULL. */
  private Optional<List<Term.Literal>> question(Rel.CallValue call, EarlierCalls earlier) {
    List<Term> terms = new ArrayList<>(call.arguments().subList(1, call.arguments().size()));
    for (Rel step : earlier.steps().reversed()) {
      if (step instanceof Rel.Compute compute) {
        terms.replaceAll(term -> Terms.substitute(term, Terms.definitions(compute.assignments())));
      }
    }
    List<Term> guard = earlier.steps().isEmpty() ? Logic.conjuncts(call.guard()) : List.of();
    Optional<List<Term.Literal>> values = Optional.empty();
    if (terms.stream().allMatch(Term.Literal.class::isInstance)) {
      values = Optional.of(terms.stream().map(Term.Literal.class::cast).toList());
    } else if (UniformValues.of(earlier.source(), guard).containsAll(Terms.variables(terms))) {
      Rel first = new Rel.Limit(Rels.filter(earlier.source(), guard), 0, 1);
      Query query = Planner.withNamedOutputs(new Query(first, terms), null);
      values = lookUp.firstRow(planner.apply(query), Terms.types(terms));
    }
    return values.filter(all -> all.stream().allMatch(literal -> literal.value() != null));
  }

  private ProxySite eligible(
      Rel input, Rel.CallValue call, EarlierCalls earlier, List<Term.Literal> question) {
    List<Term> guard = Logic.conjuncts(call.guard());
    Term text = call.arguments().getFirst();
    boolean direct = earlier.steps().isEmpty();
    Rel source = direct ? Rels.filter(input, guard) : earlier.source();
    UnaryOperator<Rel> onward = rows -> direct ? rows : Rels.filter(earlier.over(rows), guard);
    return new ProxySite.Eligible(
        call.site(),
        question,
        SharedQueries.nodes(input).stream()
            .filter(Rel.Scan.class::isInstance)
            .map(scan -> ((Rel.Scan) scan).source().name())
            .sorted()
            .toList(),
        new OverlappingSites(input).tablesOf(call),
        texts(onward.apply(source), text),
        call.written(),
        earlier.sites().stream().map(CallSite::id).toList(),
        new RowSampler(source, onward, text, planner),
        estimator.of(input).of(text).bytes());
  }

  private List<PlanNode> texts(Rel reaching, Term text) {
    Assignment value = Assignment.of("text", text);
    List<Variable> output = List.of(value.variable());
    Rel texts = PushDownFilters.apply(new Rel.Compute(reaching, List.of(value)));
    return new PhysicalPlanner(estimator, 1, false, 0, true, new Annotations())
        .plan(PruneUnused.apply(texts, output), output, null, false).stream()
            .map(Fragment::root)
            .toList();
  }
}
