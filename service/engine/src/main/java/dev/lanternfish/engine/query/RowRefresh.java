package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.refresh.SourceChanges;
import dev.lanternfish.planner.refresh.TracedView;
import dev.lanternfish.planner.refresh.ViewShapes;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLineage;
import dev.lanternfish.scheduler.piece.StageKey;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A refresh of a {@link TracedView}: it deletes the rows that are out of date, and adds those that
 * are missing.
 */
final class RowRefresh {
  /**
   * What one such refresh leaves for the next.
   *
   * @param lineage stands for all that decides the view's rows, apart from its source's
   * @param redone the first files whose rows must be computed again
   * @param retried those whose rows must be if they show a NULL answer
   */
  record State(
      String lineage,
      SourceCensus census,
      Set<String> redone,
      Set<String> retried,
      AnswerCount answers) {
    /** Earlier releases kept no count. */
    State {
      answers = requireNonNullElse(answers, AnswerCount.UNKNOWN);
    }
  }

  private final StatementScope scope;
  private final Queries queries;
  private final Table table;
  private final WriteTarget target;
  private final TracedView view;
  private final PlannedQuery wholePlan;
  private final String lineage;
  private volatile AnswerCount kept = AnswerCount.NONE;
  private Submitter.Totals lastPlan = Submitter.Totals.NONE;

  /** In any of its plans, since those that find the changed groups evaluate casts too. */
  private boolean metTimeWord;

  private RowRefresh(
      StatementScope scope,
      Table table,
      WriteTarget target,
      TracedView view,
      PlannedQuery wholePlan,
      String lineage) {
    this.target = target;
    this.scope = scope;
    this.queries = new Queries(scope);
    this.table = table;
    this.view = view;
    this.wholePlan = wholePlan;
    this.lineage = lineage;
  }

  /**
   * Empty unless this is proved to give the rows of a full refresh, for no more calls.
   *
   * @param hidden the query's last outputs, which are no columns of the view
   * @param isKept tells the tables of kept answers, which it does not follow however large they are
   */
  static Optional<RowRefresh> of(
      StatementScope scope,
      Table table,
      Query query,
      List<Column> hidden,
      Predicate<ScanSource> isKept) {
    Storage storage = scope.services().storage();
    TracedView view =
        ViewShapes.trace(
                query,
                scope.context(),
                scan ->
                    isKept.test(scan.source())
                        ? -1
                        : storage.splits(scan).stream().mapToLong(Split::rows).sum())
            .orElse(null);
    if (view == null) {
      return Optional.empty();
    }
    WriteTarget target =
        table.writeTarget(
            Stream.concat(hidden.stream(), RowIdentity.TRACE_COLUMNS.stream()).toList());
    PlannedQuery plan = new Queries(scope).plan(view.all(), target, Long.MAX_VALUE);
    // A proxy is learned from the whole input, and checked against it.
    if (!plan.plan().callSites().stream()
        .allMatch(site -> site.agreement() == null && !(view.isGrouped() && site.isRandom()))) {
      return Optional.empty();
    }
    Scan counted = view.source().pruned();
    HashCode relevance =
        Hashing.sha256().hashBytes(Json.write(Arrays.asList(counted.columns(), counted.filter())));
    return PieceLineage.apartFrom(
            counted.source(), plan.plan(), storage::splits, scope.context().timeZone())
        .map(lineage -> new RowRefresh(scope, table, target, view, plan, lineage + relevance));
  }

  PlannedQuery wholePlan() {
    return wholePlan;
  }

  boolean continues(State last) {
    return last.lineage.equals(lineage);
  }

  String unit() {
    return view.isGrouped() ? "groups" : "rows";
  }

  /** See {@link Submitter#keptAnswers}. */
  long keptAnswers() {
    return kept.most();
  }

  void ended(Submitter.Totals plan) {
    lastPlan = plan;
    metTimeWord |= plan.metTimeWord();
  }

  /** Empty if the source has too many files to follow. */
  Optional<SourceCensus> takeCensus(Optional<State> last) {
    UnfilledViews.refuse(scope, wholePlan.plan());
    return last.filter(this::continues)
        .map(State::census)
        .orElse(SourceCensus.EMPTY)
        .update(view.source(), scope);
  }

  /**
   * What EXPLAIN shows and prices. It reads only the changed files, so it takes each lost row to be
   * of another group.
   */
  PlannedQuery preview(State last, Function<PlannedQuery, Map<Integer, Double>> countMissing) {
    if (wholePlan.estimatedCalls() == 0) {
      return wholePlan;
    }
    SourceCensus census = last.census.update(view.source(), scope).orElse(null);
    SourceChanges changes = census == null ? null : changesSince(last, census).orElse(null);
    if (census == null || changes == null) {
      return wholePlan.withUnstoredCalls(countMissing.apply(wholePlan));
    }
    return switch (view.preview(changes, table.source())) {
      case TracedView.Preview.Rows(Query fresh) -> {
        PlannedQuery part = queries.plan(fresh, target, Long.MAX_VALUE);
        yield wholePlan.pricedAs(part.withUnstoredCalls(countMissing.apply(part)));
      }
      case TracedView.Preview.Groups(Query count) -> {
        long grown = (Long) requireNonNull(queries.collectAside(count).getFirst().getFirst());
        yield wholePlan
            .pricedForGroups(grown + census.rowsLostSince(last.census))
            .withUnstoredCalls(countMissing.apply(wholePlan));
      }
    };
  }

