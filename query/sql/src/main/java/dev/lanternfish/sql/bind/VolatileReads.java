package dev.lanternfish.sql.bind;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The tables that a statement reads through volatile functions. In PostgreSQL such a function sees
 * the rows that its statement has written so far. Here it cannot, so a write fails at its second
 * row if any call reads what it changes. Only a call that PostgreSQL is certain to make once,
 * before the first row is written, is allowed ({@link FirstSubqueries}).
 */
final class VolatileReads {
  /** A scan, with a variable for each of the table's first columns. */
  record Read(QualifiedName table, List<? extends Term> columns) {}

  /** A point in the binding, by the lengths that the three lists had. */
  record Mark(int reads, int calls, int shared) {}

  /**
   * @param body the subqueries by which it is found in the bound statement
   * @param repeated whether it may be made for each row, wherever it stands
   * @param watermark whether it only may be volatile, and reads no more than a greatest value
   */
  private record Call(
      List<Term.Subquery> body, List<Read> reads, boolean repeated, boolean watermark) {}

  private final List<Read> reads = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();

  /** The calls of a WITH query, again for each reading of it. */
  private final List<Call> shared = new ArrayList<>();

  private final Set<Term> columnsRead;
  private Predicate<Read> seesWrite = _ -> false;
  private Predicate<Call> isMadeFirst = _ -> false;
  private final Set<String> doubted = new TreeSet<>();

  VolatileReads(Set<Term> columnsRead) {
    this.columnsRead = columnsRead;
  }

  void note(Read read) {
    reads.add(read);
  }

  Mark mark() {
    return new Mark(reads.size(), calls.size(), shared.size());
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
  void noteCall(
      Mark mark,
      String name,
      FunctionDefinition function,
      Clause clause,
      List<Term> arguments,
      Term value) {
    boolean usesRow = arguments.stream().flatMap(Terms::inputs).findAny().isPresent();
    boolean watermark =
        !function.unstable()
            && !usesRow
            && (!function.unconfirmed() || readsOnlyGreatest(function))
            && callsSince(mark).stream().allMatch(Call::watermark);
    boolean unstable = function.unstable() || function.unconfirmed();
    List<Read> read = unstable ? readsSince(mark) : readsOf(callsSince(mark).stream());
    callsSince(mark).clear();
    // A condition on the newest row so far can only mean the table as it was.
    if (watermark && (clause == Clause.WHERE || clause == Clause.JOIN || clause == Clause.HAVING)) {
      return;
    }
    if (function.unconfirmed() && !read.isEmpty()) {
      doubted.add(name);
    }
    if (!read.isEmpty()) {
      // PostgreSQL moves a stable call out of its subquery, with any volatile call inside it.
      boolean repeated = !unstable || usesRow;
      List<Term.Subquery> body =
          Terms.inputs(value)
              .filter(Term.Subquery.class::isInstance)
              .map(Term.Subquery.class::cast)
              .toList();
      calls.add(new Call(body, read, repeated, watermark));
    }
  }

  private static boolean readsOnlyGreatest(FunctionDefinition function) {
    Set<String> words = SqlParser.words(function.sql());
    return Collections.disjoint(words, Set.of("count", "sum"))
        && (!Collections.disjoint(words, Set.of("max", "desc"))
            || StatementParser.parsePlaced(function.sql()).mentions().isEmpty());
  }

  private String advice() {
    return doubted.isEmpty()
        ? "declare the function STABLE"
        : "declare the function STABLE (again, for %s of an earlier release)"
            .formatted(String.join(" and ", doubted));
  }

  /** Notes that the query bound since the mark uses a column of one around it. */
  void noteCorrelated(Mark mark) {
    callsSince(mark).replaceAll(call -> new Call(call.body(), call.reads(), true, false));
  }

  /** What notes a further use of the view bound since the mark. PostgreSQL runs it for each use. */
  Runnable repetition(Mark mark) {
    List<Read> read = readsSince(mark);
    List<Read> called = readsOf(callsSince(mark).stream());
    return () -> {
      reads.addAll(read);
      calls.add(new Call(List.of(), called, true, false));
    };
  }

  /**
   * What notes a reading of the WITH query bound since the mark. PostgreSQL runs it when it is
   * first read.
   */
  Runnable sharing(Mark mark) {
    List<Call> called = calledSince(mark);
    return () -> shared.addAll(called);
  }

  private List<Call> calledSince(Mark mark) {
    return Stream.concat(callsSince(mark).stream(), shared.stream().skip(mark.shared()))
        .distinct()
        .toList();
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
    Supplier<FirstSubqueries> first = Suppliers.memoize(() -> new FirstSubqueries(written));
    isMadeFirst = call -> !call.repeated() && call.body().stream().anyMatch(first.get()::contains);
    if (calls.stream().filter(this::seesWrite).allMatch(isMadeFirst)) {
      return rows;
    }
    Variable number = new Variable("row_number", SqlType.BIGINT);
    Term refusal =
        Terms.failure(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a write of several rows through a volatile function that reads \"%s\" is not supported: %s if it is to see none of them"
                .formatted(table.name(), advice()),
            SqlType.BOOLEAN);
    return new Rel.Filter(
        Windows.numbering(
            rows, "row_number", new Windows.Arrangement(List.of(), List.of()), number),
        Terms.choose(List.of(Terms.compare("=", number, Terms.bigint(1)), Terms.TRUE), refusal));
  }

  /** RETURNING, bound since the mark, would see even the first row of the guarded write. */
  void refuseInReturning(Mark mark, Target target) {
    if (calledSince(mark).stream().filter(this::seesWrite).anyMatch(isMadeFirst.negate())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "RETURNING a volatile function that reads \"%s\" is not supported: %s if it is to see the table as it was"
              .formatted(target.table().name().name(), advice()));
    }
  }

  private boolean seesWrite(Call call) {
    return call.reads().stream().anyMatch(seesWrite);
  }
}
