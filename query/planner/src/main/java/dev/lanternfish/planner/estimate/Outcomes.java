package dev.lanternfish.planner.estimate;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Conditions that tell why a term with model calls is NULL. */
final class Outcomes {
  /** Functions that are NULL just if an argument is. */
  private static final Set<String> ADD_NO_NULL =
      Set.of(
          "=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "~", "~*", "~~", "~~*", "length",
          "lower", "upper", "abs", "round");

  private Outcomes() {}

  /**
   * Whether the term has a value, or a failed call leaves that unknown. It asks only if nothing
   * else tells.
   */
  static Term hasValueOrFailed(Term term) {
    return isForeseeable(term)
        ? mayHaveValue(term)
        : Logic.and(
            List.of(
                mayHaveValue(term),
                Logic.or(List.of(Logic.not(Logic.isNull(term)), failed(term)))));
  }

  /** Whether only a failed call makes it NULL in a row that {@link #mayHaveValue}. */
  private static boolean isForeseeable(Term term) {
    if (!Terms.hasCalls(term) || Logic.isTwoValued(term)) {
      return true;
    }
    List<Term> parts = term.arguments();
    if (Logic.is(term, Expr.Form.CASE)) {
      return IntStream.range(0, parts.size())
          .filter(i -> i % 2 == 1 || i == parts.size() - 1)
          .mapToObj(parts::get)
          .allMatch(Outcomes::isForeseeable);
    }
    return parts.stream().allMatch(Outcomes::isForeseeable)
        && switch (term) {
          case Term.ModelAnswer _ ->
              parts.stream().skip(1).allMatch(Term.Literal.class::isInstance);
          case Term.Call call when call.function().equals("= any") ->
              parts.getLast() instanceof Term.ModelAnswer && isPresent(parts.getFirst());
          case Term.Call call -> ADD_NO_NULL.contains(call.function());
          case Term.Special special ->
              switch (special.form()) {
                case CAST, ASSIGN, NOT, COALESCE -> true;
                case IN -> parts.stream().skip(1).allMatch(Outcomes::isPresent);
                case AND, OR -> parts.stream().map(Outcomes::mayHaveValue).distinct().count() == 1;
                default -> false;
              };
          default -> false;
        };
  }

  private static boolean isPresent(Term term) {
    return term instanceof Term.Literal literal && literal.value() != null;
  }

  /**
   * False only in rows where the term is NULL though no call failed. It makes only the calls that
   * choose a branch of a CASE, so a sample can pass over such rows without asking about them.
   */
  private static Term mayHaveValue(Term term) {
    if (!Terms.hasCalls(term)) {
      return term instanceof Term.Literal literal
          ? (literal.value() == null ? Logic.FALSE : Logic.TRUE)
          : Logic.not(Logic.isNull(term));
    }
    List<Term> arguments = term.arguments();
    List<Term> ofArguments = Lists.transform(arguments, Outcomes::mayHaveValue);
    return switch (term) {
      case Term.ModelAnswer call -> hasText(call);
      case Term.Call call when call.function().equals("= any") -> ofArguments.getLast();
      case Term _ when isStrict(term) -> Logic.and(List.copyOf(ofArguments));
      case Term.Special special ->
          switch (special.form()) {
            case ASSIGN, IN -> ofArguments.getFirst();
            case AND, OR, COALESCE -> Logic.or(List.copyOf(ofArguments));
            case CASE -> ofBranchTaken(arguments, Outcomes::mayHaveValue);
            default -> Logic.TRUE;
          };
      default -> Logic.TRUE;
    };
  }

  private static Term hasText(Term.ModelAnswer call) {
    Term text = call.arguments().getFirst();
    if (call.hasAttachments()) {
      // Its input joins the text to the files, which need not be read for this.
      return text instanceof Term.Call input && input.function().equals(FileFunctions.INPUT)
          ? mayHaveValue(input.arguments().getFirst())
          : Logic.TRUE;
    }
    if (Terms.hasCalls(text)
        || !text.type().equals(SqlType.TEXT)
        || !call.function().skipsBlankText()) {
      return mayHaveValue(text);
    }
    return Logic.isTrue(Logic.compare(text, "~", new Term.Literal(SqlType.TEXT, "[^ \\t\\r\\n]")));
  }

  /**
   * Whether a failed call leaves the term's value unknown. One that COALESCE or IS NULL deals with
   * does not. It makes no call that the term would not make.
   */
  static Term failed(Term term) {
    if (!Terms.hasCalls(term) || term instanceof Term.ModelError) {
      return Logic.FALSE;
    }
    if (Logic.is(term, Expr.Form.CASE)) {
      return ofBranchTaken(term.arguments(), Outcomes::failed);
    }
    Term inArguments = Logic.or(term.arguments().stream().map(Outcomes::failed).toList());
    if (term instanceof Term.ModelAnswer call) {
      Term marked = Logic.not(Logic.isNull(new Term.ModelError(term)));
      // An answer's confidence is a mark too.
      return Logic.or(
          List.of(
              call.model().logprobs() ? Logic.and(List.of(Logic.isNull(term), marked)) : marked,
              inArguments));
    }
    return isStrict(term) ? inArguments : Logic.and(List.of(Logic.isNull(term), inArguments));
  }

  /** Whether any NULL argument makes it NULL. */
  private static boolean isStrict(Term term) {
    return term instanceof Term.Call call
        ? Functions.resolve(call.function(), Terms.types(call.arguments())).strict()
        : Logic.is(term, Expr.Form.CAST) || Logic.is(term, Expr.Form.NOT);
  }

  /** Tests the result that a CASE chooses. True if a failed call leaves that choice open. */
  private static Term ofBranchTaken(List<Term> branches, UnaryOperator<Term> test) {
    List<Term> tested = new ArrayList<>();
    for (int i = 0; i + 1 < branches.size(); i += 2) {
      if (Terms.hasCalls(branches.get(i))) {
        tested.addAll(List.of(failed(branches.get(i)), Logic.TRUE));
      }
      tested.addAll(List.of(branches.get(i), test.apply(branches.get(i + 1))));
    }
    tested.add(test.apply(branches.getLast()));
    return new Term.Special(Expr.Form.CASE, tested, SqlType.BOOLEAN);
  }
}
