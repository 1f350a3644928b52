package dev.lanternfish.engine.query;

import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Recognises the statements whose rows are spelled out in their own text. */
final class LiteralRows {
  private LiteralRows() {}

  /** An INSERT that reads no table and calls no model. */
  static boolean isInsertOf(BoundStatement statement) {
    return statement instanceof BoundStatement.Append append
        && isMadeOf(append.query(), Integer.MAX_VALUE, LiteralRows::isLocal);
  }

  /** A query of one row, in which every value is already known. */
  static boolean isListOfConstants(BoundStatement statement) {
    return statement instanceof BoundStatement.Rows rows
        && isMadeOf(
            rows.query(), 1, term -> term instanceof Term.Literal || term instanceof Variable);
  }

  private static boolean isMadeOf(Query query, int maxRows, Predicate<Term> allowed) {
    Rel rel = query.rel();
    List<Term> terms = new ArrayList<>(query.outputs());
    while (rel instanceof Rel.Compute compute) {
      compute.assignments().forEach(assignment -> terms.add(assignment.value()));
      rel = compute.input();
    }
    return rel instanceof Rel.Rows values
        && values.rows().size() <= maxRows
        && Stream.concat(terms.stream(), values.rows().stream().flatMap(List::stream))
            .allMatch(allowed);
  }

  private static boolean isLocal(Term term) {
    return !(term instanceof Term.Subquery || term instanceof Term.ModelAnswer)
        && term.arguments().stream().allMatch(LiteralRows::isLocal);
  }
}
