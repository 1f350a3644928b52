package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The tables that a statement reads through volatile functions. In PostgreSQL such a function sees
 * the rows that its statement has written so far. Here it cannot, so a write fails at its second
 * row if any call reads what it changes. Two kinds of call are allowed: a watermark, and one that
 * is made once, before the first row is written ({@link FirstSubqueries}).
 */
final class VolatileReads {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  /** A scan, with a variable for each of the table's first columns. */
  record Read(QualifiedName table, List<Variable> columns) {}

  /** A point in the binding, by the number of reads, calls and totals before it. */
  record Mark(int reads, int calls, int totals) {}

  private enum Use {
    /** Its place in the bound statement decides how often it is made. */
    PLAIN,
    /** The same for one that counts or sums up rows. That is a limit, and never a watermark. */
    TOTAL,
    /** Compared with a column in WHERE, and documented to read the snapshot. */
    WATERMARK,
    /** It may be made for each row, wherever it stands. */
    REPEATED
  }

  /**
   * @param body the subqueries by which it is found in the bound statement
   */
  private record Call(List<Term.Subquery> body, List<Read> reads, Use use) {
    Call usedAs(Use other) {
      return new Call(body, reads, other);
    }
  }

  private final List<Read> reads = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final Set<Term> columnsRead;
  private Predicate<Read> seesWrite = _ -> false;
  private int totals;

  VolatileReads(Set<Term> columnsRead) {
    this.columnsRead = columnsRead;
  }

  void note(Read read) {
    reads.add(read);
  }

  void noteAggregate(String function) {
    if (!function.equals("max") && !function.equals("min")) {
      totals++;
    }
  }

  /** An ARRAY, EXISTS or IN can count rows too, unless it only chooses those of its query. */
  void noteSubqueryOfManyRows(Clause clause) {
    if (clause != Clause.WHERE && clause != Clause.JOIN) {
      totals++;
    }
  }

  void noteOffset() {
    totals++;
  }

  Mark mark() {
    return new Mark(reads.size(), calls.size(), totals);
  }

  private List<Read> readsSince(Mark mark) {
    return reads.subList(mark.reads(), reads.size()).stream().distinct().toList();
  }

  private List<Call> callsSince(Mark mark) {
    return calls.subList(mark.calls(), calls.size());
  }

  private static List<Read> readsOf(Stream<Call> calls) {
    return calls.flatMap(call -> call.reads().stream()).distinct().toList();
  }

  /** Notes a call whose body was bound since the mark. It stands for the calls in that body too. */
  void noteCall(Mark mark, FunctionDefinition function, List<Term> arguments, Term value) {
    List<Read> read = function.unstable() ? readsSince(mark) : readsOf(callsSince(mark).stream());
    callsSince(mark).clear();
    if (!read.isEmpty()) {
      // PostgreSQL moves a stable call out of its subquery, with any volatile call inside it.
      boolean repeated =
          !function.unstable() || arguments.stream().flatMap(Terms::inputs).findAny().isPresent();
      List<Term.Subquery> body =
          Terms.inputs(value)
              .filter(Term.Subquery.class::isInstance)
              .map(Term.Subquery.class::cast)
              .toList();
      Use single = totals > mark.totals() ? Use.TOTAL : Use.PLAIN;
      calls.add(new Call(body, read, repeated ? Use.REPEATED : single));
    }
  }

  /** Notes that the query bound since the mark uses a column of one around it. */
  void noteCorrelated(Mark mark) {
    callsSince(mark).replaceAll(call -> call.usedAs(Use.REPEATED));
  }

  /** Notes a part of a WHERE clause that was bound since the mark. */
  void noteCondition(Mark mark, Expression part) {
    boolean comparesColumn =
        switch (part) {
          case Expression.Infix(String operator, Expression left, Expression right) ->
              COMPARISONS.contains(operator) && (isColumn(left) || isColumn(right));
          case Expression.Between between -> isColumn(between.operand());
          default -> false;
        };
    if (comparesColumn) {
      callsSince(mark)
          .replaceAll(call -> call.use() == Use.PLAIN ? call.usedAs(Use.WATERMARK) : call);
    }
  }

  private static boolean isColumn(Expression operand) {
    return operand instanceof Expression.ColumnName
        || (operand instanceof Expression.Cast cast && isColumn(cast.operand()));
  }

  /** What notes a further use of the view bound since the mark. PostgreSQL runs it for each use. */
  Runnable repetition(Mark mark) {
    List<Read> read = readsSince(mark);
    List<Read> called =
        readsOf(callsSince(mark).stream().filter(call -> call.use() != Use.WATERMARK));
    int summed = totals - mark.totals();
    return () -> {
      totals += Math.min(summed, 1);
      reads.addAll(read);
      calls.add(new Call(List.of(), called, Use.PLAIN));
    };
  }

  /** Guards rows that are added or deleted, with the values that {@code written} gives them. */
  Rel guardRows(Rel rows, Query written, Target target) {
    return guard(rows, written, target, _ -> true);
  }

  /** Guards rows in which these columns are set. */
  Rel guardUpdates(Rel rows, Query written, Target target, Collection<ColumnDefinition> assigned) {
    List<Integer> positions = assigned.stream().map(target.columns()::indexOf).toList();
    return guard(
        rows,
        written,
        target,
        read ->
            positions.stream()
                .anyMatch(
                    i -> i < read.columns().size() && columnsRead.contains(read.columns().get(i))));
  }

  private Rel guard(Rel rows, Query written, Target target, Predicate<Read> readsChange) {
    QualifiedName table = target.table().name();
    seesWrite = read -> read.table().equals(table) && readsChange.test(read);
    List<Call> seeing =
        calls.stream().filter(call -> call.use() != Use.WATERMARK && seesWrite(call)).toList();
    if (seeing.isEmpty() || areMadeFirst(seeing, new FirstSubqueries(written))) {
      return rows;
    }
    Variable number = new Variable("row_number", SqlType.BIGINT);
    Term refusal =
        Terms.failure(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a write of several rows through a volatile function that reads \"%s\" is not supported: declare the function STABLE if it is to see none of them"
                .formatted(table.name()),
            SqlType.BOOLEAN);
    return new Rel.Filter(
        Windows.numbering(
            rows, "row_number", new Windows.Arrangement(List.of(), List.of()), number),
        Terms.choose(List.of(Terms.compare("=", number, Terms.bigint(1)), Terms.TRUE), refusal));
  }

  /** RETURNING, bound since the mark, would see even the first row of the guarded write. */
  void refuseInReturning(Mark mark, Target target) {
    if (callsSince(mark).stream().anyMatch(this::seesWrite)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "RETURNING a volatile function that reads \"%s\" is not supported: declare the function STABLE if it is to see the table as it was"
              .formatted(target.table().name().name()));
    }
  }

  private boolean seesWrite(Call call) {
    return call.reads().stream().anyMatch(seesWrite);
  }

  private static boolean areMadeFirst(List<Call> calls, FirstSubqueries first) {
    return calls.stream()
        .allMatch(
            call -> call.use() != Use.REPEATED && call.body().stream().anyMatch(first::contains));
  }
}
