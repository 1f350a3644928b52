package dev.lanternfish.planner.candidates;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ModelPredicates;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.calls.CallSites;
import dev.lanternfish.planner.calls.StoppedByLimits;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.Selectivity;
import dev.lanternfish.planner.rewrite.ListedRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Brings what lies under each LIMIT into one form. A relation without calls lists every row that
 * could be in the result, in the wanted order. One chain of trials then finds those that are, and
 * stops with the LIMIT. Another computes the values of the rows that the LIMIT keeps.
 *
 * <pre>
 * Limit 10                  Limit 10
 *   Sort by id                KeepCandidates where passes &gt; 0
 *     Join semi                 SumUpPartners where ai(body)
 *       tickets                   Join on ticket and place
 *       Filter ai(body)             TryPartners until 1 passes
 *         notes                       TryCandidates
 *                                       Sort by id: tickets, each with its count of notes
 *                                   notes, each with its place among its ticket's
 * </pre>
 */
public final class CandidatesFirst {

  private final Estimator estimator;
  private final boolean job;
  private int sites;

  private CandidatesFirst(Estimator estimator, boolean job) {
    this.job = job;
    this.estimator = estimator;
  }

  public static Rel apply(Rel rel, List<Variable> outputs, Estimator estimator, boolean job) {
    if (!suits(rel)) {
      return rel;
    }
    // All readers of a shared query must get the same rows, so all or none may take candidates.
    Set<SharedQuery> whole = new HashSet<>();
    while (true) {
      var rule = new CandidatesFirst(estimator, job);
      var lister =
          new ListCandidates(
              estimator, query -> query.parameters().isEmpty() && !whole.contains(query));
      Rel result = rule.rewrite(rel, Set.copyOf(outputs), lister);
      if (!whole.addAll(Sets.intersection(lister.opened(), Set.copyOf(SharedQueries.of(result))))) {
        return SharedQueries.replace(
            result,
            query ->
                query.with(
                    rule.rewrite(
                        query.rel(),
                        Set.copyOf(query.columns()),
                        new ListCandidates(estimator, _ -> false))));
      }
    }
  }

  /** Proxies, ranked pairs, samples and {@code ai_agg} have plans of their own. */
  private static boolean suits(Rel rel) {

    for (Rel node : SharedQueries.nodes(rel)) {
      Set<Term> parts = new HashSet<>();
      Rels.terms(node).forEach(term -> collectCalls(term, parts));
      for (Term part : parts) {
        if (!(part instanceof Term.ModelAnswer call)
            || call.function() == ModelFunction.AGGREGATE
            || call.agreement() != null
            || call.recall() != null) {
          return false;
        }
      }
    }
    return true;
  }

  private static void collectCalls(Term term, Set<Term> found) {
    if (term instanceof Term.ModelAnswer
        || (term instanceof Term.Call call && call.function().equals(Selectivity.EXPECT_ROWS))) {
      found.add(term);
    }
    term.arguments().forEach(argument -> collectCalls(argument, found));
  }

  private Rel rewrite(Rel rel, Set<Variable> needed, ListCandidates lister) {
    if (rel instanceof Rel.Recursive) {
      return rel;
    }
    if (StoppedByLimits.isLimitOrCount(rel)
        && Rels.free(rel).isEmpty()
        && SharedQueries.nodes(rel).stream().noneMatch(ListedRows::mayBeEndless)) {
      int sitesBefore = sites;
      if (inTrials(rel, needed, lister).orElse(null) instanceof Rel tried) {
        return tried;
      }
      sites = sitesBefore;
    }
    Set<Variable> below = new HashSet<>(Sets.union(needed, Terms.variables(Rels.terms(rel))));
    return Rels.mapInputs(rel, input -> rewrite(input, below, lister));
  }

