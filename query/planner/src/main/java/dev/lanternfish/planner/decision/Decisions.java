package dev.lanternfish.planner.decision;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.sql.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The changes of a write, each named by what it is made from and not by its new values. So the
 * names can be computed without the calls, random answers and times that go into those values.
 */
public final class Decisions {
  private final List<Term> outputs;
  private final Rel rel;
  private final Candidates candidates;
  private final Term action;
  private final Term key;
  private final Term grounds;
  private final Term change;
  private final Purchases purchases;

  public Decisions(BoundStatement write) {
    outputs = write.query().outputs();
    rel = withSharedInPlace(write.query().rel());
    candidates = new Candidates(rel);
    List<Variable> row = oldRow(write);
    var inputs = new Inputs(candidates, row);
    List<Term> overwritten = new ArrayList<>();
    Term deletes = Logic.FALSE;
    Term inserts = Logic.TRUE;
    List<Term> values = outputs;
    if (write instanceof BoundStatement.Rewrite rewrite) {
      inserts = Logic.isNull(outputs.getFirst());
      deletes = outputs.get(2);
      values = rewrite.newRow();
    }
    for (int i = 0; i < values.size(); i++) {
      Term value = values.get(i);
      if (i >= row.size()) {
        inputs.add(value);
      } else if (!value.equals(row.get(i))) {
        inputs.add(assigned(value, row.get(i)));
        if (isOverwritten(value, row.get(i), write)) {
          overwritten.add(row.get(i));
        }
      }
    }
    action =
        Logic.choose(
            deletes, text("delete"), Logic.choose(inserts, text("insert"), text("update")));
    key = key(write, row, inserts);
    Term read = Hashes.of(inputs.all());
    change =
        Hashes.of(
            List.of(action, read, Logic.choose(deletes, Hashes.of(row), Hashes.of(overwritten))));
    grounds =
        overwritten.size() == 1
            ? Logic.choose(deletes, change, Hashes.of(List.of(action, read)))
            : change;
    purchases = new Purchases(candidates, change);
  }

  /**
   * Yields the label, and five texts for each change that the write may make:
   *
   * <ul>
   *   <li>the action: insert, update or delete;
   *   <li>the key: a hash of the columns by which its row is joined, in an old or inserted row;
   *   <li>the grounds, which are the same as the change, but that they leave out the old value of
   *       an update's only column. Whoever has set that column since has superseded the update;
   *   <li>the questions, if it {@link #canNarrow}: hashes of what its calls are made from;
   *   <li>the change: a hash of the action, of all that is read for it, and of what it destroys.
   * </ul>
   */
  public Query list(String label) {
    return list(label, purchases, new SortedLists());
  }

  /**
   * A part of the list, with all the changes that have one of these questions.
   *
   * @param questions has one column
   */
  public Query list(String label, ScanSource questions) {
    return list(label, purchases.narrowedTo(questions), new SortedLists());
  }

  private Query list(String label, Purchases rows, SortedLists sorted) {
    List<Assignment> columns =
        Stream.of(text(label), action, key, grounds, rows.questions(), change)
            .map(term -> Assignment.of("column", term))
            .toList();
    return new Query(
        sorted.apply(new Rel.Compute(rows.rel(), columns)),
        columns.stream().<Term>map(Assignment::variable).toList());
  }

  /** It cannot if its own run may list a group's rows in another order. */
  public boolean canLeaveOut() {
    var sorted = new SortedLists();
    var _ = list("", purchases, sorted);
    return !sorted.found();
  }

  /** Whether the list needs answers as values, as under DISTINCT, and not only as conditions. */
  public boolean buysValues() {
    return purchases.exist();
  }

  /** Whether it can list the changes that have given questions, and buy no values for others. */
  public boolean canNarrow() {
    return purchases.goRowByRow();
  }

  /** Whether the list is the same each time, and buys no answer that the write would not. */
  public boolean areRepeatable() {
    return candidates.repeat(List.of(action, change), outputs);
  }

  /**
   * The write's own query, without some of its changes.
   *
   * @param changes has one column, with their hashes
   */
  public Query without(ScanSource changes) {
    var excluded = new Variable("excluded", SqlType.TEXT);
    Assignment own = Assignment.of("change", change);
    return new Query(
        new Rel.Join(
            JoinKind.ANTI,
            new Rel.Compute(rel, List.of(own)),
            new Rel.Scan(changes, List.of(excluded), List.of(0)),
            Logic.compare(own.variable(), "=", excluded)),
        outputs);
  }

  /** The columns of the row that is updated or deleted. */
  private List<Variable> oldRow(BoundStatement write) {
    if (!(write instanceof BoundStatement.Rewrite rewrite)) {
      return List.of();
    }
    return Rels.nodes(rel).stream()
        .filter(
            node -> node instanceof Rel.Scan scan && scan.variables().contains(outputs.getFirst()))
        .findFirst()
        .map(scan -> ((Rel.Scan) scan).variables().subList(0, rewrite.table().columns().size()))
        .orElse(List.of());
  }

  /** A column is left out if an inserted row would need a call or a draw for it. */
  private Term key(BoundStatement write, List<Variable> row, Term inserts) {
    List<Term> values = new ArrayList<>();
    for (Variable column : JoinColumns.of(row, new Query(rel, outputs))) {
      var rewrite = (BoundStatement.Rewrite) write;
      Term value =
          rewrite.inserted().isEmpty() ? column : rewrite.newRow().get(row.indexOf(column));
      if (!Terms.hasCalls(value) && !candidates.isDrawn(value)) {
        values.add(Logic.choose(inserts, value, column));
      }
    }
    return Hashes.of(values);
  }

  /** A MERGE chooses among new values and the old one, which it does not thereby read. */
  private static Term assigned(Term value, Variable old) {
    if (!keeps(value, old)) {
      return value;
    }
    List<Term> parts = new ArrayList<>(value.arguments());
    parts.set(parts.size() - 1, Terms.nullOf(old.type()));
    return new Term.Special(Expr.Form.CASE, parts, value.type());
  }

  private static boolean keeps(Term value, Variable old) {
    return Logic.is(value, Expr.Form.CASE) && value.arguments().getLast().equals(old);
  }

  /** It is not if a MERGE gives it a value only in the rows that it inserts. */
  private static boolean isOverwritten(Term value, Variable old, BoundStatement write) {
    int inserts = ((BoundStatement.Rewrite) write).inserted().size();
    return !keeps(value, old) || value.arguments().size() / 2 > inserts;
  }

  /**
   * Puts each view or WITH query that is read once, and not for each row, in its reader's place.
   */
  private static Rel withSharedInPlace(Rel root) {
    List<Rel.Shared> readers =
        SharedQueries.relations(root).stream()
            .flatMap(each -> SharedQueries.readers(each).stream())
            .toList();
    return inline(root, readers);
  }

  private static Rel inline(Rel rel, List<Rel.Shared> readers) {
    return switch (rel) {
      case Rel.Shared reader
          when readers.stream().filter(other -> other.query().equals(reader.query())).count()
              == 1 ->
          SharedQueries.copyFor(reader, inline(reader.query().rel(), readers));
      case Rel.Join join when Rels.isLateral(join) ->
          Rels.rejoin(join, inline(join.left(), readers), join.right());
      case Rel.Recursive _ -> rel;
      default -> Rels.mapInputs(rel, input -> inline(input, readers));
    };
  }

  private static Term text(String value) {
    return new Term.Literal(SqlType.TEXT, value);
  }
}
