package dev.lanternfish.planner.decision;

import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Lazy.Wanted;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collects what a change is made from: the columns that the write reads of its own row, and the
 * columns, subqueries and comparisons of times that go into its values.
 */
final class Inputs {
  private final Candidates candidates;
  private final List<Variable> row;
  private final Set<Term> found = new LinkedHashSet<>();
  private final Set<Variable> followed = new HashSet<>();

  /** Puts a part back under the guards and values of the terms around it. */
  private UnaryOperator<Term> enclose = UnaryOperator.identity();

  private final Set<Variable> searched = new HashSet<>();

  /**
   * @param row the columns of the row that is changed
   */
  Inputs(Candidates candidates, List<Variable> row) {
    this.candidates = candidates;
    this.row = row;
    // A row's place changes whenever its file is written anew.
    for (Rel node : Rels.nodes(candidates.rel())) {
      if (node instanceof Rel.Scan scan) {
        IntStream.range(0, scan.positions().size())
            .filter(i -> scan.positions().get(i) < 0)
            .forEach(i -> followed.add(scan.variables().get(i)));
      }
    }
    candidates.conditions().forEach(this::addOwnColumns);
    candidates.leftOut().forEach(this::add);
  }

  Set<Term> all() {
    return found;
  }

  void add(Term term) {
    add(term, Wanted.VALUE);
  }

  private void add(Term term, Wanted wanted) {
    if (term instanceof Variable variable) {
      follow(variable);
    } else if (term instanceof Term.Subquery(var kind, Rel.Compute list, Variable column)
        && kind == Term.Subquery.Kind.SCALAR
        && Terms.definitions(list.assignments()).get(column) instanceof Term value
        && Terms.callsVolatileFunction(value)) {
      // A subquery that draws computes its own select list.
      add(new Term.Subquery(kind, list.input(), value), wanted);
    } else if (term instanceof Term.Subquery(var kind, Rel query, Term value)
        && kind == Term.Subquery.Kind.SCALAR
        && (Terms.hasCalls(value) || Terms.draws(value))
        && !Terms.hasSubquery(value)) {
      // What the value is made from will do, and needs no call or draw.
      add(new Term.Subquery(kind, query, Hashes.of(Terms.variables(value))));
    } else if (term instanceof Term.Subquery
        || ((Terms.hasSubquery(term) || comparesTimes(term)) && isPlain(term))) {
      // Whole, so that a CASE still guards its subqueries.
      found.add(enclose.apply(asFarAs(wanted, term)));
      addOwnColumns(term);
    } else if (term instanceof Term.Let let) {
      add(let.value());
      followed.add(let.variable());
      within(
          part ->
              Terms.uses(part, List.of(let.variable()))
                  ? new Term.Let(let.variable(), let.value(), part)
                  : part,
          () -> add(let.body()));
    } else if (Logic.is(term, Form.CASE) && Terms.hasSubquery(term)) {
      addBranches(term.arguments());
    } else if (Logic.is(term, Form.COALESCE) && Terms.hasSubquery(term)) {
      addUntilNotNull(term.arguments());
    } else if ((Logic.is(term, Form.AND) || Logic.is(term, Form.OR)) && Terms.hasSubquery(term)) {
      addUntilDecided(((Term.Special) term).form(), Lazy.operands(term), wanted);
    } else if (Logic.is(term, Form.NOT)) {
      add(Logic.not(term), wanted.negated());
    } else {
      term.arguments().forEach(this::add);
    }
  }

  private static Term asFarAs(Wanted wanted, Term term) {
    return switch (wanted) {
      case VALUE -> term;
      case WHETHER_TRUE -> Logic.isTrue(term);
      case WHETHER_FALSE -> Logic.isTrue(Logic.not(term));
    };
  }

  private void addUntilDecided(Form connective, List<Term> operands, Wanted wanted) {
    add(operands.getFirst(), wanted);
    if (operands.size() > 1) {
      guarded(
          Lazy.leavesUndecided(connective, operands.getFirst(), wanted),
          () -> addUntilDecided(connective, operands.subList(1, operands.size()), wanted));
    }
  }

  /** Takes pairs of a condition and a result, and then the result for other rows. */
  private void addBranches(List<Term> parts) {
    Term first = parts.getFirst();
    add(first, parts.size() > 1 ? Wanted.WHETHER_TRUE : Wanted.VALUE);
    if (parts.size() > 1) {
      Term holds = Logic.isTrue(first);
      guarded(holds, () -> add(parts.get(1)));
      guarded(Logic.not(holds), () -> addBranches(parts.subList(2, parts.size())));
    }
  }

  private void addUntilNotNull(List<Term> operands) {
    add(operands.getFirst());
    if (operands.size() > 1) {
      guarded(
          Logic.isNull(operands.getFirst()),
          () -> addUntilNotNull(operands.subList(1, operands.size())));
    }
  }

  /** A guard that is drawn cannot be repeated, so its parts go without it. */
  private void guarded(Term guard, Runnable adding) {
    within(part -> candidates.isDrawn(guard) ? part : Logic.when(guard, part), adding);
  }

  private void within(UnaryOperator<Term> inner, Runnable adding) {
    UnaryOperator<Term> outer = enclose;
    enclose = part -> outer.apply(inner.apply(part));
    adding.run();
    enclose = outer;
  }

  private void follow(Variable variable) {
    if (!followed.add(variable)) {
      return;
    }
    if (candidates.definition(variable).orElse(null) instanceof Term value) {
      // It is computed for all rows, whatever guards this use of it.
      UnaryOperator<Term> around = enclose;
      enclose = UnaryOperator.identity();
      add(value);
      enclose = around;
      // A constant still tells whether an outer join found its row.
      if (value instanceof Term.Literal) {
        found.add(Logic.isNull(variable));
      }
    } else if (!candidates.isDrawn(variable)) {
      found.add(variable);
    }
  }

  private void addOwnColumns(Term term) {
    for (Variable variable : Terms.variables(term)) {
      if (row.contains(variable)) {
        found.add(variable);
      } else if (searched.add(variable)) {
        candidates.definition(variable).ifPresent(this::addOwnColumns);
      }
    }
  }

  private boolean isPlain(Term term) {
    return !Terms.hasCalls(term) && !Terms.isAnchored(term) && !candidates.isDrawn(term);
  }

  /** One side may be the clock, or be computed from it. */
  private boolean comparesTimes(Term term) {
    return term.type().equals(SqlType.BOOLEAN)
        && !Terms.needsItsGuard(term)
        && hasTime(term, new HashSet<>());
  }

  /** It leaves the conditions within the term to be taken by themselves. */
  private boolean hasTime(Term term, Set<Variable> seen) {
    Category category = Category.of(term.type());
    if (category == Category.DATETIME || category == Category.TIMESPAN) {
      return true;
    }
    Stream<Term> parts =
        term instanceof Variable variable && seen.add(variable)
            ? candidates.definition(variable).stream()
            : term.arguments().stream();
    return parts.anyMatch(part -> !part.type().equals(SqlType.BOOLEAN) && hasTime(part, seen));
  }
}