  /** The candidates are sorted by as many of the keys as take no answers. */
  private Optional<Rel> inTrials(Rel top, Set<Variable> needed, ListCandidates lister) {
    Rel input = top instanceof Rel.Limit limit ? limit.input() : top;
    List<Ordering> order = input instanceof Rel.Sort sort ? sort.orderBy() : List.of();
    Optional<Candidates> listed = lister.of(input);
    int sortedKeys = order.size();
    while (listed.isEmpty()
        && sortedKeys > 1
        && order.stream().noneMatch(key -> Terms.isVolatile(key.value()))) {
      listed = lister.of(new Rel.Sort(((Rel.Sort) input).input(), order.subList(0, --sortedKeys)));
    }
    // Any other call can be deferred to the LIMIT as it is.
    boolean draws =
        SharedQueries.relations(top).stream()
            .anyMatch(each -> Rels.anyTerm(each, Terms::takesRandomAnswer));
    if (listed.isEmpty()
        || !(draws || lister.looksUp(listed.get()))
        || takesAll(top, listed.get())) {
      return Optional.empty();
    }
    Candidates rows = listed.get();
    Map<Variable, Variable> renamed = new HashMap<>();
    // With no ties left, a replay tries the same rows.
    List<Ordering> total = rows.withoutTies(Rels.order(rows.rel()), rows.conditions());
    boolean resorts =
        !rows.areCertain()
            && !total.isEmpty()
            && total.stream().noneMatch(key -> Terms.isVolatile(key.value()));
    var chain =
        new TrialChain(
            Rels.copy(resorts ? new Rel.Sort(rows.rel(), total) : rows.rel(), renamed),
            rows.unknowns(),
            this::siteOf);
    UnaryOperator<Term> bind = term -> rows.unknowns().rebind(rows.inline(term), renamed);
    Term test = rows.unknowns().rebind(rows.test(), renamed);
    if (sortedKeys == order.size()) {
      chain.keep(test, top instanceof Rel.Limit ? Pace.AHEAD : Pace.NONE);
    } else {
      chain.keepSorted(
          test,
          Rels.order(rows.rel()).stream()
              .map(key -> key.withValue(Terms.substitute(key.value(), renamed)))
              .toList(),
          order.stream()
              .skip(sortedKeys)
              .map(key -> key.withValue(bind.apply(key.value())))
              .toList());
    }
    if (top instanceof Rel.Limit limit) {
      chain.limit(limit);
    }
    List<Variable> columns = List.copyOf(Sets.intersection(Rels.variables(top), needed));
    List<Term> values = chain.valuesOf(columns.stream().map(bind).toList());
    return chain.rows().map(kept -> Rels.compute(kept, Assignment.zip(columns, values)));
  }

  /** Whether a LIMIT wants every candidate, so that the workers can share out all the calls. */
  private boolean takesAll(Rel top, Candidates rows) {
    if (top instanceof Rel.Filter(Rel.Window window, Term kept)) {
      long count = RowNumbers.highestKept(window, kept);
      Estimate all = estimator.of(ModelPredicates.leftOut(window.input()));
      // A job's pieces are worth more than the rows of a group that it might spare.
      return count != Limit.ALL
          && (job || all.rows() <= all.distinct(window.partitionBy()) * count);
    }
    return top instanceof Rel.Limit limit
        && limit.offset() == 0
        && mostRows(rows.rel()) <= limit.count();
  }

  /** It counts on no condition, since a guess of too few rows would cost calls. */
  private double mostRows(Rel rel) {
    return estimator
        .of(
            SharedQueries.everywhere(
                rel,
                each ->
                    Rels.rewrite(
                        each,
                        node ->
                            switch (node) {
                              case Rel.Filter filter -> filter.input();
                              case Rel.Join join
                                  when join.kind() == JoinKind.SEMI
                                      || join.kind() == JoinKind.ANTI ->
                                  join.left();
                              case Rel.Join join when join.kind() == JoinKind.INNER ->
                                  new Rel.Join(
                                      JoinKind.FULL, join.left(), join.right(), join.condition());
                              default -> node;
                            })))
        .rows();
  }

  private CallSite siteOf(Term.ModelAnswer call) {
    return CallSites.of(sites++, call);
  }
}
