package dev.lanternfish.sql.bind;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.EnumValues;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.StatementLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The window function calls of one SELECT. */
final class Windows {
  /** How a call's rows are split and ordered. Calls that agree on it share one sort. */
  record Arrangement(List<Term> partitionBy, List<Ordering> orderBy) {}

  record Call(
      Arrangement arrangement,
      String function,
      List<Term> arguments,
      @Nullable Term filter,
      Rel.Frame frame) {}

  private final Map<Call, Variable> calls = new LinkedHashMap<>();

  Variable add(Call call, SqlType type) {
    StatementLimits.check(calls.size(), StatementLimits.MAX_COLUMNS, "window functions in a query");
    return calls.computeIfAbsent(
        call,
        _ ->
            Variable.from(
                call.function(),
                type,
                EnumValues.sources(new Term.Call(call.function(), call.arguments(), type))));
  }

  boolean defines(Term term) {
    return calls.containsValue(term);
  }

  /**
   * Adds the calls' variables to the input.
   *
   * @param overGroups rewrites a term for the input, which may be grouped
   */
  Rel apply(Rel input, UnaryOperator<Term> overGroups) {
    Map<Arrangement, List<Rel.WindowValue>> steps = new LinkedHashMap<>();
    calls.forEach(
        (call, variable) -> {
          List<Term> arguments = call.arguments().stream().map(overGroups).toList();
          List<Ordering> orderBy = new ArrayList<>();
          for (Ordering key : call.arrangement().orderBy()) {
            orderBy.add(
                new Ordering(overGroups.apply(key.value()), key.descending(), key.nullsFirst()));
          }

          Rel.Frame frame = call.frame();
          steps
              .computeIfAbsent(
                  new Arrangement(
                      call.arrangement().partitionBy().stream().map(overGroups).toList(), orderBy),
                  _ -> new ArrayList<>())
              .add(
                  new Rel.WindowValue(
                      variable,
                      call.function(),
                      arguments,
                      call.filter() == null ? null : overGroups.apply(call.filter()),
                      new Rel.Frame(
                          frame.unit(),
                          map(frame.start(), overGroups),
                          map(frame.end(), overGroups),
                          frame.exclusion())));
        });
    StatementLimits.checkDepth(steps.size());
    Rel rel = input;
    for (var step : steps.entrySet()) {
      rel =
          new Rel.Window(
              rel, step.getKey().partitionBy(), step.getKey().orderBy(), step.getValue());
    }
    return rel;
  }

  private static Rel.Bound map(Rel.Bound bound, UnaryOperator<Term> replace) {
    return bound.offset() == null
        ? bound
        : new Rel.Bound(bound.kind(), replace.apply(bound.offset()));
  }

  /** Numbers or ranks the rows of each partition into the variable. */
  static Rel numbering(Rel input, String function, Arrangement arrangement, Variable number) {
    return new Rel.Window(
        input, arrangement.partitionBy(), arrangement.orderBy(), List.of(number(function, number)));
  }

  static Rel.WindowValue number(String function, Variable number) {
    return new Rel.WindowValue(number, function, List.of(), null, Rel.Frame.DEFAULT);
  }

  /** Keeps the first row of each partition. */
  static Rel firstOfEach(Rel input, Arrangement arrangement) {
    Variable number = new Variable("row_number", SqlType.BIGINT);
    return new Rel.Filter(
        numbering(input, "row_number", arrangement, number),
        Terms.compare("=", number, Terms.bigint(1)));
  }
}
