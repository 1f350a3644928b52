package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Change.MergeClause;
import dev.lanternfish.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * MERGE, as a union of two parts. Matched rows are rewritten file by file. Source rows to insert
 * are found against the whole table, since their match may lie in a file that does not change.
 */
final class MergeBinder {
  private static final Term NO_ACTION = Terms.integer(0);

  private final Target target;
  private final StoredRows rows;
  private final Source source;
  private final Term on;
  private final List<MergeClause> clauses;
  private final Scope scope;

  /** The number, from 1, of the clause that changes a row, or 0. */
  private final Assignment action;

  /** One part, with its own copy of the target and the source. */
  private MergeBinder(Change.Merge merge, Scope outer, boolean matched) {
    Findings findings = outer.findings();

    this.target = Target.of(merge, outer.environment());
    this.rows = StoredRows.scan(target, merge);
    this.source =
        StoredRows.repeatably(findings, () -> new FromBinder(outer).bind(List.of(merge.source())));
    Scope both = outer.inner(rows.source().with(source, rows.all()), Clause.JOIN);
    this.on = StoredRows.repeatably(findings, () -> both.condition(merge.on(), "JOIN/ON"));
    this.clauses = matched ? merge.matched() : merge.notMatched();
    this.scope = matched ? both : outer.inner(source, Clause.JOIN);
    this.action = Assignment.of("action", StoredRows.repeatably(findings, this::chooseAction));
  }

  /** The queries of one part, shaped as in {@link BoundStatement.Rewrite}. */
  private record Part(Query changes, Function<List<String>, Query> contents) {}

  static BoundStatement bind(Change.Merge merge, Scope root) {
    Scope outer = CommonTable.define(merge.with(), root.with(root.environment().madeRepeatable()));
    List<Part> parts = new ArrayList<>();
    if (!merge.matched().isEmpty()) {
      parts.add(new MergeBinder(merge, outer, true).matchedPart());
    }
    if (!merge.notMatched().isEmpty()) {
      parts.add(new MergeBinder(merge, outer, false).insertedPart());
    }
    return new BoundStatement.Rewrite(
        Target.of(merge, outer.environment()).table(),
        union(parts.stream().map(Part::changes).toList()),
        files -> union(parts.stream().map(part -> part.contents().apply(files)).toList()));
  }

  private static Query union(List<Query> queries) {
    if (queries.size() == 1) {
      return queries.getFirst();
    }
    List<Variable> variables =
        queries.getFirst().outputs().stream()
            .map(output -> new Variable("merged", output.type()))
            .toList();
    return new Query(
        new Rel.SetOperation(Rel.SetKind.UNION_ALL, queries, variables), List.copyOf(variables));
  }

  private Term chooseAction() {
    List<Term> branches = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      branches.add(Terms.holds(scope.condition(clauses.get(i).condition(), "WHEN")));
      branches.add(
          clauses.get(i).action() instanceof Change.DoNothing ? NO_ACTION : Terms.integer(i + 1));
    }
    return Terms.choose(branches, NO_ACTION);
  }

  private Term isAction(int clause) {
    return Terms.compare("=", action.variable(), Terms.integer(clause + 1));
  }

  private Rel acting(Rel input) {
    return new Rel.Filter(
        new Rel.Compute(input, List.of(action)), Terms.compare("<>", action.variable(), NO_ACTION));
  }

  private Part insertedPart() {
    List<List<Term>> branches = emptyBranches();
    for (int i = 0; i < clauses.size(); i++) {
      if (clauses.get(i).action()
          instanceof Change.InsertRow(List<String> names, List<Expression> written)) {
        target.check(Privilege.INSERT);
        List<ColumnDefinition> columns = target.inserted(names, written.size());
        Scope inValues = scope.in(Clause.VALUES);
        List<Term> row =
            target.row(
                columns,
                IntStream.range(0, written.size())
                    .mapToObj(at -> target.value(columns.get(at), written.get(at), inValues))
                    .toList());
        for (int column = 0; column < row.size(); column++) {
          branches.get(column).addAll(List.of(isAction(i), row.get(column)));
        }
      }
    }
    rows.checkReadable();
    Rel inserted =
        acting(
            new Rel.Filter(source.rel(), Terms.not(Terms.exists(new Rel.Filter(rows.all(), on)))));
    List<Term> values =
        choose(
            branches,
            target.columns().stream().map(column -> Terms.nullOf(column.type())).toList());
    return new Part(
        StoredRows.countByFile(inserted, Terms.text(null)), _ -> new Query(inserted, values));
  }

  private Part matchedPart() {
    List<List<Term>> branches = emptyBranches();
    List<Term> deleted = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      Term applies = isAction(i);
      if (clauses.get(i).action() instanceof Change.UpdateRow update) {
        target.check(Privilege.UPDATE);
        target
            .assignments(update.assignments(), scope)
            .forEach(
                (column, value) ->
                    branches.get(target.columns().indexOf(column)).addAll(List.of(applies, value)));
      } else if (clauses.get(i).action() instanceof Change.DeleteRow) {
        target.check(Privilege.DELETE);
        deleted.add(applies);
      }
    }
    rows.checkReadable();
    Rel changed = acting(new Rel.Join(JoinKind.INNER, rows.all(), source.rel(), on));
    List<Term> values = choose(branches, rows.values());
    return new Part(
        StoredRows.countByFile(changed, rows.file()),
        files -> new Query(survivors(files, Terms.or(deleted)), values));
  }

  /**
   * Each row of the files once, beside the one source row that changes it, unless that deletes it.
   */
  private Rel survivors(List<String> files, Term deleted) {
    Variable number = new Variable("row", SqlType.BIGINT);
    Assignment matched = Assignment.of("matched", Terms.TRUE);
    Rel rel =
        new Rel.Join(
            JoinKind.LEFT,
            rows.numberedInFiles(files, number),
            new Rel.Compute(source.rel(), List.of(matched)),
            on);
    Term ifMatched = Terms.choose(List.of(matched.variable(), action.value()), NO_ACTION);
    rel = new Rel.Compute(rel, List.of(new Assignment(action.variable(), ifMatched)));

    // Pairs with an action come first, so a second one of them means a second change.
    Variable rank = new Variable("match", SqlType.BIGINT);
    List<Ordering> actingFirst = List.of(new Ordering(action.variable(), true, false));
    rel =
        Windows.numbering(
            rel,
            "row_number",
            new Windows.Arrangement(List.of(rows.file(), number), actingFirst),
            rank);
    Term twice =
        Terms.failure(
            SqlState.CARDINALITY_VIOLATION,
            "MERGE command cannot affect row a second time",
            SqlType.BOOLEAN);
    Term first = Terms.compare("=", rank, Terms.bigint(1));
    Term acts = Terms.compare("<>", action.variable(), NO_ACTION);
    return new Rel.Filter(
        rel, Terms.choose(List.of(first, Terms.not(deleted), acts, twice), Terms.FALSE));
  }

  private List<List<Term>> emptyBranches() {
    return target.columns().stream().<List<Term>>map(_ -> new ArrayList<>()).toList();
  }

  private static List<Term> choose(List<List<Term>> branches, List<Term> otherwise) {
    return IntStream.range(0, branches.size())
        .mapToObj(i -> Terms.choose(branches.get(i), otherwise.get(i)))
        .toList();
  }
}
