package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What {@code $n} stands for. */
sealed interface Parameters {
  /** Not a constant, since this interface and {@link Given} could then deadlock as they load. */
  static Parameters none() {
    return new Given(List.of());
  }

  Term get(int number, Scope scope);

  /** A function's parameter by its name, which the function's own may qualify. */
  default Optional<Term> named(List<String> parts, Scope scope) {
    return Optional.empty();
  }

  /** Values that the client sent. */
  record Given(List<Expr.Constant> values) implements Parameters {
    @Override
    public Term get(int number, Scope scope) {
      Expr.Constant constant = at(values, number);
      return new Term.Literal(constant.type(), constant.value());
    }
  }

  /**
   * The arguments of an inlined function.
   *
   * @param names of the first so many; empty for one that has none
   * @param forSubquery makes a term of the caller's fit to stand in a subquery, where no later step
   *     would rewrite it over the caller's groups
   */
  record Arguments(
      String function,
      List<String> names,
      List<Term> values,
      UnaryOperator<Term> forSubquery,
      Multiset<Integer> used)
      implements Parameters {
    Arguments(
        String function, List<String> names, List<Term> values, UnaryOperator<Term> forSubquery) {
      this(function, names, values, forSubquery, HashMultiset.create());
    }

    @Override
    public Term get(int number, Scope scope) {
      Term value = at(values, number);
      boolean inSubquery = scope.outer() != null;
      // Each place would draw a value of its own.
      if ((used.add(number, 1) > 0 || inSubquery) && Typing.draws(value)) {
        throw SqlException.unsupported(
            "a random value for a parameter that " + function + " uses twice or in a subquery");
      }
      return inSubquery ? forSubquery.apply(value) : value;
    }

    @Override
    public Optional<Term> named(List<String> parts, Scope scope) {
      int index = names.indexOf(parts.getLast());
      return index >= 0 && (parts.size() == 1 || parts.equals(List.of(function, parts.getLast())))
          ? Optional.of(get(index + 1, scope))
          : Optional.empty();
    }
  }

  /** Placeholders, each of which takes the first type that a use of it calls for. */
  final class Inferred implements Parameters {
    private final List<Variable> placeholders = new ArrayList<>();
    private final Map<Term, Integer> untyped = new IdentityHashMap<>();
    private SqlType ofUnused = SqlType.TEXT;

    Inferred(List<SqlType> declared) {
      declared.forEach(this::add);
    }

    @Override
    public Term get(int number, Scope scope) {
      while (placeholders.size() < number) {
        add(SqlType.UNKNOWN);
      }
      return placeholders.get(number - 1);
    }

    /** The typed form of a placeholder. If it has no type yet, it now gets this one. */
    Term settle(Term placeholder, SqlType type) {
      int index = requireNonNull(untyped.get(placeholder));
      if (placeholders.get(index) == placeholder) {
        placeholders.set(index, new Variable("$" + (index + 1), type.unbounded()));
      }
      return placeholders.get(index);
    }

    /** Those that have no type yet get one at each execution, as quoted literals do. */
    void deferTypes() {
      ofUnused = SqlType.UNKNOWN;
    }

    List<SqlType> types() {
      return placeholders.stream()
          .map(placeholder -> Terms.isUntyped(placeholder) ? ofUnused : placeholder.type())
          .toList();
    }

    private void add(SqlType type) {
      Variable placeholder = new Variable("$" + (placeholders.size() + 1), type);
      untyped.put(placeholder, placeholders.size());
      placeholders.add(placeholder);
    }
  }

  private static <T> T at(List<T> values, int number) {
    if (number > values.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    return values.get(number - 1);
  }
}
