package dev.lanternfish.planner.subquery;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr.Form;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries an outer row with a negative count past the conditions and joins above its subquery, and
 * fails if none of them drops it. So it fails only for a row that any plan runs the subquery for.
 *
 * <pre>
 * Filter s.id &gt; 3               Filter CASE WHEN negative THEN checked(n) ...
 *   Join teams                    Filter negative OR s.id &gt; 3
 *     Join lateral                  Join teams
 *       customers                     Filter negative OR found
 *       s: ... LIMIT n                  Left join lateral
 *                                         Compute negative := n &lt; 0
 * </pre>
 */
final class CarryNegativeCounts {
  private static final Set<Form> LAZY = Set.of(Form.AND, Form.OR, Form.CASE, Form.COALESCE);

  /**
   * @param unknown the variables that depend on the subquery's rows
   */
  private record Carried(Variable negative, List<Term> tests, Set<Variable> unknown) {}

  private final List<Carried> carried = new ArrayList<>();
  private final Rel.@Nullable Join tested;
  private final @Nullable Term sortKey;

  /**
   * @param tested a join whose counts need no further test
   * @param sortKey if only the first rows by this key are wanted
   */
  CarryNegativeCounts(Rel.@Nullable Join tested, @Nullable Term sortKey) {
    this.tested = tested;
    this.sortKey = sortKey;
  }

  /**
   * @param above the nodes that read the rows, nearest first
   */
  Rel apply(Rel rel, List<Rel> above) {
    Rel rows = carry(rel, above);
    List<Term> tests =
        carried.stream()
            .map(one -> Logic.choose(one.negative, Logic.and(one.tests), Logic.TRUE))
            .toList();
    return tests.isEmpty() ? rel : Rels.filter(new Rel.Barrier(rows, false), tests);
  }

  static List<Rel> below(Rel node, List<Rel> above) {
    return ImmutableList.<Rel>builder().add(node).addAll(above).build();
  }

  private Rel carry(Rel rel, List<Rel> above) {
    List<Rel> path = below(rel, above);
    return switch (rel) {
      case Rel.Compute _, Rel.Sort _ -> Rels.mapInputs(rel, input -> carry(input, path));
      case Rel.Filter filter -> waived(carry(filter.input(), path), filter.condition());
      case Rel.Join join when join.kind() != JoinKind.FULL && join.kind() != JoinKind.RIGHT -> {
        Rel left = carry(join.left(), path);
        boolean both = join.kind() == JoinKind.INNER && !Rels.isLateral(join);
        Rel.Join joined = Rels.rejoin(join, left, both ? carry(join.right(), path) : join.right());
        yield join == tested
            ? joined
            : OuterCounts.of(join)
                .flatMap(counts -> keepingNegatives(joined, counts, above))
                .orElse(joined);
      }
      default -> rel;
    };
  }

  /** A row with a negative count passes the conditions on the rows that it lacks. */
  private Rel waived(Rel rows, Term condition) {
    List<Term> conjuncts = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(condition)) {
      Stream<Term> negative =
          carried.stream().filter(one -> Terms.uses(conjunct, one.unknown)).map(Carried::negative);
      conjuncts.add(Logic.or(Stream.concat(negative, Stream.of(conjunct)).toList()));
    }
    return Rels.filter(rows, conjuncts);
  }

  private Optional<Rel> keepingNegatives(Rel.Join join, OuterCounts counts, List<Rel> above) {
    boolean drops = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    Set<Variable> unknown = new HashSet<>(Rels.variables(join.right()));
    unknown.addAll(Rels.defined(join));
    // Another kind of join, or another form of a condition, could cost calls.
    if ((drops && Rels.hasCalls(join.right()))
        || counts.guards().stream().anyMatch(Terms::isVolatile)
        || !isSureToRun(join.condition(), counts, above, unknown)
        || (sortKey != null && !Terms.uses(sortKey, unknown))) {
      return Optional.empty();
    }
    Assignment negative = Assignment.of("negative", counts.isNegative());
    carried.add(new Carried(negative.variable(), counts.tests(), unknown));
    Rel left = new Rel.Compute(join.left(), List.of(negative));
    if (!drops) {
      return Optional.of(Rels.rejoin(join, left, join.right()));
    }
    Variable found = new Variable("found", SqlType.BOOLEAN);
    Rel padded =
        join.kind() == JoinKind.SEMI
            ? new Rel.Join(JoinKind.MARK, left, join.right(), isTrue(join.condition()), found)
            : new Rel.Join(
                JoinKind.LEFT,
                left,
                new Rel.Compute(join.right(), List.of(new Assignment(found, Logic.TRUE))),
                join.condition());
    return Optional.of(new Rel.Filter(padded, Logic.or(List.of(negative.variable(), found))));
  }

  private static Term isTrue(Term condition) {
    return Logic.and(Logic.conjuncts(condition).stream().map(Logic::isTrue).toList());
  }

  /**
   * Whether nothing that uses the subquery's rows can do without them: a join on them, a CASE or an
   * OR, or two equalities, which may imply a third about the outer row.
   *
   * @param unknown receives the variables above that depend on those rows
   */
  private static boolean isSureToRun(
      Term condition, OuterCounts counts, List<Rel> above, Set<Variable> unknown) {
    List<Term> uses = using(unknown, List.of(condition));
    for (Rel node : above) {
      List<Term> own = using(unknown, Rels.terms(node));
      if (!own.isEmpty() && (node instanceof Rel.Join || filtersItsInput(node))) {
        return false;
      }
      uses.addAll(own);
      if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> Terms.uses(one.value(), unknown))
            .forEach(one -> unknown.add(one.variable()));
      }
    }
    return uses.stream().filter(use -> Equality.of(use).isPresent()).count() < 2
        && uses.stream()
            .noneMatch(use -> Terms.anyPart(use, part -> maySkip(part, counts, unknown)));
  }

  private static List<Term> using(Set<Variable> variables, List<Term> terms) {
    List<Term> parts = new ArrayList<>();
    terms.forEach(term -> parts.addAll(Logic.conjuncts(term)));
    parts.removeIf(part -> !Terms.uses(part, variables));
    return parts;
  }

  private static boolean filtersItsInput(Rel node) {
    return switch (node) {
      case Rel.Aggregate all -> all.calls().stream().anyMatch(call -> call.filter() != null);
      case Rel.Window all -> all.calls().stream().anyMatch(call -> call.filter() != null);
      default -> false;
    };
  }

  private static boolean maySkip(Term term, OuterCounts counts, Set<Variable> unknown) {
    List<Term> parts = term.arguments();
    if (Logic.is(term, Form.CASE)
        && counts.runsOnlyIf(parts.getFirst())
        && parts.stream().skip(2).noneMatch(other -> Terms.uses(other, unknown))) {
      return false;
    }
    return term instanceof Term.Special special
        && LAZY.contains(special.form())
        && Terms.uses(term, unknown)
        && !Sets.difference(Terms.variables(term), unknown).isEmpty();
  }
}
