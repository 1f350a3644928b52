package dev.lanternfish.engine.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.expr.key.DrawFilter;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.SampleRates;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the preliminary steps of one aggregate's estimates. */
final class SampleRounds {
  private static final Purpose SAMPLE = new Purpose(Purpose.Kind.SAMPLE, Map.of());
  private static final int MOST_STRATA = 100_000;

  /** The plan carries four bytes for each. */
  private static final int MOST_LISTED_ROWS = 1_100_000;

  /** Listing takes a pass over the join, which a denser sample does not repay. */
  private static final double MOST_LISTED_SHARE = 0.05;

  private final EstimateSite site;
  private final Subplans subplans;
  private final SampleDesign design;
  private @Nullable SampleRates listedFor;
  private @Nullable Slice listed;

  /** Counts the strata. */
  SampleRounds(EstimateSite site, Subplans subplans) {
    this.site = site;
    this.subplans = subplans;
    design = new SampleDesign(site.fewestRows(), site.mostRows());
    for (List<@Nullable Object> row : rows(site.sizes(design.smallStratum()))) {
      design.add(
          (Long) row.get(0), (Long) requireNonNull(row.get(1)), (Long) requireNonNull(row.get(2)));
    }
  }

  SampleDesign design() {
    return design;
  }

  /** The first rates, which most samples need not raise. */
  SampleRates tentativeRates() {
    SampleRates rates = design.rates().among(sourceRows());
    return design.ratesToTry().isPresent() ? rates.tentatively() : rates;
  }

  /** Raises the rates until enough of the drawn rows serve. */
  SampleRates finalRates() {
    if (site.mayGrow() && !site.growsByAnswers() && design.ratesToTry().isPresent()) {
      progress(design.pilotRates()).stream()
          .filter(Progress::allServe)
          .forEach(each -> design.settle(each.stratum));
    }
    while (site.mayGrow() && design.ratesToTry().orElse(null) instanceof SampleRates rates) {
      design.grow(
          progress(rates).stream().collect(Collectors.toMap(Progress::stratum, Progress::part)));
    }
    return design.rates().among(sourceRows());
  }

  /** A row of {@link EstimateSite#progress}. */
  private record Progress(long stratum, double part, boolean allServe) {}

  private List<Progress> progress(SampleRates rates) {
    return rows(site.progress(rates.among(sourceRows()), design::rows)).stream()
        .map(
            row ->
                new Progress(
                    (Long) requireNonNull(row.get(0)),
                    (Double) requireNonNull(row.get(1)),
                    Boolean.TRUE.equals(row.get(2))))
        .toList();
  }

  /** For the present rates. */
  private @Nullable Slice sourceRows() {
    SampleRates rates = design.rates();
    if (!rates.equals(listedFor)) {
      double most = Math.min(MOST_LISTED_ROWS, MOST_LISTED_SHARE * design.rows(Long.MAX_VALUE));
      listedFor = rates;
      listed =
          site.sourceRows(rates)
              .filter(_ -> design.drawnRows() <= most)
              .map(this::list)
              .orElse(null);
    }
    return listed;
  }

  private Slice list(Query query) {
    List<Double> draws = new ArrayList<>();
    run(query, draws::clear, row -> row.forEach(draw -> draws.add((Double) requireNonNull(draw))));
    return DrawFilter.of(Doubles.toArray(draws));
  }

  private List<List<@Nullable Object>> rows(Query query) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    run(
        query,
        rows::clear,
        row -> {
          if (rows.size() == MOST_STRATA) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "an estimate can sample at most about " + MOST_STRATA + " groups");
          }
          rows.add(row);
        });
    return rows;
  }

  private void run(Query query, Runnable forget, Consumer<List<@Nullable Object>> rows) {
    List<SqlType> types = query.outputs().stream().map(Term::type).toList();
    subplans.runWithReplay(
        subplans.plan(query), SAMPLE, forget, page -> Values.rows(types, page).forEach(rows));
  }
}
