package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.With;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A WITH query that is a UNION whose last operand reads the query itself. */
final class Recursion {
  private final With.Item item;
  private final Variable round = new Variable("round", SqlType.BOOLEAN);
  private final Output start;
  private boolean readsItself;

  private Recursion(With.Item item, Output start) {
    this.item = item;
    this.start = start;
  }

  /** Empty if the item has another form. */
  static Optional<Output> bind(With.Item item, Scope scope) {
    QueryExpression query = item.query();
    if (!query.equals(QueryExpression.of(query.body()))
        || !(query.body() instanceof QueryBody.SetOperation union)
        || (union.kind() != Rel.SetKind.UNION && union.kind() != Rel.SetKind.UNION_ALL)) {
      return Optional.empty();
    }
    List<QueryBody> first = union.operands().subList(0, union.operands().size() - 1);
    QueryBody body =
        first.size() == 1 ? first.getFirst() : new QueryBody.SetOperation(union.kind(), first);
    Output start =
        QueryBinder.typed(QueryExpression.of(body), scope).renamed(item.name(), item.columnNames());
    return new Recursion(item, start).withStep(union, scope);
  }

  private Optional<Output> withStep(QueryBody.SetOperation union, Scope scope) {
    Output step =
        QueryBinder.bind(
            QueryExpression.of(union.operands().getLast()),
            scope.with(scope.environment().with(item.name(), this::lastRound)));
    if (!readsItself) {
      return Optional.empty();
    }
    FileStars.requirePlaces(Terms.concat(start.fields(), step.fields()), "UNION");
    List<Variable> columns = QueryBinder.commonColumns("UNION", start, start.names(), step);
    if (!Terms.types(columns).equals(Terms.types(start.values()))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "recursive query \"%s\" has types %s in its non-recursive term but %s overall"
              .formatted(item.name(), Terms.types(start.values()), Terms.types(columns)));
    }
    boolean distinct = union.kind() == Rel.SetKind.UNION;
    if (distinct) {
      columns.forEach(scope.typing()::key);
    }
    Query next = QueryBinder.castColumns(step, columns, scope.typing()).computed().query();
    return Optional.of(
        Output.of(
            new Rel.Recursive(
                start.computed().query(),
                next,
                columns,
                round,
                distinct ? Rel.Repeat.UNION : Rel.Repeat.UNION_ALL),
            columns));
  }

  private Output lastRound() {
    if (readsItself) {
      throw new SqlException(
          SqlState.INVALID_RECURSION,
          "recursive reference to query \"" + item.name() + "\" must not appear more than once");
    }
    readsItself = true;
    List<Variable> columns =
        start.fields().stream()
            .map(field -> Variable.from(field.name(), field.value().type(), List.of(field.value())))
            .toList();
    return Output.of(
        new Rel.LastRound(round, columns, IntStream.range(0, columns.size()).boxed().toList()),
        columns);
  }
}
