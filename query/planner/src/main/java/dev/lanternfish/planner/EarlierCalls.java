package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.calls.CallSites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The way of rows to a call, cut below the first other call that they meet. A sample is drawn at
 * the cut, so that those calls are made only for its rows.
 *
 * @param source what lies below the cut
 * @param steps the nodes above it, lowest first. Each treats a row by itself.
 */
record EarlierCalls(Rel source, List<Rel> steps) {
  /** Empty if a call lies below a node that relates rows, such as a join. */
  static Optional<EarlierCalls> of(Rel rows) {
    List<Rel> steps = new ArrayList<>();
    Rel source = rows;
    while (SharedQueries.nodes(source).stream().anyMatch(Rel.Calls.class::isInstance)) {
      switch (source) {
        case Rel.Calls _, Rel.Filter _, Rel.Compute _, Rel.Barrier _ -> steps.addFirst(source);
        default -> {
          return Optional.empty();
        }
      }
      source = ((Rel.Unary) source).input();
    }
    return Optional.of(new EarlierCalls(source, steps));
  }

  List<CallSite> sites() {
    return steps.stream()
        .flatMap(node -> node instanceof Rel.Calls calls ? calls.steps().stream() : Stream.empty())
        .flatMap(step -> step.calls().stream())
        .map(Rel.CallValue::site)
        .distinct()
        .toList();
  }

  /** The steps over some of the source's rows, with their sites numbered as in {@link #sites}. */
  Rel over(Rel drawn) {
    List<CallSite> sites = sites();
    Rel rows = drawn;
    for (Rel step : steps) {
      rows = Rels.withInput(step, rows);
    }
    Rel numbered =
        CallSites.map(
            rows,
            site ->
                new CallSite(
                        sites.indexOf(site),
                        site.function(),
                        site.model(),
                        site.agreement(),
                        site.proxy())
                    .withAttachments(site.attachments()));
    // What follows may fail for a row that a call rejects.
    return new Rel.Barrier(numbered, false);
  }
}
