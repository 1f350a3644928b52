package dev.lanternfish.expr.function;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.type.Category;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** PostgreSQL's steps for choosing among overloads. Each step keeps the best candidates so far. */
public final class Resolution {
  private final String name;
  private final List<SqlType> arguments;
  private final boolean operator;

  Resolution(String name, List<SqlType> arguments) {
    this.name = name;
    this.arguments = arguments;
    this.operator = !name.isEmpty() && "+-*/<>=~!@#%^&|?".indexOf(name.charAt(0)) >= 0;
  }

  /** Those of some functions, which all take the arguments, that fit them best. */
  public static <F> List<F> bestOf(
      List<F> functions, Function<F, List<SqlType>> parameters, List<SqlType> arguments) {
    List<Overload> overloads = functions.stream().map(parameters).map(Overload::new).toList();
    return new Resolution("", arguments)
        .narrow(overloads).stream().map(best -> functions.get(overloads.indexOf(best))).toList();
  }

  Resolved choose(List<Overload> overloads) {
    List<Overload> candidates =
        overloads.stream().filter(overload -> overload.bind(arguments).isPresent()).toList();
    if (candidates.isEmpty()) {
      throw failure(SqlState.UNDEFINED_FUNCTION, "does not exist");
    }
    candidates = narrow(candidates);
    if (candidates.size() > 1) {
      throw failure(SqlState.AMBIGUOUS_FUNCTION, "is not unique");
    }
    Resolved chosen = candidates.getFirst().bind(arguments).orElseThrow();
    if (chosen.signature().kind() == FunctionKind.SCALAR && chosen.implementation() == null) {
      throw failure(SqlState.FEATURE_NOT_SUPPORTED, "is not supported");
    }
    return chosen;
  }

  private List<Overload> narrow(List<Overload> fitting) {
    List<Overload> candidates = fitting;
    if (operator) {
      candidates =
          assumingUnknownsMatch(
              candidates, (argument, parameter) -> argument.unbounded().equals(parameter));
    }
    candidates = best(candidates, (argument, parameter) -> argument.unbounded().equals(parameter));
    candidates =
        best(
            candidates,
            (argument, parameter) ->
                argument.unbounded().equals(parameter)
                    || (Category.isPreferred(parameter)
                        && Category.of(parameter) == Category.of(argument)));
    candidates = forUnknowns(candidates);
    candidates = assumingUnknownsMatch(candidates, Casts::isImplicit);
    return keep(candidates, Overload::isPreferred);
  }

  /** The candidates with the most positions that pass the test. */
  private List<Overload> best(List<Overload> candidates, BiPredicate<SqlType, SqlType> test) {
    ToLongFunction<Overload> score =
        overload ->
            IntStream.range(0, arguments.size())
                .filter(
                    i ->
                        overload.parameter(i) instanceof Parameter.Fixed(SqlType type)
                            && test.test(arguments.get(i), type))
                .count();
    long most = candidates.stream().mapToLong(score).max().orElseThrow();
    return keep(candidates, overload -> score.applyAsLong(overload) == most);
  }

  /**
   * A literal is taken for a string if it can be, and else for the one category on offer. This
   * counts only if it settles every literal.
   */
  private List<Overload> forUnknowns(List<Overload> candidates) {
    List<Overload> kept = new ArrayList<>(candidates);
    for (int index :
        IntStream.range(0, arguments.size())
            .filter(i -> arguments.get(i).kind() == Kind.UNKNOWN)
            .toArray()) {
      Function<Overload, SqlType> type =
          overload ->
              overload.parameter(index) instanceof Parameter.Fixed fixed
                  ? fixed.type()
                  : SqlType.UNKNOWN;
      List<Overload> fitting =
          keep(candidates, overload -> Category.of(type.apply(overload)) == Category.STRING);
      if (fitting.stream().map(type).map(Category::of).distinct().count() > 1) {
        return candidates;
      }
      kept.retainAll(keep(fitting, overload -> Category.isPreferred(type.apply(overload))));
    }
    return kept.isEmpty() ? candidates : kept;
  }

  /** If the known arguments have one type, keeps the candidates that take it in every position. */
  private List<Overload> assumingUnknownsMatch(
      List<Overload> candidates, BiPredicate<SqlType, SqlType> takes) {
    List<SqlType> known =
        arguments.stream()
            .filter(type -> type.kind() != Kind.UNKNOWN)
            .map(SqlType::unbounded)
            .distinct()
            .toList();
    if (known.size() != 1) {
      return candidates;
    }
    List<SqlType> assumed = Collections.nCopies(arguments.size(), known.getFirst());
    return keep(
        candidates,
        overload ->
            overload.bind(assumed).isPresent()
                && IntStream.range(0, arguments.size())
                    .allMatch(
                        i ->
                            overload.parameter(i) instanceof Parameter.Fixed(SqlType type)
                                ? takes.test(known.getFirst(), type)
                                : known.getFirst().kind() == Kind.ARRAY));
  }

  /** Those that pass, unless none does. */
  private static List<Overload> keep(List<Overload> candidates, Predicate<Overload> test) {
    List<Overload> kept = candidates.stream().filter(test).toList();
    return kept.isEmpty() ? candidates : kept;
  }

  private SqlException failure(SqlState state, String problem) {
    List<String> types = arguments.stream().map(type -> type.unbounded().toString()).toList();
    if (!operator || types.isEmpty()) {
      return new SqlException(
          state, "function " + name + "(" + String.join(", ", types) + ") " + problem);
    }
    String left = types.size() == 2 ? types.getFirst() + " " : "";
    return new SqlException(
        state, "operator " + problem + ": " + left + name + " " + types.getLast());
  }
}
