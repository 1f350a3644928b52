package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * Prunes a plan, and makes each shared query compute only what some reader wants.
 *
 * <pre>
 * Filter shop = 1   Filter shop = 2          Filter shop = 1   Filter shop = 2
 *   Shared (shop)     Shared (shop, n)         Shared (shop)     Shared (shop, n)
 *      Aggregate n, total by shop                 Aggregate n by shop
 *        Scan                                       Filter shop = 1 OR shop = 2
 *                                                     Scan
 * </pre>
 */
public final class NarrowShared {
  private record Reading(Rel.Shared reader, Term condition) {}

  private final ListMultimap<SharedQuery, Reading> readings = ArrayListMultimap.create();

  private NarrowShared() {}

  /** Drops unused columns. */
  public static Rel columns(Rel rel, List<Variable> outputs) {
    return new NarrowShared().narrow(rel, outputs, false);
  }

  /**
   * Drops unwanted rows too, and puts a query with one reader back in its place. The plan must have
   * no lateral join left.
   */
  public static Rel rowsAndColumns(Rel rel, List<Variable> outputs) {
    return new NarrowShared().narrow(rel, outputs, true);
  }

  private Rel narrow(Rel rel, List<Variable> outputs, boolean rowsToo) {
    Rel root = PruneUnused.apply(rel, outputs);
    List<SharedQuery> queries = SharedQueries.of(root);
    noteReadings(root, Logic.TRUE);
    SequencedMap<SharedQuery, SharedQuery> narrowed = new LinkedHashMap<>();
    for (SharedQuery query : queries) {
      List<Reading> all = readings.get(query);
      if (!all.isEmpty()) {
        List<Variable> columns =
            all.stream().flatMap(one -> one.reader.columns().stream()).distinct().toList();
        Term wanted = Logic.or(all.stream().map(Reading::condition).toList());
        Rel rows =
            rowsToo
                ? PushDownFilters.apply(Rels.filter(query.rel(), List.of(wanted)))
                : query.rel();
        rows = PruneUnused.apply(rows, columns);
        noteReadings(rows, Logic.TRUE);
        narrowed.put(query, new SharedQuery(rows, columns, query.parameters()));
      }
    }

    Function<Rel.Shared, Rel> renew =
        reader -> {
          Rel.Shared renewed = reader.of(requireNonNull(narrowed.get(reader.query())));
          return rowsToo && readings.get(reader.query()).size() == 1
              ? SharedQueries.copyFor(renewed, Sharing.rowsOf(renewed))
              : renewed;
        };
    narrowed
        .reversed()
        .replaceAll((_, query) -> query.with(SharedQueries.mapReaders(query.rel(), renew)));
    return queries.isEmpty() ? root : SharedQueries.mapReaders(root, renew);
  }

  private void noteReadings(Rel rel, Term condition) {
    if (rel instanceof Rel.Shared reader) {
      Map<Variable, Variable> columns = new HashMap<>();
      Streams.forEachPair(reader.variables().stream(), reader.columns().stream(), columns::put);
      List<Term> own =
          Logic.conjuncts(condition).stream()
              .filter(
                  one ->
                      !Terms.hasCalls(one) && !Terms.isAnchored(one) && !Terms.needsItsGuard(one))
              .filter(one -> columns.keySet().containsAll(Terms.variables(one)))
              .toList();
      readings.put(reader.query(), new Reading(reader, Terms.substitute(Logic.and(own), columns)));
    }
    Term below = rel instanceof Rel.Filter filter ? filter.condition() : Logic.TRUE;
    Rels.inputs(rel).forEach(input -> noteReadings(input, below));
  }
}
