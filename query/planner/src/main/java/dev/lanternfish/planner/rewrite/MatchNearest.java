package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a join of vectors without keys that only the nearest pairs are wanted, and computes each
 * side's vectors once. What picks those pairs stays above, so the result is exact.
 *
 * <pre>
 * Filter n &lt;= 3                                 Filter n &lt;= 3
 *   Window n by a.id order a.v &lt;=&gt; b.v            Window n by a.id order a.v &lt;=&gt; b.v
 *     Join a, b                                     Join a, b on among_best(a.v &lt;=&gt; b.v, 3 for each a)
 * </pre>
 *
 * A top-k of all pairs, a min or max for each row, and a bound on the measure are treated alike.
 */
public final class MatchNearest {
  private static final long MOST_KEPT = 1000;

  record Bound(Term.Call call, boolean largest, double value) {
    static Optional<Bound> of(Term condition) {
      if (!(condition instanceof Term.Call(String operator, List<Term> operands, _))
          || !operator.matches("[<>]=?")) {
        return Optional.empty();
      }
      boolean flipped = Measure.number(operands.getFirst()) != null;
      Double limit = Measure.number(flipped ? operands.getFirst() : operands.getLast());
      return limit == null || !Double.isFinite(limit)
          ? Optional.empty()
          : Measure.of(flipped ? operands.getLast() : operands.getFirst())
              .map(
                  measure ->
                      new Bound(
                          measure.call(),
                          (operator.startsWith(">") != flipped) == (measure.sign() > 0),
                          (limit - measure.offset()) * measure.sign()));
    }
  }

  /** Rows as values that are computed over a join. */
  private record Pairs(Rel.Join join, Map<Variable, Term> values, UnaryOperator<Rel> above) {
    Term inline(Term term) {
      return Terms.substitute(term, values);
    }

    /** Empty if one of the values cannot be written out over the join. */
    Optional<Pairs> under(Rel.Compute compute) {
      Map<Variable, Term> all = new HashMap<>(values);
      for (Assignment each : compute.assignments()) {
        Optional<Term> value = Terms.inline(each.value(), values);
        if (value.isEmpty()) {
          return Optional.empty();
        }
        all.put(each.variable(), value.get());
      }
      return Optional.of(
          new Pairs(join, all, other -> Rels.withInput(compute, above.apply(other))));
    }

    Pairs on(Rel.Join other) {
      return new Pairs(other, values, above);
    }
  }

  /**
   * Whether every pair will be looked at, so that embedding all rows beforehand costs nothing more.
   */
  private final boolean readsAll;

  private MatchNearest(boolean readsAll) {
    this.readsAll = readsAll;
  }

  public static Rel apply(Rel rel, boolean readInPart) {
    boolean limited =
        readInPart
            || Rels.nodes(rel).stream()
                .anyMatch(
                    node ->
                        node instanceof Rel.Limit limit
                            && !(limit.input() instanceof Rel.Sort sort
                                && Measure.of(sort.orderBy().getFirst().value()).isPresent()));
    MatchNearest rule = new MatchNearest(!limited);
    return Rels.rewrite(rel, node -> rule.rewrite(node).orElse(node));
  }

  private Optional<Rel> rewrite(Rel node) {
    return switch (node) {
      case Rel.Filter(Rel.Window window, Term condition) when !window.orderBy().isEmpty() ->
          best(
                  window,
                  window.partitionBy(),
                  window.orderBy().getFirst(),
                  RowNumbers.highestKept(window, condition))
              .map(rows -> Rels.withInput(node, rows));
      case Rel.Limit limit when limit.input() instanceof Rel.Sort sort ->
          best(sort, List.of(), sort.orderBy().getFirst(), limit.rowsRead())
              .map(rows -> Rels.withInput(node, rows));
      case Rel.Aggregate aggregate when aggregate.calls().size() == 1 ->
          extreme(aggregate, aggregate.calls().getFirst());
      case Rel.Filter _, Rel.Join _ ->
          pairs(node)
              .flatMap(
                  pairs ->
                      bounds(pairs.join)
                          .findFirst()
                          .flatMap(
                              bound -> mark(pairs, null, bound.call, bound.largest, 0, List.of())));
      default -> Optional.empty();
    };
  }

