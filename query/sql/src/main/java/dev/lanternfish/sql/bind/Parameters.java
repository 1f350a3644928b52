package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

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

/** What {@code $n} stands for. */
sealed interface Parameters {
  Parameters NONE = new Arguments(List.of());

  Term get(int number);

  /** Values that the client sent. */
  record Given(List<Expr.Constant> values) implements Parameters {
    @Override
    public Term get(int number) {
      Expr.Constant constant = at(values, number);
      return new Term.Literal(constant.type(), constant.value());
    }
  }

  /** The arguments of an inlined function. */
  record Arguments(List<Term> values) implements Parameters {
    @Override
    public Term get(int number) {
      return at(values, number);
    }
  }

  /** Placeholders, each of which takes the first type that a use of it calls for. */
  final class Inferred implements Parameters {
    private final List<Variable> placeholders = new ArrayList<>();
    private final Map<Term, Integer> untyped = new IdentityHashMap<>();

    Inferred(List<SqlType> declared) {
      declared.forEach(this::add);
    }

    @Override
    public Term get(int number) {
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

    List<SqlType> types() {
      return placeholders.stream()
          .map(placeholder -> Terms.isUntyped(placeholder) ? SqlType.TEXT : placeholder.type())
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
