package dev.lanternfish.sql.bind;

import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What happens to the select list's rows: DISTINCT, ORDER BY, OFFSET and LIMIT. */
final class ResultBinder {
  private record SortColumn(int index, SortItem item) {}

  private final Scope scope;

  private final List<String> names;
  private final List<Field.Place> places;
  private final QueryExpression.Limits limits;
  private final List<SortColumn> orderBy = new ArrayList<>();
  private final List<Integer> distinctOn = new ArrayList<>();
  private final boolean distinct;

  /** Resolves the clauses against the list, and adds to it the columns that they need. */
  ResultBinder(SelectList list, QueryExpression query, Scope scope) {
    this.scope = scope;

    this.names = list.names();
    this.places = list.places();
    this.limits = query.limits();
    query
        .orderBy()
        .forEach(
            item -> orderBy.add(new SortColumn(list.sortColumn(item.value(), "ORDER BY"), item)));
    if (query.body() instanceof QueryBody.Select select) {
      select.distinctOn().forEach(key -> distinctOn.add(list.sortColumn(key, "DISTINCT ON")));
    }
    this.distinct =
        query.body() instanceof QueryBody.Select select
            && select.distinct()
            && distinctOn.isEmpty();
    if (distinct && list.values().size() > names.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    for (int i = 0; distinct && i < names.size(); i++) {
      list.asKey(i, scope);
    }
    checkDistinctOnLeads();
  }

  private void checkDistinctOnLeads() {
    List<Integer> sorted = orderBy.stream().map(SortColumn::index).distinct().toList();
    int keys = Math.min(Set.copyOf(distinctOn).size(), sorted.size());
    if (!distinctOn.containsAll(sorted.subList(0, keys))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
  }

  /** Columns that nothing sorts by stay as terms, to be computed only for the rows that remain. */
  Output finish(Rel input, List<Term> columns) {
    return finish(input, columns, UnaryOperator.identity());
  }

  /**
   * Under DISTINCT ON with an order, a set-returning function that is no key runs on the chosen
   * rows.
   */
  Output finish(
      Rel input, List<Term> columns, Generators generators, UnaryOperator<Term> overGroups) {
    UnaryOperator<Rel> generate = rel -> generators.apply(rel, overGroups);
    boolean late =
        !distinctOn.isEmpty()
            && !orderBy.isEmpty()
            && Stream.concat(distinctOn.stream(), orderBy.stream().map(SortColumn::index))
                .map(columns::get)
                .flatMap(Terms::inputs)
                .noneMatch(generators::defines);
    return late ? finish(input, columns, generate) : finish(generate.apply(input), columns);
  }

  private Output finish(Rel input, List<Term> columns, UnaryOperator<Rel> afterSort) {
    List<Term> values = new ArrayList<>(columns);
    Rel rel = computeKeys(input, values);
    List<Ordering> order = new ArrayList<>();
    for (SortColumn column : orderBy) {
      order.add(
          new Ordering(
              values.get(column.index()), column.item().descending(), column.item().nullsFirst()));
    }
    if (!distinctOn.isEmpty()) {
      List<Term> keys = distinctOn.stream().map(values::get).distinct().toList();
      List<Ordering> rest = order.stream().filter(key -> !keys.contains(key.value())).toList();
      rel = Windows.firstOfEach(rel, new Windows.Arrangement(keys, rest));
    }
    List<Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Field(names.get(i), values.get(i), places.get(i)))
            .toList();
    return new Output(limit(rel, order, afterSort), fields);
  }

  /** Replaces the values that rows are compared by with variables. */
  private Rel computeKeys(Rel input, List<Term> values) {
    Set<Integer> compared = new HashSet<>(distinctOn);
    orderBy.forEach(column -> compared.add(column.index()));
    List<Assignment> assignments = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      if (distinct || (compared.contains(i) && !(values.get(i) instanceof Variable))) {
        assignments.add(Assignment.of(i < names.size() ? names.get(i) : "sort_key", values.get(i)));
        values.set(i, assignments.getLast().variable());
      }
    }
    if (assignments.isEmpty()) {
      return input;
    }
    return distinct
        ? new Rel.Aggregate(input, assignments, List.of())
        : new Rel.Compute(input, assignments);
  }

  private Rel limit(Rel input, List<Ordering> order, UnaryOperator<Rel> afterSort) {
    RowCounts counts = new RowCounts(limits, scope);
    Rel rel = input;
    if (limits.withTies() && order.isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
    }
    if (!counts.areConstant()) {
      return limitByNumbering(afterSort.apply(input), order, counts);
    }
    long offset = counts.offset();
    long count = counts.count();
    if (limits.withTies() && count > 0) {
      Variable rank = new Variable("rank", SqlType.BIGINT);
      rel =
          Windows.numbering(
              afterSort.apply(rel), "rank", new Windows.Arrangement(List.of(), order), rank);
      rel =
          new Rel.Sort(
              new Rel.Filter(
                  rel,
                  Terms.compare("<=", rank, Terms.bigint(LongMath.saturatedAdd(offset, count)))),
              order);
      count = Long.MAX_VALUE;
    } else {
      rel = afterSort.apply(order.isEmpty() ? rel : new Rel.Sort(rel, order));
    }
    boolean limited = offset > 0 || count < Long.MAX_VALUE;
    return limited ? new Rel.Limit(rel, offset, count) : rel;
  }

  private Rel limitByNumbering(Rel input, List<Ordering> order, RowCounts counts) {
    Variable position = new Variable("position", SqlType.BIGINT);
    List<Rel.WindowValue> numbers =
        new ArrayList<>(List.of(Windows.number("row_number", position)));
    Variable rank = position;
    if (limits.withTies()) {
      rank = new Variable("rank", SqlType.BIGINT);
      numbers.add(Windows.number("rank", rank));
    }
    Rel rel = new Rel.Window(input, List.of(), order, numbers);
    return new Rel.Sort(
        counts.keep(rel, position, rank), List.of(new Ordering(position, false, false)));
  }
}
