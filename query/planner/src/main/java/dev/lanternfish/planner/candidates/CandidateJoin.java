package dev.lanternfish.planner.candidates;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The candidates of a join are the pairs of its sides' candidates, and each row that may turn out
 * to have no partner. Whether a row has one is a lookup in the other side.
 *
 * @param keys the equalities that take no answer, in plain terms
 * @param others the rest of the condition
 */
record CandidateJoin(Candidates left, Candidates right, List<Equality> keys, List<Term> others) {
  /** So many trials take no longer than a hash join does. */
  private static final double FEW_TRIALS = 1_000;

  private static final double TRIALS_FOR_A_ROW = 2;

  /** Empty if it would have to try too many pairs. */
  static Optional<Candidates> of(
      Rel.Join join, Candidates left, Candidates right, Estimator estimator) {
    Term condition = Terms.substitute(join.condition(), left.with(right.values()).values());
    boolean unique = PruneUnused.findsAtMostOneRow(join);
    if (right.areCertain()
        && left.unknowns().isPlain(condition)
        && (left.areCertain()
            || (Terms.cannotFail(condition)
                && join.kind() != JoinKind.FULL
                && (join.kind() != JoinKind.SINGLE || unique)))) {
      return Optional.of(plain(join, left, right, condition));
    }
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    CandidateJoin sides = on(conjuncts, left, right);
    boolean searchesOnce = !join.kind().putsOutPairs() && sides.others.isEmpty();
    if ((!searchesOnce && !sides.isWorthTrying(estimator))
        || (sides.losesAKey(join) && !sides.hasFewPairs(estimator))) {
      return Optional.empty();
    }
    return switch (join.kind()) {
      case INNER -> Optional.of(sides.pairs());
      case SEMI -> Optional.of(sides.search().where(found -> found));
      case ANTI -> Optional.of(sides.search().where(Logic::not));
      case MARK -> marked(join, left, right, estimator);
      case LEFT, SINGLE -> {
        Set<Variable> columns = Rels.variables(join.right());
        if (unique) {
          yield Optional.of(sides.withOnlyCandidate(columns));
        }
        yield Optional.of(
            join.kind() == JoinKind.LEFT ? sides.outer(false) : sides.withOnlyMatch(columns));
      }
      case FULL -> Optional.of(sides.outer(true));
      case RIGHT, RIGHT_SEMI, RIGHT_ANTI, IN_MARK ->
          throw new IllegalArgumentException("a join of kind " + join.kind() + " was left");
    };
  }

  /** Where no answer decides which rows match. */
  private static Candidates plain(
      Rel.Join join, Candidates left, Candidates right, Term condition) {
    Candidates first = join.kind() == JoinKind.FULL ? readyToPad(left) : left;
    Candidates second = join.kind() == JoinKind.INNER ? right : readyToPad(right);
    return first
        .over(Rels.rejoin(join, first.rel(), second.rel(), List.of(condition)))
        .with(join.kind().putsOutPairs() ? second.values() : Map.of());
  }

  private static Candidates readyToPad(Candidates side) {
    Assignment present = Assignment.of("present", Logic.TRUE);
    return side.over(new Rel.Compute(side.rel(), List.of(present)))
        .with(valuesWhere(present.variable(), side, side.values().keySet()));
  }

  private static Map<Variable, Term> valuesWhere(
      Term present, Candidates side, Set<Variable> variables) {
    return Maps.toMap(variables, variable -> Logic.when(present, side.inline(variable)));
  }

