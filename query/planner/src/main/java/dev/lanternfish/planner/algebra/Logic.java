package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Builds and takes apart conditions, in three-valued logic. */
public final class Logic {
  public static final Term TRUE = new Term.Literal(SqlType.BOOLEAN, true);
  public static final Term FALSE = new Term.Literal(SqlType.BOOLEAN, false);

  private Logic() {}

  public static boolean is(Term term, Form form) {
    return term instanceof Term.Special special && special.form() == form;
  }

  public static List<Term> conjuncts(Term term) {
    return operands(term, Form.AND, TRUE);
  }

  public static List<Term> disjuncts(Term term) {
    return operands(term, Form.OR, FALSE);
  }

  public static Term and(List<Term> terms) {
    return connect(terms, Form.AND, TRUE, FALSE);
  }

  public static Term or(List<Term> terms) {
    return connect(terms, Form.OR, FALSE, TRUE);
  }

  private static List<Term> operands(Term term, Form form, Term neutral) {
    if (is(term, form)) {
      return term.arguments().stream()
          .flatMap(operand -> operands(operand, form, neutral).stream())
          .toList();
    }
    return term.equals(neutral) ? List.of() : List.of(term);
  }

  private static Term connect(List<Term> terms, Form form, Term neutral, Term deciding) {
    List<Term> operands = new ArrayList<>();
    Set<Term> seen = new HashSet<>();
    for (Term operand : operands(condition(form, terms), form, neutral)) {
      if (seen.add(operand) || Terms.isVolatile(operand)) {
        operands.add(operand);
      }
    }
    if (seen.contains(deciding)) {
      return deciding;
    }
    return switch (operands.size()) {
      case 0 -> neutral;
      case 1 -> operands.getFirst();
      default -> condition(form, List.copyOf(operands));
    };
  }

  public static Term not(Term term) {
    if (term.equals(TRUE) || term.equals(FALSE)) {
      return term.equals(TRUE) ? FALSE : TRUE;
    }
    return is(term, Form.NOT) ? term.arguments().getFirst() : condition(Form.NOT, List.of(term));
  }

  public static Term isNull(Term term) {
    return condition(Form.IS_NULL, List.of(term));
  }

  /** True, unless the term raises an error. */
  public static Term evaluates(Term term) {
    return or(List.of(isNull(term), not(isNull(term))));
  }

  public static Term isTrue(Term term) {
    return isTwoValued(term) ? term : coalesce(term, FALSE);
  }

  /** The reverse of {@link #isTrue}, for places where NULL and false come to the same. */
  public static Term withoutIsTrue(Term term) {
    List<Term> arguments = term.arguments();
    return is(term, Form.COALESCE) && arguments.size() == 2 && arguments.getLast().equals(FALSE)
        ? arguments.getFirst()
        : term;
  }

  /** Whether a condition is known never to be NULL. */
  public static boolean isTwoValued(Term term) {
    return switch (term) {
      case Term.Literal literal -> literal.value() != null;
      case Term.Special special ->
          switch (special.form()) {
            case IS_NULL, IS_DISTINCT_FROM -> true;
            case AND, OR, NOT -> special.arguments().stream().allMatch(Logic::isTwoValued);
            case COALESCE -> isTwoValued(special.arguments().getLast());
            default -> false;
          };
      default -> false;
    };
  }

  public static Term compare(Term left, String operator, Term right) {
    return new Term.Call(operator, List.of(left, right), SqlType.BOOLEAN);
  }

  public static Term notDistinct(Term left, Term right) {
    return not(condition(Form.IS_DISTINCT_FROM, List.of(left, right)));
  }

  public static Term coalesce(Term first, Term second) {
    return new Term.Special(Form.COALESCE, List.of(first, second), first.type());
  }

  public static Term choose(Term condition, Term then, Term otherwise) {
    return then.equals(otherwise)
        ? then
        : new Term.Special(Form.CASE, List.of(condition, then, otherwise), then.type());
  }

  /** The value where the condition is true, and NULL elsewhere. */
  public static Term when(Term condition, Term value) {
    return choose(condition, value, Terms.nullOf(value.type()));
  }

  private static Term condition(Form form, List<Term> operands) {
    return new Term.Special(form, operands, SqlType.BOOLEAN);
  }
}
