package dev.lanternfish.planner.refresh;

import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A view of groups that shows their keys. A row's trace is the size of its group. An edited row is
 * a new row, so a group is unchanged if it has no new row and still has that size. No deleted row
 * need be read.
 *
 * @param keyColumns the view's column for each key
 */
record TracedGroups(
    Query query,
    TracedSource source,
    List<Integer> answerColumns,
    Rel.Aggregate groups,
    List<Integer> keyColumns)
    implements TracedView {
  /** Less than any group's size. */
  private static final Term CHANGED = Terms.bigint(-1);

  @Override
  public Query all() {
    return over(groups.input());
  }

  private Query over(Rel members) {
    Rel.AggregateValue size = TracedView.bigintAggregate("count");
    Rel sized =
        new Rel.Aggregate(
            members,
            groups.keys(),
            Stream.concat(groups.calls().stream(), Stream.of(size)).toList());
    return new Query(
        Rels.rewrite(query.rel(), node -> node instanceof Rel.Aggregate ? sized : node),
        Stream.concat(
                query.outputs().stream(), Stream.of(Terms.nullOf(SqlType.TEXT), size.variable()))
            .toList());
  }

  @Override
  public Delta delta(SourceChanges changes, ScanSource view, Scratch scratch) {
    ScanSource changed = scratch.store("changed groups", changedKeys(changes, view)).orElse(null);
    if (changed == null) {
      return new Delta(Optional.empty(), over(new Rel.Filter(groups.input(), Logic.FALSE)));
    }
    var stored = new ViewRows(view);
    Query stale = stored.placesOf(withKeysIn(changed, stored.all(), keysOf(stored)));
    return new Delta(
        scratch.store("stale rows", stale).map(ViewRows::placesIn),
        over(withKeysIn(changed, groups.input(), groups.keyValues())));
  }

  @Override
  public Preview preview(SourceChanges changes, ScanSource view) {
    Rel added = source.replaceIn(groups.input(), source.rows(changes.added()).rows());
    Rel keys = new Rel.Aggregate(added, groups.keys(), List.of());
    Rel.AggregateValue count = TracedView.bigintAggregate("count");
    return new Preview.Groups(
        new Query(new Rel.Aggregate(keys, List.of(), List.of(count)), List.of(count.variable())));
  }

  /**
   * Groups together each key's present members, whose size is NULL, and what its size is said to
   * be.
   */
  private Query changedKeys(SourceChanges changes, ScanSource view) {
    List<Query> parts = new ArrayList<>();
    parts.add(
        part(
            source.replaceIn(groups.input(), source.rows(changes.added()).rows()),
            groups.keyValues(),
            CHANGED));
    var stored = new ViewRows(view);
    if (changes.lostRows()) {
      parts.add(part(groups.input(), groups.keyValues(), Terms.nullOf(SqlType.BIGINT)));
      parts.add(part(stored.all(), keysOf(stored), stored.column(Scan.TRACE_NUMBER)));
    }
    if (changes.retries()) {
      parts.add(
          part(
              new Rel.Filter(stored.all(), stored.anyIsNull(answerColumns)),
              keysOf(stored),
              CHANGED));
    }
    List<Variable> columns =
        parts.getFirst().outputs().stream()
            .map(output -> Variable.holding("part", output))
            .toList();
    List<Assignment> keys =
        columns.subList(0, keyColumns.size()).stream()
            .map(key -> Assignment.of("key", key))
            .toList();
    Rel.AggregateValue said = TracedView.bigintAggregate("min", columns.getLast());
    Rel.AggregateValue members =
        TracedView.bigintAggregate(
            "count", Logic.when(Logic.isNull(columns.getLast()), Terms.bigint(1)));
    Rel compared =
        new Rel.Aggregate(
            new Rel.SetOperation(Rel.SetKind.UNION_ALL, parts, columns),
            keys,
            List.of(said, members));
    return new Query(
        new Rel.Filter(compared, Logic.not(Logic.notDistinct(said.variable(), members.variable()))),
        keys.stream().<Term>map(Assignment::variable).toList());
  }

  /** Has variables of its own. */
  private static Query part(Rel rows, List<Term> keys, Term size) {
    List<Assignment> outputs =
        Stream.concat(keys.stream(), Stream.of(size))
            .map(term -> Assignment.of("part", term))
            .toList();
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(new Rel.Compute(rows, outputs), renamed);
    return new Query(
        copy,
        outputs.stream().map(output -> Terms.substitute(output.variable(), renamed)).toList());
  }

  private List<Term> keysOf(ViewRows stored) {
    return keyColumns.stream().map(stored::column).toList();
  }

  private static Rel withKeysIn(ScanSource table, Rel rows, List<Term> keys) {
    Rel.Scan listed = ViewRows.scan(table, List.of());
    return new Rel.Join(
        JoinKind.SEMI,
        rows,
        listed,
        Logic.and(
            Streams.zip(keys.stream(), listed.variables().stream(), Logic::notDistinct).toList()));
  }
}
