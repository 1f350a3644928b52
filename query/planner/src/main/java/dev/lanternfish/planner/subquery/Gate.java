package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps all rows from a subquery that no outer row needs, so that nothing in it can fail. Its own
 * terms stay as they are, and so its joins keep their keys.
 *
 * <pre>
 * Join on v::int = low        Join on v::int = low
 *   Scan attr                   Barrier: Semi join of Scan attr with the first outer row that needs it
 *   Scan tiers                  Barrier: Semi join of Scan tiers with the same
 * </pre>
 */
final class Gate {
  private final Rel key;
  private final Map<SharedQuery, SharedQuery> gated = new HashMap<>();

  /** Takes the outer rows that need the subquery, as a relation that may be copied. */
  Gate(Rel needing) {
    Rel copy = Rels.copy(needing, new HashMap<>());
    key = Rels.free(copy).isEmpty() ? Sharing.read(new Rel.Limit(copy, 0, 1)) : copy;
  }

  /** Whether a relation's own rows, whatever the outer values are, might raise an error. */
  static boolean isNeededFor(Rel rel) {
    Set<Variable> outer = Rels.free(rel);
    if (!outer.isEmpty()) {
      return Rels.anyTerm(
          rel,
          term ->
              Terms.anyPart(term, part -> !Terms.uses(part, outer) && Terms.needsItsGuard(part)));
    }
    Set<Variable> own = new HashSet<>();
    for (Rel node : Rels.nodes(rel)) {
      if (node instanceof Rel.Shared reader && isNeededFor(reader.query().rel())) {
        return true;
      }
      own.addAll(Rels.defined(node));
    }
    return Rels.needsItsGuard(rel) || Rels.mayFailFor(rel, own);
  }

  Rel apply(Rel rel) {
    return switch (rel) {
      case Rel.Generate generate
          when generate.input().equals(Rel.ONE_ROW) && !Rels.free(generate).isEmpty() ->
          rel;
      case Rel.Shared reader
          when reader.arguments().isEmpty()
              && Rels.free(key).isEmpty()
              && Sharing.canCopy(reader.query().rel()) ->
          reader.of(gated(reader.query()));
      case Rel.Scan _, Rel.Rows _, Rel.Shared _ -> shut(rel);
      // It makes a row out of none.
      case Rel.Aggregate aggregate when aggregate.keys().isEmpty() ->
          shut(Rels.mapInputs(rel, this::apply));
      default -> Rels.mapInputs(rel, this::apply);
    };
  }

  /** Other readers may need the rows when this subquery does not, so it gets a run of its own. */
  private SharedQuery gated(SharedQuery query) {
    SharedQuery own = gated.get(query);
    if (own == null) {
      own = query.with(apply(query.rel()));
      gated.put(query, own);
    }
    return own;
  }

  private Rel shut(Rel rows) {

    return new Rel.Barrier(
        new Rel.Join(JoinKind.SEMI, rows, Rels.copy(key, new HashMap<>()), Logic.TRUE), false);
  }
}
