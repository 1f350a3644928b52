package dev.lanternfish.engine.query;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.sql.BoundStatement;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Recognises and computes the statements whose rows are spelled out in their own text. */
public final class LiteralRows {
  private LiteralRows() {}

  /** An INSERT that reads no table and calls no model. */
  public static boolean isInsertOf(BoundStatement statement) {
    return !(statement instanceof BoundStatement.Rows)
        && isMadeOf(statement.query(), Integer.MAX_VALUE, LiteralRows::isLocal);
  }

  /** A query of one row, in which every value is already known. */
  static boolean isListOfConstants(BoundStatement statement) {
    return statement instanceof BoundStatement.Rows rows
        && isMadeOf(
            rows.query(), 1, term -> term instanceof Term.Literal || term instanceof Variable);
  }

  /** The rows of such an INSERT. Planning and starting a task for them would take far longer. */
  public static Page compute(Query query, StatementContext context) {
    List<Variable> columns = new ArrayList<>();
    return project(compute(query.rel(), columns, context), columns, query.outputs(), context);
  }

  private static Page compute(Rel rel, List<Variable> columns, StatementContext context) {
    if (rel instanceof Rel.Compute compute) {
      Page input = compute(compute.input(), columns, context);
      Page wider =
          project(
              input,
              columns,
              Stream.concat(columns.stream(), compute.assignments().stream().map(Assignment::value))
                  .toList(),
              context);
      compute.assignments().forEach(assignment -> columns.add(assignment.variable()));
      return wider;
    }
    Rel.Rows values = (Rel.Rows) rel;
    columns.addAll(values.variables());
    return Values.page(
        Terms.types(columns),
        values.rows().stream()
            .map(
                row ->
                    row.stream()
                        .map(
                            term -> ConstantFolder.evaluate(Terms.toExpr(term, List.of()), context))
                        .toList())
            .toList());
  }

  private static Page project(
      Page page, List<Variable> columns, List<Term> terms, StatementContext context) {
    // A plain INSERT only picks its values, which is done sooner than an evaluator is built.
    if (columns.containsAll(terms)) {
      return page.getColumns(terms.stream().mapToInt(columns::indexOf).toArray());
    }
    return new PageProcessor(
            null, terms.stream().map(term -> Terms.toExpr(term, columns)).toList(), context)
        .process(page);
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
