package dev.lanternfish.planner.explain;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Prints a model call as it stands once views, functions and aliases are written out. */
public final class CallText {
  private static final int MAX_LENGTH = 16_000;
  private static final int MAX_DEFINITIONS = 100;

  private final ColumnLineage lineage;
  private final List<String> names = new ArrayList<>();
  private final ExprText text;
  private int definitions;

  private CallText(ColumnLineage lineage, ZoneId zone) {
    this.lineage = lineage;
    text = new ExprText(names, zone, MAX_LENGTH);
  }

  public static String of(Term.ModelAnswer call, ColumnLineage lineage, ZoneId zone) {
    return new CallText(lineage, zone).print(call);
  }

  /** The arguments after the function's own come in pairs, of a name and a value. */
  private String print(Term.ModelAnswer call) {
    List<Term> arguments = call.arguments();
    int positional = call.function().parameterTypes().size();
    List<String> parts = new ArrayList<>();
    arguments.subList(0, positional).forEach(each -> parts.add(text.of(expr(each))));
    for (List<Term> named : Lists.partition(arguments.subList(positional, arguments.size()), 2)) {
      parts.add(
          ((Term.Literal) named.getFirst()).value() + " => " + text.of(expr(named.getLast())));
    }
    return Ascii.truncate(
        call.function().sqlName() + "(" + String.join(", ", parts) + ")", MAX_LENGTH, "...");
  }

  private Expr expr(Term term) {
    return switch (term) {
      case Term.Literal literal -> new Expr.Constant(term.type(), literal.value());
      case Term.Call call -> new Expr.Call(call.function(), exprs(term), term.type());
      case Term.Special special -> new Expr.Special(special.form(), exprs(term), term.type());
      case Term.ModelAnswer call -> named(print(call), term);
      case Term.ModelError _ -> new Expr.Call("ai_error", exprs(term), term.type());
      case Term.Let _, Term.Subquery _ -> named("(subquery)", term);
      case Variable variable ->
          lineage
              .definition(variable)
              .filter(_ -> ++definitions <= MAX_DEFINITIONS)
              .map(this::expr)
              .orElseGet(() -> named(variable.name(), term));
    };
  }

  private List<Expr> exprs(Term term) {
    return term.arguments().stream().map(this::expr).toList();
  }

  private Expr named(String name, Term term) {
    names.add(name);
    return new Expr.ColumnRef(names.size() - 1, term.type());
  }
}