  private Optional<Rel> extreme(Rel.Aggregate aggregate, Rel.AggregateValue call) {
    return call.function().matches("min|max") && call.filter() == null
        ? best(
            aggregate,
            aggregate.keyValues(),
            new Ordering(call.arguments().getFirst(), call.function().equals("max"), false),
            1)
        : Optional.empty();
  }

  private Optional<Rel> best(Rel.Unary picker, List<Term> groups, Ordering order, long count) {
    return pairs(picker.input())
        .filter(
            pairs ->
                count > 0
                    && count <= MOST_KEPT
                    && (pairs.join.kind() == JoinKind.INNER || pairs.join.kind() == JoinKind.LEFT))
        .flatMap(
            pairs ->
                Measure.of(pairs.inline(order.value()))
                    .flatMap(
                        measure ->
                            mark(
                                pairs,
                                picker,
                                measure.call(),
                                order.descending() == (measure.sign() > 0),
                                count,
                                groups)));
  }

  private static Optional<Pairs> pairs(Rel rel) {
    return switch (rel) {
      case Rel.Compute compute -> pairs(compute.input()).flatMap(pairs -> pairs.under(compute));
      case Rel.Filter filter ->
          pairs(filter.input())
              .filter(pairs -> pairs.join.kind() == JoinKind.INNER)
              .map(
                  pairs ->
                      pairs.on(
                          Rels.rejoin(
                              pairs.join,
                              pairs.join.left(),
                              pairs.join.right(),
                              List.of(pairs.join.condition(), pairs.inline(filter.condition())))));
      case Rel.Join semi when semi.kind() == JoinKind.SEMI && hasKeys(semi) ->
          pairs(semi.left())
              .filter(pairs -> pairs.join.kind() == JoinKind.INNER && pairs.values.isEmpty())
              .flatMap(pairs -> below(semi, pairs.join).map(pairs::on));
      case Rel.Join join
          when !hasKeys(join)
              && EnumSet.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI)
                  .contains(join.kind()) ->
          Optional.of(new Pairs(join, Map.of(), UnaryOperator.identity()));
      default -> Optional.empty();
    };
  }

  /** The join, with the semi join on the one side that it tests. */
  private static Optional<Rel.Join> below(Rel.Join semi, Rel.Join join) {
    if (!Terms.uses(semi.condition(), Rels.variables(join.right()))) {
      return Optional.of(
          Rels.rejoin(join, Rels.rejoin(semi, join.left(), semi.right()), join.right()));
    }
    return Terms.uses(semi.condition(), Rels.variables(join.left()))
        ? Optional.empty()
        : Optional.of(
            Rels.rejoin(join, join.left(), Rels.rejoin(semi, join.right(), semi.right())));
  }

  private static boolean hasKeys(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream()
        .anyMatch(
            each ->
                Equality.between(each, Rels.variables(join.left()), Rels.variables(join.right()))
                    .isPresent());
  }

  private static Stream<Bound> bounds(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream().map(Bound::of).flatMap(Optional::stream);
  }

  private Optional<Rel> mark(
      Pairs pairs,
      Rel.@Nullable Unary picker,
      Term.Call measure,
      boolean largest,
      long count,
      List<Term> groups) {
    Rel.Join join = pairs.join;
    Set<Variable> left = Rels.variables(join.left());
    Set<Variable> right = Rels.variables(join.right());
    List<Term> vectors = vectors(measure);
    boolean leftFirst = isOver(vectors.getFirst(), left);
    Set<Variable> grouped = Terms.variables(groups.stream().map(pairs::inline).toList());
    boolean leftOwns = left.containsAll(grouped);
    if (!isOver(vectors.getFirst(), leftFirst ? left : right)
        || !isOver(vectors.getLast(), leftFirst ? right : left)
        || !(leftOwns || (right.containsAll(grouped) && join.kind() == JoinKind.INNER))
        || groups.stream().anyMatch(Terms::isVolatile)) {
      return Optional.empty();
    }

    List<List<Assignment>> computed = new ArrayList<>();
    List<Term> columns = new ArrayList<>();
    for (Term vector : vectors) {
      computed.add(
          vector instanceof Variable ? List.of() : List.of(Assignment.of("vector", vector)));
      columns.add(vector instanceof Variable ? vector : computed.getLast().getFirst().variable());
    }
    Term plain = new Term.Call(measure.function(), columns, measure.type());
    UnaryOperator<Term> replace =
        term -> Terms.rewrite(term, part -> part.equals(measure) ? plain : part);
    List<Term> conjuncts =
        new ArrayList<>(
            Logic.conjuncts(join.condition()).stream()
                .filter(
                    each ->
                        !(each instanceof Term.Call call
                            && call.function().equals(Distance.AMONG_BEST)))
                .map(replace)
                .toList());
    if (conjuncts.stream().anyMatch(each -> Terms.hasCalls(each) || Terms.isAnchored(each))
        || (vectors.stream().anyMatch(Terms::needsItsGuard)
            && !conjuncts.stream().allMatch(MatchNearest::leavesEveryRowAPartner))
        || (Terms.hasCalls(measure)
            && !(readsAll && conjuncts.stream().allMatch(MatchNearest::leavesEveryRowAPartner)))) {
      return Optional.empty();
    }

    double bound =
        bounds(join)
            .filter(each -> each.call.equals(measure) && each.largest == largest)
            .map(Bound::value)
            .findFirst()
            .orElse(largest ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
    conjuncts.add(
        new Term.Call(
            Distance.AMONG_BEST,
            List.of(
                plain,
                largest ? Logic.TRUE : Logic.FALSE,
                new Term.Literal(SqlType.DOUBLE, bound),
                Terms.bigint(count),
                leftOwns == leftFirst ? Logic.TRUE : Logic.FALSE),
            SqlType.BOOLEAN));
    Rel marked =
        pairs.above.apply(
            Rels.rejoin(
                join,
                Rels.compute(join.left(), computed.get(leftFirst ? 0 : 1)),
                Rels.compute(join.right(), computed.get(leftFirst ? 1 : 0)),
                conjuncts));
    if (picker == null) {
      return Optional.of(marked);
    }
    // A row without a partner gets NULL for the computed vector, and coalesce(v, ...) is not NULL.
    boolean padsAlike =
        join.kind() == JoinKind.INNER || isNullWith(vectors.get(leftFirst ? 1 : 0), right);
    Rel picked = Rels.withInput(picker, marked);
    return Optional.of(padsAlike ? Rels.mapTerms(picked, replace) : picked);
  }

  private static boolean isNullWith(Term vector, Set<Variable> side) {
    return Implications.rejectNulls(
        List.of(vector instanceof Term.ModelAnswer ? vector.arguments().getFirst() : vector), side);
  }

  /** As {@code a.id <> b.id} does. Any other condition may spare some rows their calls. */
  private static boolean leavesEveryRowAPartner(Term condition) {
    return Bound.of(condition).isPresent()
        || (condition instanceof Term.Call(String operator, List<Term> operands, _)
            && operands.getFirst() instanceof Variable first
            && operands.getLast() instanceof Variable second
            && (operator.equals("<>")
                || (operator.matches("[<>]=?") && first.name().equals(second.name()))));
  }

  /**
   * {@code ai_similarity} embeds each text only where the other is not NULL, when it is NULL
   * anyway.
   */
  private static List<Term> vectors(Term.Call measure) {
    List<Term> vectors = measure.arguments();
    List<Term> texts =
        vectors.stream()
            .filter(Term.ModelAnswer.class::isInstance)
            .map(call -> call.arguments().getFirst())
            .filter(text -> Logic.is(text, Form.CASE))
            .map(text -> text.arguments().get(1))
            .toList();
    return texts.size() < 2
        ? vectors
        : List.of(
            unguarded(vectors.getFirst(), texts.getFirst(), texts.getLast()),
            unguarded(vectors.getLast(), texts.getLast(), texts.getFirst()));
  }

  private static Term unguarded(Term call, Term text, Term other) {
    return call.mapArguments(
        argument ->
            argument.equals(Logic.when(Logic.not(Logic.isNull(other)), text)) ? text : argument);
  }

  private static boolean isOver(Term term, Set<Variable> side) {
    return !Terms.variables(term).isEmpty() && side.containsAll(Terms.variables(term));
  }
}
