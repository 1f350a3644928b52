package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Drops the rows whose draws are above their stratum's rate, as near the scans as can be. */
record Drawing(Population population, RowOrigins.Traced traced) {
  /**
   * The same for every statement, so that a repeat, or a like question, finds its answers stored.
   */
  private static final long SALT = 0x5A3B1E_0E57L;

  static Drawing of(Population population, RowOrigins origins) {
    return new Drawing(population, OriginDraws.drawnAtScans(population.traced(origins), SALT));
  }

  /** Adds that to steps over the traced rows, and gives the draw. */
  Term keepDrawn(Steps steps, SampleRates rates) {
    if (rates.sourceRows() != null) {
      Term filter = new Term.Literal(SqlType.BYTEA, rates.sourceRows());
      sourceDraws()
          .forEach(
              draw ->
                  steps.filter(
                      new Term.Call("sample_listed", List.of(draw, filter), SqlType.BOOLEAN)));
    }
    Term draw = steps.compute("draw", OriginDraws.combine(traced.keys(), SALT));
    Term rate = rates.of(Population.hash(population.stratumKeys()));
    if (rates.highest() < 1) {
      // A scan applies this test before it reads any column.
      steps.filter(isDrawn(draw, Steps.real(rates.highest())));
    }
    if (!(rate instanceof Term.Literal)) {
      steps.filter(isDrawn(draw, rate));
    }
    return draw;
  }

  private static Term isDrawn(Term draw, Term rate) {
    return new Term.Call("sample_takes", List.of(draw, rate), SqlType.BOOLEAN);
  }

  /** See {@link EstimateSite#sourceRows}. */
  Optional<Query> sourceRows(SampleRates rates) {
    Steps steps = new Steps(traced.rel());
    keepDrawn(steps, rates);
    // Rows that a volatile condition picks would be others in the next run.
    boolean repeats = EstimateSite.nodes(traced.rel()).allMatch(Sharing::isDetermined);
    return Optional.of(new Query(steps.rows(), sourceDraws()))
        .filter(query -> repeats && !query.outputs().isEmpty());
  }

  /** For each scan below a join that has texts for the sample, a draw of its row alone. */
  private List<Term> sourceDraws() {
    Set<Variable> used = new HashSet<>(Terms.variables(population.sampledTerms()));
    List<Term> draws = new ArrayList<>();
    for (Rel node : Rels.nodes(traced.rel())) {
      if (node instanceof Rel.Compute(Rel.Scan scan, List<Assignment> drawn)
          && drawn.size() == 1
          && OriginDraws.isDrawOfScan(drawn.getFirst().variable())
          && traced.keys().contains(drawn.getFirst().variable())
          && !mayBeNull(drawn.getFirst().variable())
          && scan.variables().stream()
              .anyMatch(
                  column -> used.contains(column) && column.type().layout() == Layout.BYTES)) {
        draws.add(drawn.getFirst().variable());
      } else if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> used.contains(one.variable()))
            .forEach(one -> used.addAll(Terms.variables(one.value())));
      }
    }
    return traced.keys().size() > 1 ? draws : List.of();
  }

  /** Whether an outer join gives rows in which this variable's scan has no part. */
  private boolean mayBeNull(Variable draw) {
    return Rels.nodes(traced.rel()).stream()
        .flatMap(node -> node instanceof Rel.Join join ? optionalSides(join) : Stream.empty())
        .anyMatch(side -> Rels.variables(side).contains(draw));
  }

  private static Stream<Rel> optionalSides(Rel.Join join) {
    return switch (join.kind()) {
      case INNER -> Stream.empty();
      case RIGHT -> Stream.of(join.left());
      case FULL -> Stream.of(join.left(), join.right());
      default -> Stream.of(join.right());
    };
  }
}
