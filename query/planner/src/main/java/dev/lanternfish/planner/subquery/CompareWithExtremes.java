package dev.lanternfish.planner.subquery;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a row needs only some partner that is greater, less or different, the least and the
 * greatest partner settle it. That makes {@code > ALL} and "no later row of the same customer"
 * linear. The NULLs are a group of their own, so an unknown result stays unknown.
 *
 * <pre>
 * Join anti on key = k AND x &lt; y     Join anti on key = k AND (x &lt; least OR x &lt; greatest)
 *   left                                left
 *   right                               Aggregate least, greatest of y by k, y IS NULL
 *                                         right
 * </pre>
 */
public record CompareWithExtremes(Estimator estimator) {
  /** So many partners are compared sooner than they are grouped. */
  private static final double FEW_PARTNERS = 16;

  private static final Set<Kind> WITH_EXTREMES =
      Set.of(
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.NUMERIC,
          Kind.REAL,
          Kind.DOUBLE,
          Kind.TEXT,
          Kind.DATE,
          Kind.TIMESTAMP,
          Kind.TIMESTAMPTZ);

  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Join join
                    && !join.kind().putsOutPairs()
                    && !Rels.hasCalls(join)
                    && !Terms.isAnchored(join.condition())
                ? reduce(join)
                : node);
  }

  private Rel reduce(Rel.Join join) {
    Set<Variable> left = Rels.variables(join.left());
    Set<Variable> right = Rels.variables(join.right());
    List<Assignment> keys = new ArrayList<>();
    List<Term> conjuncts = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(join.condition())) {
      Optional<Equality> key =
          Equality.between(conjunct, left, right).filter(found -> Terms.cannotFail(found.right()));
      key.ifPresent(found -> keys.add(Assignment.of("key", found.right())));
      if (key.isPresent()) {
        conjuncts.add(replace(conjunct, key.get().right(), keys.getLast().variable()));
      } else {
        (Terms.uses(conjunct, right) ? others : conjuncts).add(conjunct);
      }
    }
    Term value = others.size() == 1 ? comparedValue(others.getFirst(), false, right) : null;
    Estimate partners = estimator.of(join.right());
    if (value == null
        || conjuncts.stream().anyMatch(conjunct -> Terms.uses(conjunct, right))
        || partners.rows()
            <= FEW_PARTNERS * partners.distinct(List.copyOf(Terms.definitions(keys).values()))) {
      return join;
    }
    keys.add(Assignment.of("unknown", Logic.isNull(value)));
    List<Rel.AggregateValue> extremes =
        Stream.of("min", "max")
            .map(
                function ->
                    new Rel.AggregateValue(
                        new Variable(function, value.type()),
                        function,
                        List.of(value),
                        false,
                        null,
                        List.of()))
            .toList();
    conjuncts.add(
        Logic.or(
            extremes.stream()
                .map(extreme -> replace(others.getFirst(), value, extreme.variable()))
                .toList()));
    return Rels.rejoin(
        join, join.left(), new Rel.Aggregate(join.right(), keys, extremes), conjuncts);
  }

  /** The right side's operand, if the test is an inequality between the two sides. */
  private static @Nullable Term comparedValue(Term test, boolean negated, Set<Variable> right) {
    if (Logic.is(test, Expr.Form.NOT)) {
      return comparedValue(Logic.not(test), !negated, right);
    }
    if (!negated && !Logic.withoutIsTrue(test).equals(test)) {
      return comparedValue(Logic.withoutIsTrue(test), false, right);
    }
    if (!(test instanceof Term.Call call)
        || !Equality.COMPARISONS.contains(call.function())
        || call.function().equals(negated ? "<>" : "=")) {
      return null;
    }
    List<Term> operands =
        call.arguments().stream().filter(operand -> Terms.uses(operand, right)).toList();
    Term value = operands.getFirst();
    return operands.size() == 1
            && right.containsAll(Terms.variables(value))
            && WITH_EXTREMES.contains(value.type().kind())
            && Terms.cannotFail(value)
        ? value
        : null;
  }

  private static Term replace(Term term, Term part, Variable with) {
    return term.equals(part) ? with : term.mapArguments(argument -> replace(argument, part, with));
  }
}
