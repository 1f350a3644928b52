package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Puts each WITH query in the places that read it, so that the other rules see through it. If there
 * are several, or if it calls a volatile function, they get copies that {@link Sharing} has made
 * agree.
 */
public final class ExpandWith {
  private ExpandWith() {}

  public static Rel apply(Rel rel) {
    List<SharedQuery> queries = SharedQueries.of(rel);
    // A term may stand in two places, and its subquery is still one reader.
    Set<Rel.Shared> readers = Sets.newIdentityHashSet();
    SharedQueries.relations(rel).forEach(each -> readers.addAll(SharedQueries.readers(each)));
    Multiset<SharedQuery> readings =
        HashMultiset.create(Iterables.transform(readers, Rel.Shared::query));

    Map<SharedQuery, Rel> rows = new HashMap<>();
    Map<Rel.Shared, Rel> copies = new HashMap<>();
    Function<Rel.Shared, Rel> copy =
        reader -> SharedQueries.copyFor(reader, requireNonNull(rows.get(reader.query())));
    Function<Rel.Shared, Rel> expand =
        reader ->
            reader.variables().isEmpty()
                ? copy.apply(reader)
                : copies.computeIfAbsent(reader, copy);
    for (SharedQuery query : queries.reversed()) {
      Rel own = SharedQueries.mapReaders(query.rel(), expand);
      boolean draws =
          Rels.allNodes(own).stream()
              .flatMap(node -> Rels.terms(node).stream())
              .anyMatch(term -> Terms.anyPart(term, ExpandWith::isDraw));
      rows.put(
          query,
          readings.count(query) > 1 || draws
              ? withoutUnread(Sharing.rereadable(own), query.columns())
              : own);
    }
    return queries.isEmpty() ? rel : SharedQueries.mapReaders(rel, expand);
  }

  private static boolean isDraw(Term term) {
    return term instanceof Term.Call call
        && Terms.isVolatileFunction(call)
        && !DeferFileReads.isRead(call);
  }

  /** Otherwise the variables would double with each query that joins the one before to itself. */
  private static Rel withoutUnread(Rel rel, List<Variable> columns) {
    Set<Variable> used = new HashSet<>(columns);
    for (Rel node : Rels.allNodes(rel)) {
      used.addAll(Terms.variables(Rels.terms(node)));
      Rels.subqueries(node).forEach(subquery -> used.addAll(Terms.variables(subquery.value())));
    }
    return SharedQueries.mapReaders(rel, reader -> PruneUnused.apply(reader, used));
  }
}
