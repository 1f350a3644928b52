package dev.lanternfish.sql.bind;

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
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A recursive WITH query, unrolled into a union of a fixed number of rounds. One more round fails
 * the statement if it still yields a row, so the result is complete or there is none.
 */
final class Recursion {
  /** Round n holds a copy of each round before it, so the rounds allowed depend on their size. */
  private static final int MAX_SOURCES = 250;

  private final With.Item item;
  private final Scope scope;
  private final Rel.SetKind kind;
  private final QueryExpression start;
  private final QueryExpression step;
  private int selfReferences;

  private Recursion(With.Item item, QueryBody.SetOperation union, Scope scope) {
    List<QueryBody> first = union.operands().subList(0, union.operands().size() - 1);
    this.item = item;
    this.scope = scope.with(scope.environment().madeRepeatable());
    this.kind = union.kind();
    this.start =
        QueryExpression.of(
            first.size() == 1 ? first.getFirst() : new QueryBody.SetOperation(kind, first));
    this.step = QueryExpression.of(union.operands().getLast());
  }

  /** Empty unless the item is a UNION whose last operand reads the item itself. */
  static Optional<Output> bind(With.Item item, Scope scope) {
    QueryExpression query = item.query();
    return query.equals(QueryExpression.of(query.body()))
            && query.body() instanceof QueryBody.SetOperation union
            && (union.kind() == Rel.SetKind.UNION || union.kind() == Rel.SetKind.UNION_ALL)
        ? new Recursion(item, union, scope).bind()
        : Optional.empty();
  }

  private Optional<Output> bind() {
    Findings findings = scope.findings();
    int volatileBefore = findings.volatileCalls();
    int sourcesBefore = findings.sources();
    int readsBefore = scope.columnReads();
    Output first = round(0);
    int choicesBefore = findings.arbitraryChoices();
    int outerReadsBefore = findings.outerReads();
    Output second = stepFrom(first);
    if (selfReferences == 0) {
      return Optional.empty();
    }
    // Under UNION a round here also sees old rows, which is the same only if rows are independent.
    boolean rowsInteract = kind == Rel.SetKind.UNION && findings.arbitraryChoices() > choicesBefore;
    if (findings.volatileCalls() > volatileBefore || rowsInteract) {
      throw SqlException.unsupported(
          "a recursive query with a volatile function, or with UNION and a window or LIMIT");
    }
    Optional<Output> iterated =
        kind == Rel.SetKind.UNION_ALL
            ? RowByRow.of(first, fitted(second, first), findings.outerReads() > outerReadsBefore)
            : Optional.empty();
    if (iterated.isPresent()) {
      return iterated.map(this::inRoundOrder);
    }
    // The planner copies every round again to remove a correlation.
    int rounds =
        scope.columnReads() > readsBefore ? 1 : roundsFor((findings.sources() - sourcesBefore) / 2);
    List<Output> parts =
        new ArrayList<>(List.of(numbered(first, 0), numbered(fitted(second, first), 1)));
    IntStream.rangeClosed(2, rounds).forEach(number -> parts.add(numbered(round(number), number)));
    parts.add(numbered(overflow(rounds), rounds + 1));
    return Optional.of(inRoundOrder(union(Rel.SetKind.UNION_ALL, parts)));
  }

  private static Output numbered(Output rows, int round) {
    return new Output(
        rows.rel(), Terms.concat(rows.fields(), List.of(new Field("round", Terms.integer(round)))));
  }

  /**
   * PostgreSQL yields the rows round by round, and a LIMIT without ORDER BY relies on that. Under
   * UNION, a row belongs to the first round that has it.
   */
  private Output inRoundOrder(Output all) {
    Term round = all.values().getLast();
    Output rows = new Output(all.rel(), all.fields().subList(0, all.fields().size() - 1));
    if (kind == Rel.SetKind.UNION) {
      List<Assignment> keys =
          rows.fields().stream()
              .map(field -> Assignment.of(field.name(), scope.typing().key(field.value())))
              .toList();
      Variable first = new Variable("round", SqlType.INTEGER);
      Rel.AggregateValue least =
          new Rel.AggregateValue(first, "min", List.of(round), false, null, List.of());
      rows =
          Output.of(
              new Rel.Aggregate(all.rel(), keys, List.of(least)),
              keys.stream().map(Assignment::variable).toList());
      round = first;
    }
    return rows.over(new Rel.Sort(rows.rel(), List.of(new Ordering(round, false, false))));
  }

  private int roundsFor(int sourcesInARound) {
    int cost = sourcesInARound * (kind == Rel.SetKind.UNION ? 2 : 1);
    int rounds = 1;
    while (cost * (rounds + 3) * (rounds + 4) / 2 <= MAX_SOURCES) {
      rounds++;
    }
    return rounds;
  }

  private Output round(int number) {
    Output rows = QueryBinder.typed(start, scope).renamed(item.name(), item.columnNames());
    for (int i = 0; i < number; i++) {
      rows = fitted(stepFrom(rows), rows);
    }
    return rows;
  }

  private Output stepFrom(Output previous) {
    selfReferences = 0;
    Supplier<Output> self =
        () -> {
          if (++selfReferences > 1) {
            throw new SqlException(
                SqlState.INVALID_RECURSION,
                "recursive reference to query \""
                    + item.name()
                    + "\" must not appear more than once");
          }
          return previous;
        };
    return QueryBinder.bind(step, scope.with(scope.environment().with(item.name(), self)));
  }

  /** A round's rows under the names and types of the first. */
  private Output fitted(Output rows, Output shape) {
    List<Variable> common = QueryBinder.commonColumns("UNION", shape, shape.names(), rows);
    if (!Terms.types(common).equals(Terms.types(shape.values()))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "recursive query \"%s\" has types %s in its non-recursive term but %s overall"
              .formatted(item.name(), Terms.types(shape.values()), Terms.types(common)));
    }
    return QueryBinder.castColumns(rows, common, scope.typing())
        .renamed(item.name(), shape.names());
  }

  /** No rows, or a failure. Its columns fail too, so no filter on them can hide that. */
  private Output overflow(int rounds) {
    Output extra = round(rounds + 1);
    if (kind == Rel.SetKind.UNION) {
      Output known =
          union(
              Rel.SetKind.UNION_ALL,
              IntStream.rangeClosed(0, rounds).mapToObj(this::round).toList());
      extra = union(Rel.SetKind.EXCEPT, List.of(extra, known));
    }
    String message =
        "recursive query \"%s\" needs more than %d rounds, which is not supported"
            .formatted(item.name(), rounds);
    Variable count = new Variable("rows", SqlType.BIGINT);
    Rel counted = new Rel.Aggregate(extra.rel(), List.of(), List.of(Grouping.countRows(count)));
    Term any = Terms.compare(">", count, Terms.bigint(0));
    Function<SqlType, Term> failure =
        type ->
            Terms.choose(
                List.of(any, Terms.failure(SqlState.FEATURE_NOT_SUPPORTED, message, type)),
                Terms.nullOf(type));
    return extra
        .over(new Rel.Filter(counted, failure.apply(SqlType.BOOLEAN)))
        .withValues(Terms.types(extra.values()).stream().map(failure).toList());
  }

  private Output union(Rel.SetKind operator, List<Output> parts) {
    List<Variable> variables =
        parts.getFirst().fields().stream()
            .map(field -> new Variable(field.name(), field.value().type()))
            .toList();
    return QueryBinder.combine(operator, parts, variables, scope.typing());
  }
}
