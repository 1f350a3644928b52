package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds constants with the evaluator that would run them. A call in a branch that this rules out is
 * never made.
 */
public record FoldConstants(StatementContext context) {
  public Rel apply(Rel rel) {
    return Rels.rewrite(rel, node -> Rels.mapTerms(node, this::fold));
  }

  public Term fold(Term term) {
    if (term instanceof Variable || term instanceof Term.Literal) {
      return term;
    }
    List<Term> opaque = new ArrayList<>();
    return restore(ConstantFolder.fold(hide(term, opaque), context), opaque);
  }

  /** What the evaluator does not know is a column to it. */
  private Expr hide(Term term, List<Term> opaque) {
    return switch (term) {
      case Term.Literal literal -> new Expr.Constant(literal.type(), literal.value());
      case Term.Call call ->
          new Expr.Call(call.function(), hideArguments(call, opaque), call.type());
      case Term.Special special ->
          new Expr.Special(special.form(), hideArguments(special, opaque), special.type());
      default -> {
        opaque.add(
            term instanceof Term.Subquery subquery
                ? new Term.Subquery(subquery.kind(), subquery.query(), fold(subquery.value()))
                : term.mapArguments(this::fold));
        yield new Expr.ColumnRef(opaque.size() - 1, term.type());
      }
    };
  }

  private List<Expr> hideArguments(Term term, List<Term> opaque) {
    return term.arguments().stream().map(argument -> hide(argument, opaque)).toList();
  }

  private static Term restore(Expr expr, List<Term> opaque) {
    List<Term> arguments =
        expr.arguments().stream().map(argument -> restore(argument, opaque)).toList();
    return switch (expr) {
      case Expr.ColumnRef column -> opaque.get(column.index());
      case Expr.Constant constant -> new Term.Literal(constant.type(), constant.value());
      case Expr.Call call -> new Term.Call(call.function(), arguments, call.type());
      case Expr.Special special when special.form() == Expr.Form.NOT ->
          Logic.not(arguments.getFirst());
      case Expr.Special special -> new Term.Special(special.form(), arguments, special.type());
    };
  }
}
