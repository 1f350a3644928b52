package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.EmptyGroups;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Removes lateral joins, innermost first. Most become plain joins when their correlated conditions
 * are pulled up. The rest run once for all the distinct outer values, by {@link DomainJoin}.
 */
public record Decorrelate(Estimator estimator) {
  /**
   * Grouping only the wanted keys pays when the table has this many times more rows than there are
   * keys.
   */
  private static final double WORTHWHILE_REDUCTION = 100;

  /** How a lateral join is removed, which decides how often its right side runs. */
  public sealed interface Form {
    /** All of it runs on each left row. */
    record OnLeftRows() implements Form {}

    /** It runs once, and the conditions that use the left side become those of a plain join. */
    record Joined(List<Term> conditions) implements Form {}

    /** The nodes that depend on the left side run for each of its values. */
    record ForEachValue() implements Form {}
  }

  /** For a join whose right side calls a model. Statistics have no say in that. */
  public static Form formOf(Rel.Join lateral) {
    if (graft(lateral).isPresent()) {
      return new Form.OnLeftRows();
    }
    return new PullUpConditions(Rels.variables(lateral.left()))
        .from(lateral.right())
        .filter(_ -> !drawsForEachOuterRow(lateral.right()))
        .<Form>map(
            pulled ->
                new Form.Joined(
                    Stream.concat(
                            pulled.conditions().stream(),
                            Logic.conjuncts(lateral.condition()).stream())
                        .toList()))
        .orElse(new Form.ForEachValue());
  }

  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Join join ? decorrelate(join, DomainJoin::apply) : node);
  }

  /**
   * The same for a relation whose rows are all wanted. Down to the first node that drops rows,
   * every row meets its model predicates anyway, so it costs no call to test them once, beforehand.
   */
  public Rel applyToWhole(Rel rel) {
    return switch (rel) {
      case Rel.Compute _, Rel.Sort _ -> Rels.mapInputs(rel, this::applyToWhole);
      case Rel.Join join when join.kind() != JoinKind.FULL && join.kind().keepsEveryLeftRow() ->
          decorrelate(
              Rels.rejoin(join, applyToWhole(join.left()), apply(join.right())),
              lateral -> DomainJoin.apply(Domain.withPredicatesSettled(lateral)));
      default -> apply(rel);
    };
  }

  private Rel decorrelate(Rel.Join join, Function<Rel.Join, Rel> byDomain) {
    return !Rels.isLateral(join)
        ? join
        : upToFirstMatch(join)
            .map(byDomain)
            .or(() -> graft(join))
            .or(() -> pullUp(join))
            .orElseGet(() -> byDomain.apply(join));
  }

  /** A search in an endless list gets the LIMIT that ends it. */
  private static Optional<Rel.Join> upToFirstMatch(Rel.Join join) {
    if (join.kind().putsOutPairs()
        || (join.kind() == JoinKind.MARK && !Logic.isTwoValued(join.condition()))
        || !DomainJoin.canRunForEachValue(new Rel.Filter(join.right(), join.condition()))) {
      return Optional.empty();
    }
    Set<Variable> right = Rels.variables(join.right());
    List<Term> tests = Logic.conjuncts(join.condition());
    Rel matches =
        Rels.filter(join.right(), tests.stream().filter(test -> Terms.uses(test, right)).toList());
    return Optional.of(
        Rels.rejoin(
            join,
            join.left(),
            new Rel.Limit(matches, 0, 1),
            tests.stream().filter(test -> !Terms.uses(test, right)).toList()));
  }

  /** A set-returning function in FROM needs no join: it runs on the rows to its left. */
  private static Optional<Rel> graft(Rel.Join join) {
    boolean alwaysMatches =
        join.kind() == JoinKind.LEFT
            && join.condition().equals(Logic.TRUE)
            && Rels.hasExactlyOneRow(join.right());
    if ((join.kind() == JoinKind.INNER || alwaysMatches) && growsFromOneRow(join.right())) {
      return Optional.of(Rels.filter(onto(join.right(), join.left()), List.of(join.condition())));
    }
    if (join.kind() == JoinKind.LEFT
        && join.condition().equals(Logic.TRUE)
        && join.right() instanceof Rel.Generate generate
        && generate.input().equals(Rel.ONE_ROW)) {
      return Optional.of(
          new Rel.Generate(join.left(), generate.functions(), generate.ordinal(), true));
    }
    return Optional.empty();
  }

  private static boolean growsFromOneRow(Rel rel) {
    return switch (rel) {
      case Rel.Generate _, Rel.Compute _, Rel.Filter _ ->
          growsFromOneRow(((Rel.Unary) rel).input());
      default -> rel.equals(Rel.ONE_ROW);
    };
  }

  private static Rel onto(Rel chain, Rel base) {
    return chain instanceof Rel.Unary unary
        ? Rels.withInput(unary, onto(unary.input(), base))
        : base;
  }

  private Optional<Rel> pullUp(Rel.Join join) {
    if (drawsForEachOuterRow(join.right())) {
      // All outer rows would share one draw.
      return Optional.empty();
    }
    PullUpConditions pull = new PullUpConditions(Rels.variables(join.left()));
    if (join.right() instanceof Rel.Aggregate aggregate && aggregate.keys().isEmpty()) {
      if (join.kind() != JoinKind.LEFT
          || !join.condition().equals(Logic.TRUE)
          || wantsFewGroups(join)) {
        return Optional.empty();
      }
      EmptyGroups groups = EmptyGroups.of(aggregate);
      return pull.throughAggregate(groups.aggregate())
          .map(
              pulled ->
                  Rels.compute(
                      Rels.rejoin(join, join.left(), pulled.rel(), pulled.conditions()),
                      groups.counts()));
    }
    return pull.from(join.right())
        .map(
            pulled -> {
              Stream<Term> conditions =
                  pulled.conditions().stream()
                      .map(
                          condition ->
                              join.kind() == JoinKind.MARK ? Logic.isTrue(condition) : condition);
              return Rels.rejoin(
                  join,
                  join.left(),
                  pulled.rel(),
                  Stream.concat(conditions, Stream.of(join.condition())).toList());
            });
  }

  /**
   * A random answer in a condition belongs to the row or pair that it tests, wherever that is done.
   */
  private static boolean drawsForEachOuterRow(Rel subquery) {
    return Rels.anyTerm(subquery, Terms::callsVolatileFunction)
        || Rels.nodes(subquery).stream()
            .anyMatch(
                node ->
                    node instanceof Rel.Compute
                        && Rels.terms(node).stream().anyMatch(Terms::takesRandomAnswer)
                        && !Rels.free(node).isEmpty());
  }

  private boolean wantsFewGroups(Rel.Join join) {
    Rel keys = Domain.source(join, List.of());
    return Sharing.canCopy(keys)
        && keys instanceof Rel.Filter
        && Rels.free(keys).isEmpty()
        && estimator.of(keys).rows() * WORTHWHILE_REDUCTION < estimator.largestScan(join.right());
  }
}
