package dev.lanternfish.sql.bind;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Numbers a statement's random answers, and its calls of functions such as {@code random()}. Equal
 * terms are computed once, and terms over different variables become equal when aliases are
 * removed.
 */
final class Draws {
  private static final String NUMBERED = "numbered_draw";

  /** For each call, the number of the first one that has been bound like it. */
  private final Map<Term, Integer> firsts = new HashMap<>();

  /** The subqueries that draw, in whichever clause. */
  private final Set<Term> subqueries = Sets.newIdentityHashSet();

  private int count;

  /** The count after the last call of a function such as {@code random()}. */
  private int lastOfFunction;

  /** How many draws have been bound. */
  int count() {
    return count;
  }

  /** Forgets the random answers since there were so many draws, whose terms have been discarded. */
  void forgetAfter(int earlier) {
    firsts.values().removeIf(number -> number > earlier);
  }

  Term ofFunction(Term.Call call) {
    count++;
    if (!call.function().equals(FileFunctions.READ)) {
      lastOfFunction = count;
    }
    return count == 1 ? call : numbered(call, count);
  }

  /** Binds an expression, and remembers its subqueries if it draws. */
  Term watch(Supplier<Term> binding) {
    int before = count;
    Term term = binding.get();
    if (lastOfFunction > before) {
      Terms.inputs(term).filter(Term.Subquery.class::isInstance).forEach(subqueries::add);
    }
    return term;
  }

  /** Whether a term, or any clause of a subquery in it, calls a function such as random(). */
  boolean areIn(Term term) {
    return Typing.draws(term) || areInSubquery(term);
  }

  boolean areInSubquery(Term term) {
    return Terms.inputs(term).anyMatch(subqueries::contains);
  }

  /**
   * Binds a subquery. If it draws, it computes its own select list, so that the relation alone
   * shows which draws are the subquery's, and whether it uses the outer row.
   */
  Output subquery(Supplier<Output> binding) {
    int before = count;
    Output output = binding.get();
    return lastOfFunction > before ? output.computed() : output;
  }

  /** Builds a term in which the chosen operands are each evaluated once for a row, beforehand. */
  static Term once(List<Term> operands, Predicate<Term> chosen, Function<List<Term>, Term> body) {
    List<Assignment> computed = new ArrayList<>();
    List<Term> values = new ArrayList<>();
    for (Term operand : operands) {
      if (chosen.test(operand)) {
        computed.add(Assignment.of("value", operand));
        values.add(computed.getLast().variable());
      } else {
        values.add(operand);
      }
    }
    return Terms.let(computed, body.apply(values));
  }

  Term newRandomAnswer(Term.ModelAnswer call) {
    firsts.putIfAbsent(call, ++count);
    return call.withOccurrence(count);
  }

  /** The planner finds one that comes later, or that reads the same columns through aliases. */
  Term firstRandomAnswer(Term.ModelAnswer call) {
    count++;
    return call.withOccurrence(firsts.getOrDefault(call, Term.ModelAnswer.FIRST_ALIKE));
  }

  /** A term with the same value, which equals none that has another number. */
  static Term numbered(Term term, int number) {
    return new Term.Call(NUMBERED, List.of(term, Terms.integer(number)), term.type());
  }

  static boolean isNumbered(Term term) {
    return term instanceof Term.Call call && call.function().equals(NUMBERED);
  }

  /**
   * The index of the key that a term repeats, or -1. As in PostgreSQL, a draw that is written like
   * a key stands for that key.
   */
  static int indexAmong(List<Term> keys, Term term) {
    int index = keys.indexOf(term);
    return index >= 0 || term instanceof Variable
        ? index
        : Iterables.indexOf(keys, key -> areAlike(key, term));
  }

  static boolean takesRandomAnswer(Term term) {
    return (term instanceof Term.ModelAnswer call && !call.model().reuseAnswers())
        || term.arguments().stream().anyMatch(Draws::takesRandomAnswer);
  }

  private static boolean areAlike(Term key, Term term) {
    Term first = withoutNumber(key);
    Term second = withoutNumber(term);
    List<Term> arguments = first.arguments();
    return arguments.size() == second.arguments().size()
        && first.mapArguments(_ -> Terms.TRUE).equals(second.mapArguments(_ -> Terms.TRUE))
        && IntStream.range(0, arguments.size())
            .allMatch(i -> areAlike(arguments.get(i), second.arguments().get(i)));
  }

  private static Term withoutNumber(Term term) {
    return switch (term) {
      case Term.Call(String function, List<Term> arguments, _)
          when function.equals(NUMBERED) && Typing.isDraw(arguments.getFirst()) ->
          arguments.getFirst();
      case Term.ModelAnswer call -> call.withOccurrence(0);
      default -> term;
    };
  }
}