  private static CandidateJoin on(List<Term> conjuncts, Candidates left, Candidates right) {
    Map<Variable, Term> values = left.with(right.values()).values();
    Candidates first = left;
    Candidates second = right;
    List<Equality> keys = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      if (Equality.between(conjunct, left.variables(), right.variables()).orElse(null)
              instanceof Equality key
          && first.keyedBy(List.of(key.left())).orElse(null) instanceof Candidates.Keyed own
          && second.keyedBy(List.of(key.right())).orElse(null) instanceof Candidates.Keyed other) {
        keys.add(new Equality(own.of(key.left()), other.of(key.right()), key.nullsEqual()));
        first = own.rows();
        second = other.rows();
      } else {
        others.add(Terms.substitute(conjunct, values));
      }
    }
    return new CandidateJoin(first, second, keys, others);
  }

  private boolean isWorthTrying(Estimator estimator) {
    return Demand.isWorthSorting(pairCount(estimator), rowCount(estimator));
  }

  /**
   * Whether the join could hash answers, which trials compare pair by pair. A row that only looks
   * for its own answer in a list does not count, since it stays one candidate.
   */
  private boolean losesAKey(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream()
        .flatMap(each -> Equality.between(each, left.variables(), right.variables()).stream())
        .anyMatch(
            key ->
                right.keyedBy(List.of(key.right())).isEmpty()
                    || (join.kind().putsOutPairs() && left.keyedBy(List.of(key.left())).isEmpty()));
  }

  private boolean hasFewPairs(Estimator estimator) {
    return pairCount(estimator) <= Math.max(FEW_TRIALS, TRIALS_FOR_A_ROW * rowCount(estimator));
  }

  private double pairCount(Estimator estimator) {
    return estimator.of(join(JoinKind.INNER, right.rel(), Logic.TRUE)).rows();
  }

  private double rowCount(Estimator estimator) {
    return estimator.of(left.rel()).rows() + estimator.of(right.rel()).rows();
  }

  private Foresight foresight() {
    return new Foresight(left.unknowns());
  }

  private Term mayMatch() {
    return Logic.and(others.stream().map(foresight()::mayPass).toList());
  }

  private Term onKeysAnd(Term more) {
    return Logic.and(
        Stream.concat(keys.stream().map(key -> Logic.isTrue(key.toTerm())), Stream.of(more))
            .toList());
  }

  private Rel join(JoinKind kind, Rel other, Term more) {
    return new Rel.Join(kind, left.rel(), other, onKeysAnd(more));
  }

  private Term matches() {
    return right.testing(others).test();
  }

  private Candidates pairs() {
    return left.over(join(JoinKind.INNER, right.rel(), mayMatch()))
        .with(right.values())
        .testing(List.of(matches()));
  }

  /** The left rows, and whether each has a match. */
  private record Searched(Candidates rows, Term found) {
    Candidates where(UnaryOperator<Term> kept) {
      return rows.where(kept.apply(found));
    }
  }

  /** The left rows with the number of their partners, and those partners. */
  private record Listed(Rel rows, Variable size, Partners partners) {}

  /** Takes the right side, which it reads twice. */
  private Listed list(Candidates partners) {
    List<Assignment> groups = keys.stream().map(key -> Assignment.of("key", key.right())).toList();
    Rel.AggregateValue count = Partners.count("partners", Logic.TRUE);
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel counts = Rels.copy(new Rel.Aggregate(partners.rel(), groups, List.of(count)), renamed);
    List<Term> same =
        Streams.zip(
                keys.stream(),
                groups.stream(),
                (key, group) ->
                    new Equality(
                            key.left(),
                            Terms.substitute(group.variable(), renamed),
                            key.nullsEqual())
                        .toTerm())
            .toList();
    return new Listed(
        new Rel.Join(JoinKind.LEFT, left.rel(), counts, Logic.and(same)),
        requireNonNull(renamed.get(count.variable())),
        Partners.ordered(partners, keys, List.of(), List.of(matches())));
  }

  private Searched search() {
    Candidates partners = right.rereadable();
    Term test = matches();
    if (right.areCertain()
        && others.stream()
            .allMatch(other -> left.unknowns().isPlain(other) && Terms.cannotFail(other))) {
      return anyPartner(left.rel(), partners, mayMatch());
    }
    Listed listed = list(partners);
    Lookup search =
        others.isEmpty()
            ? listed.partners.sharedSearch(listed.size, Partners.ONE, test)
            : listed.partners.first(listed.size, Partners.ONE, test, List.of());
    Term found = Partners.anyOf(search.passes());
    Searched sure = anyPartner(listed.rows, partners, foresight().mustPass(test));
    Searched possible =
        mayMatch().equals(Logic.TRUE)
            ? new Searched(sure.rows, Logic.not(Logic.isNull(listed.size)))
            : anyPartner(sure.rows.rel(), partners, mayMatch());
    return new Searched(
        possible.rows, Logic.or(List.of(sure.found, Logic.and(List.of(possible.found, found)))));
  }

  /** Whether each row has a partner for which a plain condition is true. */
  private Searched anyPartner(Rel rows, Candidates partners, Term condition) {
    if (condition.equals(Logic.FALSE)) {
      return new Searched(left.over(rows), condition);
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(partners.rel(), renamed);
    Variable found = new Variable("found", SqlType.BOOLEAN);
    return new Searched(
        left.over(
            new Rel.Join(
                JoinKind.MARK, rows, copy, Terms.substitute(onKeysAnd(condition), renamed), found)),
        Logic.isTrue(found));
  }

  /** The mark is true if a partner matches, and else NULL if the condition is NULL for one. */
  private static Optional<Candidates> marked(
      Rel.Join join, Candidates left, Candidates other, Estimator estimator) {
    Candidates right = other.rereadable();
    Variable mark = requireNonNull(join.mark());
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    List<Term> twoValued = conjuncts.stream().filter(Logic::isTwoValued).toList();
    List<Term> threeValued = conjuncts.stream().filter(each -> !Logic.isTwoValued(each)).toList();
    Searched match = on(conjuncts, left, right).search();
    if (threeValued.isEmpty()) {
      return Optional.of(match.rows.with(Map.of(mark, match.found)));
    }
    Searched doubt;
    if (Equality.between(Logic.and(threeValued), left.variables(), right.variables()).orElse(null)
        instanceof Equality member) {
      Searched nulls =
          on(twoValued, match.rows, right.where(Logic.isNull(right.inline(member.right()))))
              .search();
      Searched any = on(twoValued, nulls.rows, right).search();
      Term ownNull = Logic.and(List.of(Logic.isNull(left.inline(member.left())), any.found));
      doubt = new Searched(any.rows, Logic.or(List.of(nulls.found, ownNull)));
    } else {
      Term notFalse = Logic.not(Logic.isTrue(Logic.not(Logic.and(threeValued))));
      CandidateJoin loose =
          on(Stream.concat(twoValued.stream(), Stream.of(notFalse)).toList(), match.rows, right);
      if (!loose.isWorthTrying(estimator)) {
        return Optional.empty();
      }
      doubt = loose.search();
    }
    Term otherwise = Logic.when(Logic.not(doubt.found), Logic.FALSE);
    return Optional.of(doubt.rows.with(Map.of(mark, Logic.or(List.of(match.found, otherwise)))));
  }

  /** A left join in which no row has two candidates, so that it keeps each left row once. */
  private Candidates withOnlyCandidate(Set<Variable> columns) {
    Assignment present = Assignment.of("present", Logic.TRUE);
    Term matched =
        left.unknowns()
            .name("matched", Logic.and(List.of(Logic.isTrue(present.variable()), matches())));
    return left.over(
            join(JoinKind.LEFT, new Rel.Compute(right.rel(), List.of(present)), mayMatch()))
        .with(valuesWhere(matched, right, columns));
  }

  /** A scalar subquery, which fails if two of a row's candidates match. */
  private Candidates withOnlyMatch(Set<Variable> columns) {
    Listed listed = list(right.rereadable());
    Lookup search = listed.partners.first(listed.size, Terms.bigint(2), matches(), List.of());
    Term tooMany =
        Terms.failure(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression",
            SqlType.BOOLEAN);
    Term matched =
        Logic.choose(
            Logic.compare(search.passes(), ">", Partners.ONE),
            tooMany,
            Partners.anyOf(search.passes()));
    return left.over(listed.rows)
        .with(
            Maps.toMap(
                columns,
                column ->
                    Logic.when(
                        matched, listed.partners.valueAt(search.last(), right.inline(column)))));
  }

  /** Lists the pairs, and once more each row that may have to be padded with NULLs. */
  private Candidates outer(boolean full) {
    var sides = new CandidateJoin(left.rereadable(), right.rereadable(), keys, others);
    List<Rel> branches = new ArrayList<>(List.of(sides.pairs().rel()));
    Searched lefts = sides.search();
    branches.add(lefts.where(Logic::not).rel());
    Term rightIsMatched = Logic.FALSE;
    if (full) {
      List<Equality> turned =
          keys.stream()
              .map(key -> new Equality(key.right(), key.left(), key.nullsEqual()))
              .toList();
      Searched rights = new CandidateJoin(sides.right, sides.left, turned, others).search();
      branches.add(rights.where(Logic::not).rel());
      rightIsMatched = rights.found;
    }
    Branches all = Branches.of(branches);
    Term hasLeft = full ? Logic.not(all.isFrom(2)) : Logic.TRUE;
    Term hasRight = Logic.not(all.isFrom(1));
    return Candidates.of(left.unknowns(), all.rel())
        .with(full ? valuesWhere(hasLeft, left, left.values().keySet()) : left.values())
        .with(valuesWhere(hasRight, right, right.values().keySet()))
        .testing(
            List.of(
                Logic.or(List.of(Logic.not(hasLeft), left.test())),
                all.ifFrom(0, matches()),
                all.ifFrom(1, Logic.not(lefts.found)),
                full
                    ? all.ifFrom(2, Logic.and(List.of(right.test(), Logic.not(rightIsMatched))))
                    : Logic.TRUE));
  }
}
