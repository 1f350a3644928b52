package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Numbers a statement's samples, and its calls of functions such as {@code random()}. Equal terms
 * are computed once, and terms over different variables become equal when aliases are removed.
 */
final class Draws {
  private static final String NUMBERED = "numbered_draw";

  /** For each call, the number of the first one written like it. */
  private final Map<Term, Integer> firsts = new HashMap<>();

  /** The same by the names of the columns, for a call that a subquery in FROM has made. */
  private final Map<Term, Integer> firstsByName = new HashMap<>();

  private final Set<Term> sampled = new HashSet<>();
  private int count;

  /** How many draws have been bound. */
  int count() {
    return count;
  }

  Term ofFunction(Term call) {
    return ++count == 1 ? call : numbered(call, count);
  }

  Term newSample(Term.ModelAnswer call) {
    int number = ++count;
    if (sampled.add(call)) {
      firsts.putIfAbsent(call, number);
      number = requireNonNull(firsts.get(call));
      firstsByName.putIfAbsent(byName(call), number);
    }
    return withOccurrence(call, number);
  }

  /** The first sample written like this one, which may be yet to come. */
  Term firstSample(Term.ModelAnswer call) {
    count++;
    return withOccurrence(
        call, firsts.computeIfAbsent(call, _ -> firstsByName.getOrDefault(byName(call), count)));
  }

  private static Term byName(Term term) {
    return term instanceof Variable column
        ? Terms.text(column.name())
        : term.mapArguments(Draws::byName);
  }

  private static Term withOccurrence(Term.ModelAnswer call, int number) {
    return new Term.ModelAnswer(
        call.function(), call.model(), call.arguments(), number, call.agreement());
  }

  /** A term with the same value, which equals none that has another number. */
  static Term numbered(Term term, int number) {
    return new Term.Call(NUMBERED, List.of(term, Terms.integer(number)), term.type());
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

  static boolean takesSample(Term term) {
    return (term instanceof Term.ModelAnswer call && !call.model().reuseAnswers())
        || term.arguments().stream().anyMatch(Draws::takesSample);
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
      case Term.ModelAnswer call -> withOccurrence(call, 0);
      default -> term;
    };
  }
}
