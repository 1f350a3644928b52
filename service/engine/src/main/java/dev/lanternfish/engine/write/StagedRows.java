package dev.lanternfish.engine.write;

import dev.lanternfish.engine.query.ScratchTables;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.rewrite.RankEnums;
import dev.lanternfish.planner.rewrite.SpellOutOrder;
import dev.lanternfish.tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Computes a job's result in the store, in pieces, before it goes to another system. So that system
 * is needed only at the end, and sees nothing of a job that fails or is dropped before then.
 */
public final class StagedRows {
  private StagedRows() {}

  /** Runs the query. Returns one that reads its rows in their order, and calls no model. */
  public static Query of(StatementScope scope, Query bound) {
    // A stored enum is only text.
    Query query = RankEnums.apply(bound);
    Optional<Rel.Sort> sorted = SpellOutOrder.ofSorted(query.rel());
    List<Ordering> order = sorted.map(Rel.Sort::orderBy).orElse(List.of());
    List<Term> values = new ArrayList<>(query.outputs());
    for (Ordering key : order) {
      if (!values.contains(key.value())) {
        values.add(key.value());
      }
    }
    List<Variable> stored =
        values.stream().map(value -> new Variable("staged", value.type())).toList();
    Rel rows =
        new Rel.Scan(
            store(scope, new Query(sorted.map(Rel.Sort::input).orElse(query.rel()), values)),
            stored,
            IntStream.range(0, stored.size()).boxed().toList());
    List<Ordering> storedOrder =
        order.stream().map(key -> key.withValue(stored.get(values.indexOf(key.value())))).toList();
    return new Query(
        order.isEmpty() ? rows : new Rel.Sort(rows, storedOrder),
        List.copyOf(stored.subList(0, query.outputs().size())));
  }

  private static ScanSource store(StatementScope scope, Query query) {
    try (var scratch = new ScratchTables(scope, null)) {
      Table table = scratch.createFor("the job's result", query.outputs());
      var _ = scratch.append(scope, table, query);
      return scratch.current(table).source();
    }
  }
}
