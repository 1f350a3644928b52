package dev.lanternfish.sql.bind;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Traces a write's values back to the subqueries that give them, and tells which of those
 * PostgreSQL would evaluate after it has written a row. A value that passes through a group, or
 * that is only tested by a condition, is not followed: PostgreSQL may compute all of those
 * beforehand.
 */
final class RepeatedSubqueries {
  private enum Timing {
    /** Once, when its row is first needed. */
    WITH_ITS_ROW,
    /** Once for all its readers. */
    FIRST,
    /** For each row of a query. */
    EACH_ROW,
    /** After an earlier branch or row has been written. */
    LATER
  }

  private record Definition(Term value, Timing timing) {}

  private record Visit(Variable variable, boolean later) {}

  private final ListMultimap<Variable, Definition> definitions = ArrayListMultimap.create();
  private final Set<SharedQuery> shared = new HashSet<>();
  private final Set<Visit> visited = new HashSet<>();
  private final Set<Rel> used = Sets.newIdentityHashSet();
  private final Set<Rel> repeated = Sets.newIdentityHashSet();

  RepeatedSubqueries(Query written) {
    define(written.rel());
    Timing timing = timing(written.rel(), written.outputs());
    written.outputs().forEach(value -> trace(value, timing, false));
  }

  /** Whether its result goes into a written row. */
  boolean uses(Term.Subquery subquery) {
    return used.contains(subquery.query());
  }

  boolean repeats(Term.Subquery subquery) {
    return repeated.contains(subquery.query());
  }

  /** A query without FROM has one row, unless it uses the columns of one around it. */
  private static Timing timing(Rel input, List<? extends Term> values) {
    return input.equals(Rel.ONE_ROW)
            && values.stream().flatMap(Terms::inputs).noneMatch(Variable.class::isInstance)
        ? Timing.WITH_ITS_ROW
        : Timing.EACH_ROW;
  }

  private void define(Rel rel) {
    switch (rel) {
      case Rel.Compute(Rel input, List<Assignment> assignments) -> {
        Timing timing = timing(input, assignments.stream().map(Assignment::value).toList());
        assignments.forEach(
            each -> definitions.put(each.variable(), new Definition(each.value(), timing)));
        define(input);
      }
      case Rel.Generate generate -> {
        for (Rel.Generator function : generate.functions()) {
          Timing timing = timing(generate.input(), function.arguments());
          for (Variable column : function.variables()) {
            function
                .arguments()
                .forEach(each -> definitions.put(column, new Definition(each, timing)));
          }
        }
        define(generate.input());
      }
      case Rel.Window window -> {
        for (Rel.WindowValue call : window.calls()) {
          call.arguments()
              .forEach(
                  each -> definitions.put(call.variable(), new Definition(each, Timing.EACH_ROW)));
        }
        define(window.input());
      }
      case Rel.Rows(List<Variable> columns, List<List<Term>> rows) when !columns.isEmpty() ->
          defineInTurn(columns, rows.stream().map(row -> new Query(Rel.ONE_ROW, row)).toList());
      case Rel.SetOperation union when union.kind() == Rel.SetKind.UNION_ALL ->
          defineInTurn(union.variables(), union.branches());
      case Rel.Recursive recursive ->
          defineInTurn(recursive.variables(), List.of(recursive.start(), recursive.step()));
      case Rel.Shared reading -> {
        defineColumns(reading.variables(), reading.columns(), Timing.FIRST);
        if (shared.add(reading.query())) {
          define(reading.query().rel());
        }
      }
      case Rel.Join join -> {
        define(join.left());
        define(join.right());
      }
      case Rel.Unary unary -> define(unary.input());
      default -> {}
    }
  }

  private void defineInTurn(List<Variable> columns, List<Query> branches) {
    for (int i = 0; i < branches.size(); i++) {
      Query branch = branches.get(i);
      defineColumns(
          columns,
          branch.outputs(),
          i == 0 ? timing(branch.rel(), branch.outputs()) : Timing.LATER);
      define(branch.rel());
    }
  }

  private void defineColumns(List<Variable> columns, List<? extends Term> values, Timing timing) {
    for (int i = 0; i < columns.size(); i++) {
      definitions.put(columns.get(i), new Definition(values.get(i), timing));
    }
  }

  /**
   * @param belowLater whether the term's reader is first needed after a row has been written
   */
  private void trace(Term term, Timing timing, boolean belowLater) {
    boolean later = timing == Timing.LATER || (belowLater && timing != Timing.FIRST);
    switch (term) {
      case Variable variable -> {
        if (visited.add(new Visit(variable, later))) {
          List.copyOf(definitions.get(variable))
              .forEach(each -> trace(each.value(), each.timing(), later));
        }
      }
      case Term.Subquery subquery -> {
        if (used.add(subquery.query())) {
          define(subquery.query());
        }
        if (later || timing == Timing.EACH_ROW) {
          repeated.add(subquery.query());
        }
        trace(subquery.value(), timing(subquery.query(), List.of(subquery.value())), later);
      }
      default -> term.arguments().forEach(part -> trace(part, timing, later));
    }
  }
}
