package dev.lanternfish.planner.calls;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Deferred;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Puts several EXISTS or NOT EXISTS with model predicates behind one gate, if their tables are too
 * large to hold where a LIMIT could pace one gate from the next. Each row has a group of pairs for
 * each search, and is kept if all come out as wanted.
 *
 * <pre>
 * Join anti on ai(b)      Filter kept
 *   Join semi on ai(a)      Aggregate kept := bool_and(found = wanted) by row
 *     rows                    Aggregate found := bool_or(ai(a) or ai(b)) by row, search
 *     first                     rows x (search, wanted), joined to first or to second
 *   second
 * </pre>
 *
 * @param defer defers the calls of a join's side
 */
record SearchTogether(Function<Rel, Deferred> defer, Estimator estimator) {
  /** Empty if the join is better planned alone. */
  Optional<Deferred> apply(Rel.Join top, Demand demand) {
    List<Rel.Join> stacked = new ArrayList<>();
    Rel base = top;
    while (base instanceof Rel.Join join && isCostlySearch(join)) {
      stacked.addFirst(join);
      base = join.left();
    }
    boolean chained =
        stacked.stream()
            .skip(1)
            .allMatch(join -> demand.on(join, join.left(), estimator).isPaced());
    if (chained || !demand.canPace(base)) {
      return Optional.empty();
    }
    Deferred rows = defer.apply(base).readyToRepeat();
    List<Rel.Join> searches = stacked.stream().map(join -> search(join, rows)).toList();
    // A row that fails one search still pays for the others.
    return demand.canPace(rows.rel())
            && savesCalls(demand, rows.rel(), searches.size())
            && searches.stream().allMatch(this::canList)
        ? Optional.of(together(rows, searches))
        : Optional.empty();
  }

  /**
   * Each search is taken to keep half the rows. Otherwise the first would be made for every row.
   */
  private boolean savesCalls(Demand demand, Rel rows, int searches) {
    return Math.scalb((double) demand.rows(), searches) * searches < estimator.of(rows).rows();
  }

  private static boolean isCostlySearch(Rel.Join join) {
    return (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI)
        && Rels.asksAboutPartners(join)
        && hasCheapKey(join)
        && !Rels.anyTerm(join, Terms::isVolatile);
  }

  private static boolean hasCheapKey(Rel.Join join) {
    return conditions(join).cheap().stream()
        .anyMatch(
            conjunct ->
                Equality.between(
                        conjunct, Rels.variables(join.left()), Rels.variables(join.right()))
                    .isPresent());
  }

  private static CostlyConditions conditions(Rel.Join join) {
    return CostlyConditions.of(join.condition());
  }

  /** The join directly over these rows, with all its calls in its condition. */
  private Rel.Join search(Rel.Join join, Deferred rows) {
    Deferred right = defer.apply(join.right()).readyToRepeat();
    List<Term> conjuncts = new ArrayList<>(List.of(rows.inline(right.inline(join.condition()))));
    conjuncts.addAll(right.predicates());
    return Rels.rejoin(join, rows.rel(), right.rel(), conjuncts);
  }

  private boolean canList(Rel.Join search) {
    return hasCheapKey(search) && new AskAboutPairs(search, estimator).canList();
  }

  private Deferred together(Deferred rows, List<Rel.Join> searches) {
    KeyedRows keyed =
        KeyedRows.of(rows.rel(), new AskAboutPairs(searches.getFirst(), estimator).linking());
    Variable number = new Variable("search", SqlType.BIGINT);
    Variable wanted = new Variable("wanted", SqlType.BOOLEAN);
    List<List<Term>> numbers = new ArrayList<>();
    for (Rel.Join search : searches) {
      numbers.add(
          List.of(
              Terms.bigint(numbers.size()),
              search.kind() == JoinKind.SEMI ? Logic.TRUE : Logic.FALSE));
    }
    Rel pairs =
        new Rel.Join(
            JoinKind.INNER,
            keyed.rel(),
            new Rel.Rows(List.of(number, wanted), numbers),
            Logic.TRUE);
    Term test = Logic.FALSE;
    for (int i = 0; i < searches.size(); i++) {
      CostlyConditions conditions = conditions(searches.get(i));
      // As a key of the join, the number spares the other searches' rows a look at these partners.
      Assignment own = Assignment.of("search", Terms.bigint(i));
      Term listed =
          Logic.and(
              List.of(Logic.compare(number, "=", own.variable()), Logic.and(conditions.cheap())));
      pairs =
          new Rel.Join(
              JoinKind.LEFT,
              pairs,
              new Rel.Compute(searches.get(i).right(), List.of(own)),
              keyed.rename(listed));
      Term passes =
          Logic.and(List.of(Logic.and(rows.predicates()), Logic.and(conditions.costly())));
      test = Logic.choose(Logic.not(Logic.isNull(own.variable())), passes, test);
    }
    Rel kept = whereAllAsWanted(pairs, keyed, keyed.rename(test), number, wanted);
    // A search that must find a pair has tested the rows' own predicates.
    return searches.stream().anyMatch(search -> search.kind() == JoinKind.SEMI)
        ? new Deferred(kept, rows.values(), List.of())
        : rows.over(kept);
  }

  private static Rel whereAllAsWanted(
      Rel pairs, KeyedRows keyed, Term test, Variable number, Variable wanted) {
    List<Assignment> ofSearches = new ArrayList<>();
    List<Assignment> ofRows = new ArrayList<>();
    for (Assignment key : keyed.keys()) {
      ofSearches.add(new Assignment(key.variable().fresh(), key.value()));
      ofRows.add(new Assignment(key.variable(), ofSearches.getLast().variable()));
    }
    ofSearches.add(new Assignment(number.fresh(), number));
    ofSearches.add(new Assignment(wanted.fresh(), wanted));
    Variable found = new Variable("found", SqlType.BOOLEAN);
    Term asWanted = Logic.compare(found, "=", ofSearches.getLast().variable());
    Variable kept = new Variable("kept", SqlType.BOOLEAN);
    return new Rel.Filter(
        new Rel.Aggregate(
            GatedCalls.anyPasses(pairs, ofSearches, test, found),
            ofRows,
            List.of(
                new Rel.AggregateValue(
                    kept, "bool_and", List.of(asWanted), false, null, List.of()))),
        kept);
  }
}
