package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The tables that a statement reads through volatile functions. In PostgreSQL such a function sees
 * the rows that its statement has written so far. Here it cannot, so a second row is refused.
 */
final class VolatileReads {
  /** A scan, with a variable for each of the table's first columns. */
  record Read(QualifiedName table, List<Variable> columns) {}

  /**
   * A subquery in the body of a volatile function.
   *
   * @param correlated whether the call's arguments use a column
   */
  private record Call(Term.Subquery subquery, boolean correlated, List<Read> reads) {}

  private final List<Read> all = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final Set<Term> columnsRead;

  VolatileReads(Set<Term> columnsRead) {
    this.columnsRead = columnsRead;
  }

  void note(Read read) {
    all.add(read);
  }

  int count() {
    return all.size();
  }

  /** The distinct reads since there were so many. */
  List<Read> since(int count) {
    return all.subList(count, all.size()).stream().distinct().toList();
  }

  /** Notes a call whose body has this value, and made the reads since there were so many. */
  void noteCall(Term value, boolean correlated, int count) {
    List<Read> reads = since(count);
    Terms.inputs(value)
        .forEach(
            part -> {
              if (part instanceof Term.Subquery subquery) {
                calls.add(new Call(subquery, correlated, reads));
              }
            });
  }

  /** Guards rows that are added to the target, with the values that {@code written} gives them. */
  Rel guardInserts(Rel rows, Query written, Target target) {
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

  private Rel guard(Rel rows, Query written, Target target, Predicate<Read> seesWrite) {
    QualifiedName table = target.table().name();
    List<Call> seeing =
        calls.stream()
            .filter(
                call ->
                    call.reads().stream()
                        .filter(read -> read.table().equals(table))
                        .anyMatch(seesWrite))
            .toList();
    if (seeing.isEmpty() || !anyRepeats(seeing, new RepeatedSubqueries(written))) {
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

  private static boolean anyRepeats(List<Call> calls, RepeatedSubqueries write) {
    return calls.stream()
        .anyMatch(
            call ->
                call.correlated() ? write.uses(call.subquery()) : write.repeats(call.subquery()));
  }
}
