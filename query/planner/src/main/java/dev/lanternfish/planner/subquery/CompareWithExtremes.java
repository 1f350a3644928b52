package dev.lanternfish.planner.subquery;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.ModelPredicates;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  /**
   * The right side's operand of an inequality, and which of its extremes passes if any value does.
   */
  private record Compared(Term value, List<String> extremes) {}

  private enum Wanted {
    SAME_ROWS,
    /** A partner whose value fails then counts as a match. */
    AT_LEAST_THOSE
  }

  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Join join
                    && !join.kind().putsOutPairs()
                    && !Terms.hasCalls(join.condition())
                    && !Terms.isAnchored(join.condition())
                ? requireNonNullElse(reduce(join, Wanted.SAME_ROWS), node)
                : node);
  }

  /** Null if no extreme can stand in for the partners, and the join itself if none needs to. */
  private @Nullable Rel reduce(Rel.Join join, Wanted wanted) {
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
    Compared compared = others.size() == 1 ? compared(others.getFirst(), false, right) : null;
    Estimate partners = estimator.of(join.right());
    double partnersOfRow =
        partners.rows()
            / Math.max(1, partners.distinct(List.copyOf(Terms.definitions(keys).values())));
    if (compared == null || conjuncts.stream().anyMatch(conjunct -> Terms.uses(conjunct, right))) {
      return null;
    }
    boolean mayFail = !Terms.cannotFail(compared.value());
    boolean searches =
        Rels.hasCalls(join.right())
            && (join.kind() != JoinKind.MARK || Logic.isTwoValued(join.condition()));
    // A search computes the value only for rows that the join would have compared.
    if (partnersOfRow <= FEW_PARTNERS || (mayFail && !searches && wanted == Wanted.SAME_ROWS)) {
      return join;
    }
    // Listing the pairs asks about the fewest rows, so that is done while it is quick.
    if (Rels.hasCalls(join)
        && estimator.of(join.left()).rows() * partnersOfRow <= Estimator.FEW_PAIRS) {
      return join;
    }
    Term value = mayFail && !searches ? Terms.orNull(compared.value()) : compared.value();
    Rel rows = join.right();
    List<String> functions = List.of("min", "max");
    List<Term> matches = new ArrayList<>();
    if (searches) {
      // The search for a lone extreme stops at the first row that passes.
      functions = compared.extremes();
      rows = rowsWithPartners(join);
      if (rows == null || (functions.size() > 1 && !Sharing.canCopy(rows))) {
        return join;
      }
    } else {
      keys.add(Assignment.of("unknown", Logic.isNull(value)));
      if (mayFail) {
        keys.add(
            Assignment.of("fails", Logic.isNull(Terms.orNull(Logic.isNull(compared.value())))));
        matches.add(keys.getLast().variable());
      }
    }
    List<Rel.AggregateValue> extremes =
        functions.stream()
            .limit(searches ? 1 : 2)
            .map(function -> extreme(function, value))
            .toList();
    extremes.forEach(
        extreme -> matches.add(replace(others.getFirst(), compared.value(), extreme.variable())));
    conjuncts.add(Logic.or(matches));
    Rel found = new Rel.Aggregate(rows, keys, extremes);
    if (extremes.size() < functions.size()) {
      Rel other = new Rel.Aggregate(rows, keys, List.of(extreme(functions.getLast(), value)));
      found =
          new Rel.SetOperation(
              Rel.SetKind.UNION_ALL, List.of(copy(found), copy(other)), Rels.defined(found));
    }
    if (keys.isEmpty() && !Terms.cannotFail(conjuncts.getLast())) {
      // Nothing is compared with an empty list.
      found = new Rel.Filter(found, Logic.not(Logic.isNull(extremes.getFirst().variable())));
    }
    return Rels.rejoin(join, join.left(), found, conjuncts);
  }

  private static Rel.AggregateValue extreme(String function, Term value) {
    return new Rel.AggregateValue(
        new Variable(function, value.type()), function, List.of(value), false, null, List.of());
  }

  private static Query copy(Rel groups) {
    Rel copy = Rels.copy(groups, new HashMap<>());
    return new Query(copy, List.copyOf(Rels.defined(copy)));
  }

  /**
   * The right rows that some left row can use, or null if a second run cannot tell without a call
   * or without trying every pair.
   */
  private @Nullable Rel rowsWithPartners(Rel.Join join) {
    Rel left =
        PruneUnused.apply(ModelPredicates.leftOut(join.left()), Terms.variables(join.condition()));
    if (Rels.hasCalls(left) || !Sharing.canCopy(left)) {
      return null;
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(left, renamed);
    return reduce(
        new Rel.Join(
            JoinKind.SEMI, join.right(), copy, Terms.substitute(join.condition(), renamed)),
        Wanted.AT_LEAST_THOSE);
  }

  /** Null unless the test is an inequality between the two sides. */
  private static @Nullable Compared compared(Term test, boolean negated, Set<Variable> right) {
    if (Logic.is(test, Expr.Form.NOT)) {
      return compared(Logic.not(test), !negated, right);
    }
    if (!negated && !Logic.withoutIsTrue(test).equals(test)) {
      return compared(Logic.withoutIsTrue(test), false, right);
    }
    if (!(test instanceof Term.Call call)
        || !Equality.COMPARISONS.contains(call.function())
        || call.function().equals(negated ? "<>" : "=")) {
      return null;
    }
    List<Term> operands =
        call.arguments().stream().filter(operand -> Terms.uses(operand, right)).toList();
    Term value = operands.getFirst();
    boolean valueIsLess =
        call.function().startsWith("<") == value.equals(call.arguments().getFirst());
    List<String> extremes =
        Set.of("=", "<>").contains(call.function())
            ? List.of("min", "max")
            : List.of(valueIsLess != negated ? "min" : "max");
    return operands.size() == 1
            && right.containsAll(Terms.variables(value))
            && WITH_EXTREMES.contains(value.type().kind())
        ? new Compared(value, extremes)
        : null;
  }

  private static Term replace(Term term, Term part, Variable with) {
    return term.equals(part) ? with : term.mapArguments(argument -> replace(argument, part, with));
  }
}
