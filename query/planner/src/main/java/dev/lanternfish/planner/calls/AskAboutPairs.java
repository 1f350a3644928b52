package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Deferred;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.subquery.DomainJoin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Plans a join that has a model in its condition and must know which pairs match before it puts out
 * a row. Only the pairs that pass the other conditions are asked about. Where any match will do, as
 * for EXISTS, a row's pairs are asked about only until one passes. The groups are the left rows if
 * they should stream, as here, and otherwise their distinct values.
 *
 * <pre>
 * Join semi on ticket = id AND ai(body)    Filter found
 *   tickets                                  Aggregate found := bool_or(ai(body)) by ticket row
 *   notes                                      Join on ticket = id
 *                                                Number the rows of tickets
 *                                                notes
 * </pre>
 */
record AskAboutPairs(Rel.Join join, Estimator estimator) {

  /** Takes the join's left side with what is deferred of it. */
  Deferred apply(Deferred left, Demand demand) {
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    if (join.kind() == JoinKind.LEFT
        && !Terms.isVolatile(join.condition())
        && demand.canPace(join.left())
        && pairsAreWorthSorting()) {
      return LeftJoinByRow.apply(join, left, linking());
    }
    if (join.kind().putsOutPairs() || conjuncts.stream().anyMatch(this::nullMatters)) {
      return left.over(asSubquery(conjuncts, false));
    }
    // Reading the left side again, to learn whether any row needs the search, would make all its
    // calls.
    boolean chains =
        demand.canPace(join.left())
            && Rels.hasCalls(join.left())
            && !conjuncts.stream().allMatch(this::usesRight);
    if (linking().isEmpty() && !(chains && canList())) {
      return left.over(unlinked(conjuncts));
    }
    boolean betterByRow =
        demand.limited() || !left.predicates().isEmpty() || Rels.hasCalls(join.left());
    return !canRereadLeft() || (betterByRow && canList())
        ? rowByRow(left, CostlyConditions.of(conjuncts))
        : left.over(asSubquery(conjuncts, true));
  }

  /** The left variables that the condition compares with the right side. */
  List<Variable> linking() {
    List<Term> links = Logic.conjuncts(join.condition()).stream().filter(this::usesRight).toList();
    return List.copyOf(Sets.intersection(Terms.variables(links), Rels.variables(join.left())));
  }

  private boolean usesRight(Term conjunct) {
    return Terms.uses(conjunct, Rels.variables(join.right()));
  }

  private boolean canRereadLeft() {
    return !Rels.anyTerm(join.left(), Terms::isVolatile);
  }

  /**
   * One search of the right side serves all left rows, and is made only if one of them needs it.
   */
  private Rel unlinked(List<Term> conjuncts) {
    List<Term> search = new ArrayList<>(conjuncts.stream().filter(this::usesRight).toList());
    Term needed = Logic.and(conjuncts.stream().filter(conjunct -> !usesRight(conjunct)).toList());
    Assignment needs = Assignment.of("needs", Logic.isTrue(needed));
    if (!needed.equals(Logic.TRUE) && !Terms.isVolatile(needed) && canRereadLeft()) {
      search.add(needs.variable());
    }
    return decorrelated(
        new Rel.Compute(join.left(), List.of(needs)),
        oneRowIfAnyPasses(CostlyConditions.of(search)),
        List.of(Logic.isTrue(needs.variable())));
  }

  private boolean nullMatters(Term conjunct) {
    return join.kind() == JoinKind.MARK && !Logic.isTwoValued(conjunct);
  }

  /** Whether it is affordable to list the pairs of each left row. */
  boolean canList() {
    Estimate left = estimator.of(join.left());
    return pairs().rows() <= Estimator.FEW_PAIRS
        || Demand.isWorthSorting(left.rows(), left.distinct(List.copyOf(linking())));
  }

  private boolean pairsAreWorthSorting() {
    Estimate pairs = pairs();
    return Demand.isWorthSorting(
        Math.max(pairs.rows(), estimator.of(join.left()).rows()),
        pairs.distinct(List.copyOf(Terms.variables(conditions().costly()))));
  }

  private Estimate pairs() {
    return estimator.of(
        new Rel.Join(JoinKind.INNER, join.left(), join.right(), Logic.and(conditions().cheap())));
  }

  private CostlyConditions conditions() {
    return CostlyConditions.of(join.condition());
  }

  /**
   * Makes each left row a group of its pairs, so the rows stream and a LIMIT can stop them. A left
   * row's own model predicates are asked first, since they take one call.
   */
  private Deferred rowByRow(Deferred left, CostlyConditions conditions) {
    KeyedRows rows = KeyedRows.of(join.left(), linking());
    boolean semi = join.kind() == JoinKind.SEMI;
    Assignment present = Assignment.of("present", Logic.TRUE);
    Rel pairs =
        new Rel.Join(
            semi ? JoinKind.INNER : JoinKind.LEFT,
            rows.rel(),
            semi ? join.right() : new Rel.Compute(join.right(), List.of(present)),
            rows.rename(Logic.and(conditions.cheap())));
    List<Term> tests = new ArrayList<>(semi ? List.of() : List.of(present.variable()));
    tests.addAll(left.predicates());
    tests.addAll(conditions.costly());
    Variable found =
        Objects.requireNonNullElseGet(join.mark(), () -> new Variable("found", SqlType.BOOLEAN));
    Rel tested = GatedCalls.anyPasses(pairs, rows.keys(), rows.rename(Logic.and(tests)), found);
    return switch (join.kind()) {
      case SEMI -> new Deferred(new Rel.Filter(tested, found), left.values(), List.of());
      case ANTI -> left.over(new Rel.Filter(tested, Logic.not(found)));
      default -> left.over(tested);
    };
  }

  /**
   * Moves the condition into the right side, as in a correlated subquery, which then runs once for
   * the distinct values of the left.
   */
  private Rel asSubquery(List<Term> conjuncts, boolean anyMatchWillDo) {
    List<Term> inJoin = new ArrayList<>();
    List<Term> inFilter = new ArrayList<>();
    List<Term> threeValued = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      if (nullMatters(conjunct)) {
        (Terms.hasCalls(conjunct) ? threeValued : inJoin).add(conjunct);
      } else {
        (Terms.hasCalls(conjunct) || usesRight(conjunct) ? inFilter : inJoin)
            .add(Logic.isTrue(conjunct));
      }
    }
    Rel pairs =
        anyMatchWillDo
            ? oneRowIfAnyPasses(CostlyConditions.of(inFilter))
            : Rels.filter(join.right(), inFilter);
    if (!threeValued.isEmpty()) {
      Assignment matches = Assignment.of("matches", Logic.and(threeValued));
      pairs = new Rel.Compute(pairs, List.of(matches));
      inJoin.add(matches.variable());
    }
    return decorrelated(join.left(), pairs, inJoin);
  }

  private Rel decorrelated(Rel left, Rel right, List<Term> conjuncts) {
    Rel.Join lateral = Rels.rejoin(join, left, right, conjuncts);
    return Rels.isLateral(lateral) ? DomainJoin.apply(lateral) : lateral;
  }

  private Rel oneRowIfAnyPasses(CostlyConditions conditions) {
    Variable found = new Variable("found", SqlType.BOOLEAN);
    // With a key, no rows give no group, which spares a second read of the left side.
    return new Rel.Filter(
        GatedCalls.anyPasses(
            Rels.filter(join.right(), conditions.cheap()),
            List.of(Assignment.of("any", Logic.TRUE)),
            Logic.and(conditions.costly()),
            found),
        found);
  }
}