  /**
   * Stages the view's changes. Empty if the next refresh must be in full.
   *
   * @param pieces gives those of a plan that has just run, if it has a {@link PieceLineage}
   */
  Optional<State> run(
      Optional<State> last,
      SourceCensus census,
      Function<DistributedPlan, Optional<List<Piece>>> pieces) {
    Optional<SourceChanges> changes =
        last.filter(this::continues).flatMap(state -> changesSince(state, census));
    Optional<TracedView.Delta> delta = changes.map(this::delta);
    Optional<StaleRows> stale =
        delta.flatMap(TracedView.Delta::stale).map(places -> new StaleRows(scope, table, places));
    kept = delta.isEmpty() ? AnswerCount.NONE : last.orElseThrow().answers;

    PlannedQuery plan =
        delta.map(found -> queries.plan(found.fresh(), target, Long.MAX_VALUE)).orElse(wholePlan);
    List<WrittenFile> written = queries.write(plan, Map.of());
    long lost =
        delta.isEmpty()
            ? 0
            : mostAnswersLost(last.orElseThrow(), census, stale.map(StaleRows::count).orElse(0L));
    AnswerCount answers = kept.minusUpTo(lost).plus(lastPlan.answers());
    if (delta.isPresent()
        && !answers.surelyAllows(lastPlan.failures(), scope.caller().maxFailureRate())) {
      // Only the whole query can tell. It finds all its answers stored.
      return run(Optional.empty(), census, pieces);
    }
    Set<String> computed =
        changes
            .filter(_ -> !view.isGrouped())
            .<Set<String>>map(
                found -> Sets.union(found.added().firstFiles(), found.retried().firstFiles()))
            .orElseGet(() -> census.firstFilesIn(census.files().keySet()));
    Optional<State> next =
        stateAfter(plan.plan(), pieces.apply(plan.plan()), census, computed, answers);

    if (stale.isPresent()) {
      stale.get().replaceWith(written, true);
    } else if (delta.isPresent()) {
      scope.transaction().changeTables().append(table.name(), written);
    } else {
      new FullRefresh(scope, table, false).store(written);
    }
    return next;
  }

  /**
   * Of the last refresh's answers, through the rows that this one has removed or computed again.
   */
  private long mostAnswersLost(State last, SourceCensus census, long staleRows) {
    long sourceRows = census.rowsLostSince(last.census) + last.census.rowsFirstIn(last.redone);
    if (!view.isGrouped() && !view.answerColumns().isEmpty()) {
      return staleRows * wholePlan.plan().callSites().size();
    }
    if (sourceRows > 0 && view.mayRepeatRows()) {
      return Long.MAX_VALUE;
    }
    // A changed group's other rows have been asked about again.
    return sourceRows * wholePlan.plan().callSites().size()
        + (view.isGrouped() ? lastPlan.answers() : 0);
  }

  private Optional<SourceChanges> changesSince(State last, SourceCensus census) {
    // A materialized view's row may be marked as deleted, and live on in another file.
    boolean marksAreFinal = !readsMaterializedView(scope.refreshing().orElseThrow());
    return census.changesSince(last.census, last.redone, last.retried, marksAreFinal);
  }

  private boolean readsMaterializedView(RelationEntry reader) {
    return reader.query().stream()
        .flatMap(query -> query.reads(scope.catalog()).stream())
        .anyMatch(read -> read.materialized().isPresent() || readsMaterializedView(read));
  }

  private TracedView.Delta delta(SourceChanges changes) {
    String version = lineage + scope.transaction().catalogVersion();
    try (var scratch = new ScratchTables(scope, table)) {
      return view.delta(
          changes, table.source(), (name, query) -> scratch.store(scope, name, version, query));
    }
  }

  /**
   * Rows hold only for this refresh if a call failed, or a text such as 'today' was cast.
   *
   * @param computed first files that have all the rows which the plan read
   */
  private Optional<State> stateAfter(
      DistributedPlan plan,
      Optional<List<Piece>> pieces,
      SourceCensus census,
      Set<String> computed,
      AnswerCount answers) {
    Function<Predicate<Piece>, Set<String>> readBy =
        which ->
            new TreeSet<>(
                pieces
                    .flatMap(all -> filesReadBy(plan, all.stream().filter(which).toList()))
                    .<Set<String>>map(
                        files -> Sets.intersection(census.firstFilesIn(files), computed))
                    .orElse(computed));
    Set<String> timed = metTimeWord ? readBy.apply(Piece::metTimeWord) : Set.of();
    Set<String> failed =
        scope.tracked().lastPlanHadFailedRows()
            ? readBy.apply(piece -> !piece.failedRows().isEmpty())
            : Set.of();
    State state =
        view.answerColumns().isEmpty()
            ? new State(lineage, census, Sets.union(timed, failed), Set.of(), answers)
            : new State(lineage, census, timed, Sets.difference(failed, timed), answers);
    return view.isGrouped() && (metTimeWord || !state.redone.isEmpty())
        ? Optional.empty()
        : Optional.of(state);
  }

  /** The source's data files. Empty if the pieces share out some other input. */
  private Optional<Set<String>> filesReadBy(DistributedPlan plan, List<Piece> pieces) {
    Set<Long> units =
        pieces.stream()
            .flatMap(piece -> piece.units().stream())
            .collect(Collectors.toCollection(HashSet::new));
    Set<String> files = new HashSet<>();
    for (Fragment fragment : plan.fragments()) {
      if (fragment.scan().orElse(null) instanceof Scan scan
          && scan.source().equals(view.source().scan().source())) {
        for (Split split : scope.services().storage().splits(scan)) {
          if (units.remove(StageKey.unitId(split))) {
            files.add(split.file().uri());
            split.following().forEach(next -> files.add(next.file().uri()));
          }
        }
      }
    }
    return units.isEmpty() ? Optional.of(files) : Optional.empty();
  }
}
