package dev.lanternfish.planner.load;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes a condition apart into tests that only AND and OR join, so that any can be left out. */
final class Tests {
  /** That a term has a value, or unless {@code holds}, that it has the other one or is NULL. */
  private record Claim(boolean value, boolean holds) {
    static final Claim TRUE = new Claim(true, true);
    static final Claim NOT_TRUE = new Claim(true, false);
  }

  private Tests() {}

  /** A term of that form that is true just where the condition is. */
  static Term of(Term condition) {
    return of(condition, Claim.TRUE);
  }

  static Stream<Term> in(Term tests) {
    return isJunction(tests) ? tests.arguments().stream().flatMap(Tests::in) : Stream.of(tests);
  }

  /** The condition of each WHEN in a term. */
  static Stream<Term> guardsIn(Term term) {
    List<Term> parts = term.arguments();
    int whens = Logic.is(term, Form.CASE) ? parts.size() / 2 : 0;
    return Stream.concat(
        IntStream.range(0, whens).mapToObj(i -> parts.get(2 * i)),
        parts.stream().flatMap(Tests::guardsIn));
  }

  /** The other tests are taken to pass. */
  static Term keeping(Term tests, Predicate<Term> kept) {
    if (!isJunction(tests)) {
      return kept.test(tests) ? tests : Logic.TRUE;
    }
    List<Term> parts = tests.arguments().stream().map(part -> keeping(part, kept)).toList();
    return Logic.is(tests, Form.AND) ? Logic.and(parts) : Logic.or(parts);
  }

  private static boolean isJunction(Term term) {
    return Logic.is(term, Form.AND) || Logic.is(term, Form.OR);
  }

  private static Term of(Term term, Claim claim) {
    List<Term> parts = term.arguments();
    if (term instanceof Term.Literal literal) {
      return truth(Objects.equals(literal.value(), claim.value) == claim.holds);
    }
    if (Logic.is(term, Form.NOT)) {
      return of(parts.getFirst(), new Claim(!claim.value, claim.holds));
    }
    if (isJunction(term)) {
      List<Term> each = parts.stream().map(part -> of(part, claim)).toList();
      return Logic.is(term, Form.AND) == (claim.value == claim.holds)
          ? Logic.and(each)
          : anyOf(each);
    }
    if (Logic.is(term, Form.CASE)) {
      return ofCase(parts, result -> of(result, claim));
    }
    // A MERGE tests the number of the clause that a CASE has chosen.
    if (term instanceof Term.Call call
        && call.function().equals("<>")
        && parts.getLast() instanceof Term.Literal(_, Long right)) {
      if (parts.getFirst() instanceof Term.Literal(_, Long left)) {
        return of(truth(!left.equals(right)), claim);
      }
      if (Logic.is(parts.getFirst(), Form.CASE)) {
        return ofCase(
            parts.getFirst().arguments(),
            result -> of(Logic.compare(result, "<>", parts.getLast()), claim));
      }
    }
    Term test = claim.value ? term : Logic.not(term);
    return claim.holds ? test : Logic.not(Logic.isTrue(test));
  }

  private static Term ofCase(List<Term> parts, UnaryOperator<Term> test) {
    Term later = test.apply(parts.getLast());
    for (int i = parts.size() - 3; i >= 0; i -= 2) {
      Term when = parts.get(i);
      Term result = test.apply(parts.get(i + 1));
      List<Term> common = common(List.of(result, later));
      Term then = without(common, result);
      Term otherwise = without(common, later);
      List<Term> ways =
          List.of(
              provided(then, otherwise, () -> of(when, Claim.TRUE)),
              provided(otherwise, then, () -> of(when, Claim.NOT_TRUE)));
      later = Logic.and(Trail.append(common, anyOf(ways)));
    }
    return later;
  }

  /** One way through a CASE. Its guard does not matter if it always fails, or the other never. */
  private static Term provided(Term way, Term other, Supplier<Term> guard) {
    return way.equals(Logic.FALSE) || other.equals(Logic.TRUE)
        ? way
        : Logic.and(List.of(guard.get(), way));
  }

  /** A test that all the choices have is taken out, to be a condition by itself. */
  private static Term anyOf(List<Term> all) {
    List<Term> choices = Logic.disjuncts(Logic.or(all));
    List<Term> common = common(choices);
    return Logic.and(
        Trail.append(common, Logic.or(Lists.transform(choices, one -> without(common, one)))));
  }

  private static List<Term> common(List<Term> choices) {
    return choices.stream()
        .map(Logic::conjuncts)
        .reduce((some, others) -> some.stream().filter(others::contains).toList())
        .orElse(List.of());
  }

  private static Term without(List<Term> dropped, Term tests) {
    return Logic.and(
        Logic.conjuncts(tests).stream().filter(one -> !dropped.contains(one)).toList());
  }

  private static Term truth(boolean value) {
    return value ? Logic.TRUE : Logic.FALSE;
  }
}
