package dev.lanternfish.engine.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.catalog.ViewQuestion;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.prepare.ViewDecisions;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.RecallSite;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.keys.EarlierKeys;
import dev.lanternfish.planner.keys.EarlierViewKeys;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.CarryOver;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLineage;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.scheduler.piece.StageKey;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.backup.Totals;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One refresh of a materialized view. Unless it can be a {@link RowRefresh}, it runs the view's
 * query in pieces, and keeps the files of the last refresh's pieces whose input has not changed.
 */
public final class Refresh implements Submitter, CarryOver {
  private final StatementScope scope;
  private final RelationEntry entry;
  private final RelationEntry.Materialized view;
  private final Table table;
  private final ViewFiles files;
  private final Queries queries;
  private final BoundStatement.Rows bound;
  private final Supplier<Set<String>> present;
  private final KeptAnswers kept;
  private final ViewQuestions questions;

  /** Null while it is being made. */
  private @Nullable RandomAnswers random;

  /** Whether KEEP ANSWERS is given. */
  private final boolean keeps;

  /** The query that runs, which may end with hidden columns, and take kept answers. */
  private Query query;

  /** A job's own, or one that lasts only as long as the statement. */
  private final Supplier<PieceLog> log;

  /** What the last refresh left. With {@code model_cache = 'off'} none of it is used. */
  private final Supplier<ViewFiles.Pieces> last;

  private final Supplier<ViewDecisions> decisions;

  /** Empty unless the query takes random answers, and an earlier release made the view. */
  private final Supplier<Optional<RelationEntry.EarlierKeys>> earlierKeys;

  /** Null unless the refresh moves the view to this generation. */
  private final @Nullable ViewGeneration newAnswers;

  private final Supplier<Optional<RowRefresh>> byRows;

  /** That which earlier releases gave the query's pieces. */
  private final Supplier<Optional<String>> lineageWithoutKeys;

  private @Nullable RowRefresh running;

  /** Null unless it is computing rows that may have random answers. */
  private volatile @Nullable SavedAnswers saved;

  private String madeLineage = "";
  private List<Piece> made = List.of();

  /** Whether the view's files are those of {@link #made}. */
  private volatile boolean inPieces;

  /** Binds the view's query, with the privileges of its owner. */
  public Refresh(StatementScope outer, RelationEntry entry) {
    this(outer, entry, null, null);
  }

  /**
   * With KEEP ANSWERS.
   *
   * @param picked the view's rows that pass EXCEPT WHERE, if that is given
   */
  public static Refresh keepingAnswers(
      StatementScope outer, RelationEntry entry, @Nullable Rel picked) {
    return new Refresh(outer, entry, null, new KeptAnswers.Request(picked));
  }

  /** Under {@code model_cache = 'off'}, the view leaves all its answers behind. */
  public static Refresh ofExisting(StatementScope outer, RelationEntry entry) {
    if (outer.caller().settings().models().cache() != ModelSettings.Cache.OFF
        || !(entry.materialized().orElse(null) instanceof RelationEntry.Materialized view)) {
      return new Refresh(outer, entry);
    }
    ViewGeneration fresh = ViewGenerations.forNewAnswers(entry, ViewGenerations.Claimant.of(outer));
    return new Refresh(
        outer,
        entry.withBody(new RelationEntry.Stored(view.withGeneration(fresh.id()))),
        fresh,
        null);
  }

  private Refresh(
      StatementScope outer,
      RelationEntry entry,
      @Nullable ViewGeneration newAnswers,
      KeptAnswers.@Nullable Request keep) {
    this.entry = entry;
    this.newAnswers = newAnswers;
    keeps = keep != null;
    view =
        entry
            .materialized()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.WRONG_OBJECT_TYPE,
                        "\"" + entry.name() + "\" is not a materialized view"));
    outer.transaction().writeHeldRows();
    table = outer.transaction().table(entry);
    present = Suppliers.memoize(() -> Set.copyOf(table.files()));
    files = new ViewFiles(outer.services());
    boolean afresh = outer.caller().settings().models().cache() == ModelSettings.Cache.OFF;
    last = Suppliers.memoize(() -> afresh ? ViewFiles.Pieces.NONE : readLast());
    decisions = Suppliers.memoize(() -> new ViewDecisions(last.get().decisions()));
    log =
        Suppliers.memoize(
            () -> outer.caller().pieces().orElseGet(() -> files.stage(outer.tracked().id())));
    scope =
        new StatementScope(
            outer.services(), outer.caller(), outer.tracked(), List.of(), this, outer.released());
    queries = new Queries(scope);
    bound =
        withIntegersOf(
            view.query().columns(),
            (BoundStatement.Rows)
                queries.bind((DataStatement) SqlParser.parse(view.query().sql()).getFirst()));
    if (!view.query().hasColumns(bound.columns())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the query of materialized view \"%s\" now gives other columns: create it again"
              .formatted(entry.name()));
    }
    scope.requireCopyInto(entry);
    boolean isRandom = EarlierAnswers.takesRandomAnswer(bound.query());
    if (isRandom && view.replacement() != null && view.questions() == null && !afresh) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "refresh \"%s\" once before you replace it, so that it keeps the random answers of an earlier release"
              .formatted(entry.name()));
    }
    // Earlier releases' random answers are found by the plans that those made.
    boolean hadDigests = view.lastQuestions().stream().anyMatch(each -> each.asked() != null);
    boolean notesTexts =
        (!isRandom || (view.earlierKeys() == null && !hasAnswersOnlyInPieces()))
            && (hadDigests || !hasReaderThatNeedsItsFiles());
    questions = new ViewQuestions(scope, view, bound.query(), notesTexts);
    query = questions.query();
    random = new RandomAnswers(scope, entry, questions, keep, afresh);
    kept = new KeptAnswers(scope, entry, questions, random, keep, afresh);
    earlierKeys =
        Suppliers.memoize(
            () ->
                view.earlierKeys() == null || !isRandom
                    ? Optional.empty()
                    : Optional.ofNullable(
                        new EarlierAnswers(scope).ofView(view, table, bound.query())));
    byRows =
        Suppliers.memoize(
            () ->
                mustKeepItsFiles() || scope.isUnderPolicies()
                    ? Optional.empty()
                    : RowRefresh.of(scope, table, query, hiddenColumns(), kept::holds));
    lineageWithoutKeys =
        Suppliers.memoize(
            () ->
                lineageOf(
                    new Executions(scope)
                        .planWith(
                            new EarlierKeys.InPieces(false),
                            bound.query(),
                            table.writeTarget(),
                            Long.MAX_VALUE)
                        .plan()));
    if (isRandom && !afresh && hasAnswersOnlyInRows()) {
      random.areOnlyInRows();
    }
  }

  /** Whether an earlier release left random answers where this refresh cannot find them. */
  private boolean hasAnswersOnlyInRows() {
    if (table.rows() == 0 || view.paid() != null) {
      return false;
    }
    if (view.earlierKeys() != null) {
      return view.questions() == null && !findsEarlierKeys();
    }
    if (last.get().holdRandomAnswers()) {
      return keeps || !keepsAllPieces();
    }
    // A backup has no pieces, so nothing may be left to say that they held the answers.
    return view.questions() == null
        || (view.reuse() == RelationEntry.AnswerReuse.NOT_PROVED
            && questions.draws().recordedLayouts().byCall().isEmpty()
            && !files.exists(view.pieces()));
  }

  private boolean findsEarlierKeys() {
    PlannedQuery plan = new Executions(scope).planWith(earlierKeys(), query, null, Long.MAX_VALUE);
    return EarlierViewKeys.findAll(plan.after(Phase.PACE).rel());
  }

  private boolean keepsAllPieces() {
    DistributedPlan plan =
        new Executions(scope)
            .planWith(earlierKeys(), query, table.writeTarget(hiddenColumns()), Long.MAX_VALUE)
            .plan();
    Set<Long> units =
        plan.fragments().stream()
            .flatMap(fragment -> fragment.scan().stream())
            .flatMap(scan -> scope.services().storage().splits(scan).stream())
            .map(StageKey::unitId)
            .collect(Collectors.toSet());
    List<Piece> usable = lineageOf(plan).map(this::earlier).orElse(List.of());
    return usable.size() == last.get().pieces().size()
        && usable.stream().allMatch(piece -> units.containsAll(piece.units()));
  }

  /**
   * 0.6.0 did not record what tells a view's random calls apart, or what their keys are made of.
   * Only its query can say so, and that is about to be replaced.
   */
  public static void recordDraws(StatementScope outer, RelationEntry entry) {
    RelationEntry.Materialized view = entry.materialized().orElseThrow();
    if (view.replacement() != null
        || outer.caller().settings().models().cache() == ModelSettings.Cache.OFF
        || view.lastQuestions().stream()
            .noneMatch(each -> each.draw() != null && each.draw().call() == null)) {
      return;
    }
    List<ViewQuestion> described;
    try {
      described = new Refresh(outer, entry).describedQuestions();
    } catch (SqlException _) {
      // The refresh then refuses to replace the answers of a call that is still there.
      outer.tracked().checkNotCancelled();
      return;
    }
    outer.changeRelation(
        entry,
        latest ->
            latest.withBody(
                new RelationEntry.Stored(
                    latest.materialized().orElseThrow().withQuestions(described))));
  }

  private List<ViewQuestion> describedQuestions() {
    ViewDraws draws = questions.draws();
    return view.lastQuestions().stream()
        .map(
            each ->
                each.draw() instanceof ViewQuestion.Draw old
                        && draws.numbers().containsValue(old.number())
                        && !Objects.requireNonNull(random).areAnyLost()
                    ? each.withDraw(draws.draw(old.number()).withKeys(layouts().of(old.number())))
                    : each)
        .toList();
  }

  KeyLayouts layouts() {
    return random == null ? KeyLayouts.NONE : random.layouts();
  }

  /** The rows of another query are of no use, but its decisions may be. */
  private ViewFiles.Pieces readLast() {
    ViewFiles.Pieces pieces = files.read(view.pieces());
    if (view.replacement() == null) {
      return pieces;
    }
    if (pieces.holdRandomAnswers()) {
      throw SqlException.unsupported(
          "replacing a view whose files may hold the only copy of random answers from before 0.4.0, other than under model_cache = 'off',");
    }
    return new ViewFiles.Pieces("", List.of(), true, pieces.decisions(), null);
  }

  private List<Column> hiddenColumns() {
    return query.outputs().size() > table.columns().size()
        ? List.of(RowIdentity.TEXT_DIGESTS)
        : List.of();
  }

  /** See {@link ViewFiles.Pieces#repeatable}. */
  private boolean hasAnswersOnlyInPieces() {
    return view.earlierKeys() == null
        && !keeps
        && last.get().holdRandomAnswers()
        && EarlierAnswers.takesRandomAnswer(bound.query());
  }

  /**
   * A change from pieces to rows rewrites every file. Random answers that last only as long as
   * their pieces would all be bought again, in this view or in one that reads it.
   */
  private boolean mustKeepItsFiles() {
    return hasAnswersOnlyInPieces() || hasReaderThatNeedsItsFiles();
  }

  private boolean hasReaderThatNeedsItsFiles() {
    return !last.get().pieces().isEmpty()
        && scope.catalog().dependents(entry).stream()
            .flatMap(reader -> reader.materialized().stream())
            .filter(reader -> reader.paid() == null)
            .map(reader -> files.read(reader.pieces()))
            .anyMatch(ViewFiles.Pieces::holdRandomAnswers);
  }

  /**
   * Returns how many rows the view then has.
   *
   * @param keepsRows whether its last rows stay even without data, for EXCEPT WHERE
   */
  public long run(boolean withData, boolean keepsRows) {
    if (newAnswers != null) {
      new ViewGenerations(scope.services().catalog()).claim(newAnswers, scope);
      scope.change(
          ViewGenerations.leave(
              scope.catalog().latest(entry).materialized().orElseThrow().answers()));
    }
    RowRefresh.State state = null;
    if (withData) {
      query = kept.stage();
      SavedAnswers answers =
          EarlierAnswers.takesRandomAnswer(bound.query()) ? new SavedAnswers(scope) : null;
      saved = answers;
      state = write().orElse(null);
      if (answers != null) {
        answers.await();
      }
    } else if (!keepsRows) {
      keepOnly(List.of());
    }
    List<CallSite> sites = withData ? plan().plan().callSites() : List.of();
    boolean repeatable =
        !(hasAnswersOnlyInPieces() && made.stream().anyMatch(Piece::wasCarriedOver));
    var pieces =
        new ViewFiles.Pieces(
            madeLineage, inPieces ? made : List.of(), repeatable, decisions().toKeep(), state);

    String key = files.write(pieces);
    RelationEntry.AnswerReuse reuse =
        repeatable
            ? ViewReuse.of(bound.query(), sites, state != null)
            : RelationEntry.AnswerReuse.NOT_PROVED;
    RelationEntry.EarlierKeys keys = earlierKeys.get().orElse(view.earlierKeys());
    var refreshed =
        new RelationEntry.Stored(
            withData
                ? view.refreshed(
                    key, scope.context().asker(), reuse, keys, asked(repeatable), answersAdded())
                : view.unfilled(key, reuse, keys));
    scope.changeRelation(
        entry,
        latest -> {
          // Two refreshes that each added the new rows would add them twice.
          if (!Objects.equals(latest.materialized().orElseThrow().pieces(), view.pieces())) {
            throw new ConflictException(
                "could not serialize access due to a concurrent refresh of \""
                    + entry.name()
                    + "\"",
                new ConflictException.Race(table.name(), true));
          }
          return latest.withBody(refreshed).withQuery(latest.query().orElseThrow());
        });

    new ColumnRules(scope, bound).passOnTo(entry.qualifiedName());
    long rows = scope.transaction().changeTables().table(table.name()).orElseThrow().rows();
    Provenances.record(scope, entry.qualifiedName(), bound.query(), rows);
    return rows;
  }

  /** A call has no keys to record while some of its answers are only in pieces. */
  private List<ViewQuestion> asked(boolean repeatable) {
    return kept.asked().stream()
        .map(
            each ->
                each.draw() instanceof ViewQuestion.Draw draw
                    ? each.withDraw(
                        draw.withKeys(repeatable ? draw.keys() : null)
                            .withFiles(Objects.requireNonNull(random).hasFiles(draw.number())))
                    : each)
        .toList();
  }

  /** A first refresh has copied whatever it found stored. A later one may have found its own. */
  private long answersAdded() {
    CallStats spent = scope.tracked().progress().calls();
    long copied = view.asker() == null ? spent.cacheHits() : 0;
    // Batches count only as calls.
    long firstTries = spent.calls() - spent.retries() - spent.hedges();
    return Math.max(spent.boughtAnswers(), firstTries) + copied;
  }

  /** Makes these the view's files. It may have some of them already. */
  private void keepOnly(List<WrittenFile> all) {
    Map<String, WrittenFile> byLocation = Maps.uniqueIndex(all, table::locationOf);
    scope
        .transaction()
        .changeTables()
        .replace(
            table.name(),
            Sets.difference(present.get(), byLocation.keySet()),
            List.copyOf(
                Maps.filterKeys(byLocation, file -> !present.get().contains(file)).values()));
  }

  private Optional<RowRefresh.State> lastState() {
    return Optional.ofNullable(last.get().byRows());
  }

  private Optional<String> lineageOf(DistributedPlan plan) {
    return PieceLineage.of(plan, scope.services().storage()::splits, scope.context().timeZone());
  }

  private Optional<RowRefresh.State> write() {
    try {
      if (byRows.get().orElse(null) instanceof RowRefresh rows
          && rows.takeCensus(lastState()).orElse(null) instanceof SourceCensus census) {
        running = rows;
        return rows.run(
            lastState(),
            census,
            plan -> lineageOf(plan).filter(madeLineage::equals).map(_ -> made));
      }
      inPieces = true;
      List<WrittenFile> written = queries.write(query, table.writeTarget(hiddenColumns()));
      if (made.isEmpty()) {
        new FullRefresh(scope, table, !Rels.order(query.rel()).isEmpty()).store(written);
      } else {
        keepOnly(keepingIdentities(written));
      }
      return Optional.empty();
    } finally {
      scope.tracked().detach();
      files.unstage(scope.tracked().id());
    }
  }

  /** Takes and returns all of the view's next files. Each piece goes on having files of its own. */
  private List<WrittenFile> keepingIdentities(List<WrittenFile> all) {
    Set<String> removed =
        Sets.difference(present.get(), Set.copyOf(Lists.transform(all, table::locationOf)));
    KeptIdentities same =
        removed.isEmpty()
            ? null
            : KeptIdentities.find(
                    scope,
                    table,
                    stored -> stored.places().inFiles(removed).rows(),
                    all.stream().filter(this::isNew).toList())
                .orElse(null);
    if (same == null) {
      return all;
    }
    made =
        made.stream()
            .map(
                piece ->
                    piece.writtenFiles().stream().anyMatch(this::isNew)
                        ? piece.withWrittenFiles(same.rewrite(piece.writtenFiles()))
                        : piece)
            .toList();
    return made.stream().flatMap(piece -> piece.writtenFiles().stream()).toList();
  }

  private boolean isNew(WrittenFile file) {
    return !present.get().contains(table.locationOf(file));
  }

  /** Fails as the refresh would, short of reading a row, and returns its plan. */
  public PlannedQuery check() {
    kept.check();
    return plan();
  }

  private PlannedQuery plan() {
    return byRows
        .get()
        .map(RowRefresh::wholePlan)
        .orElseGet(() -> queries.plan(query, table.writeTarget(hiddenColumns()), Long.MAX_VALUE));
  }

  /** The plan that it prices is the last that the statement notes. */
  public List<String> explain() {
    query = kept.stage();
    PlannedQuery plan = plan();
    // A new view has no answers of its own, and a sample tells well enough what it would copy.
    Function<PlannedQuery, Map<Integer, Double>> countMissing =
        view.asker() == null
            ? _ -> Map.of()
            : part ->
                new StoredAnswers(scope, new Executions(scope))
                    .countMissing(part, kept::firstAlike);
    Optional<String> lineage = lineageOf(plan.plan()).filter(_ -> RecallSite.of(plan).isEmpty());
    RowRefresh rows = byRows.get().orElse(null);
    PlannedQuery priced = plan;
    String how;
    boolean continues = rows != null && lastState().filter(rows::continues).isPresent();
    if (scope.isUnderPolicies()) {
      how = "in full, since row policies choose its rows";
    } else if (rows != null && continues) {
      how = "incremental: it computes only new and changed " + rows.unit();
      priced = rows.preview(lastState().orElseThrow(), countMissing);
    } else if (rows == null && lineage.isEmpty()) {
      how = "in full, since its rows do not each come from one row or one group of a table";
    } else if (rows != null || earlier(lineage.orElseThrow()).isEmpty()) {
      how = "in full this time, and incremental while the plan and the joined tables stay the same";
    } else {
      how =
          "incremental: it reads only new and changed files, and those that shared a piece with them";
      priced = plan.pricedForShare(shareOutside(earlier(lineage.orElseThrow()), plan.plan()));
    }
    if (!continues) {
      priced = priced.withUnstoredCalls(countMissing.apply(plan));
    }
    List<String> lines = queries.explain(priced);
    scope.tracked().planned(priced);
    return Stream.concat(Stream.of("Refresh: " + how), lines.stream()).toList();
  }

  /** Of the scan that the pieces read, the share of the rows that no unchanged piece has. */
  private double shareOutside(List<Piece> pieces, DistributedPlan plan) {
    double share = 1;
    for (Scan scan : plan.fragments().stream().flatMap(each -> each.scan().stream()).toList()) {
      Map<Long, Long> rowsByUnit = new HashMap<>();
      scope
          .services()
          .storage()
          .splits(scan)
          .forEach(split -> rowsByUnit.put(StageKey.unitId(split), split.rows()));
      long all = rowsByUnit.values().stream().mapToLong(rows -> rows).sum();
      for (Piece piece : pieces) {
        if (rowsByUnit.keySet().containsAll(piece.units())) {
          piece.units().forEach(rowsByUnit::remove);
        }
      }
      if (all > 0) {
        share = Math.min(share, rowsByUnit.values().stream().mapToDouble(rows -> rows).sum() / all);
      }
    }
    return share;
  }

  ViewDecisions decisions() {
    return decisions.get();
  }

  @Nullable EarlierKeys earlierKeys() {
    return hasAnswersOnlyInPieces()
        ? new EarlierKeys.InPieces(true)
        : earlierKeys.get().map(EarlierAnswers::forPlanner).orElse(null);
  }

  RelationEntry entry() {
    return entry;
  }

  @Override
  public boolean isFresh() {
    return scope.caller().isFresh();
  }

  @Override
  public boolean isAdministrator() {
    return scope.caller().isAdministrator();
  }

  @Override
  public double maxFailureRate() {
    return scope.caller().maxFailureRate();
  }

  @Override
  public long keptAnswers() {
    return byRows.get().map(RowRefresh::keptAnswers).orElse(0L);
  }

  @Override
  public void ended(Totals totals) {
    if (totals.answers() > 0 && saved instanceof SavedAnswers answers) {
      answers.planHasEnded();
    }
    if (running != null) {
      running.ended(totals);
    }
  }

  @Override
  public void checkFailuresWereJudged() {
    scope.caller().checkFailuresWereJudged();
  }

  @Override
  public Optional<PieceLog> pieces() {
    return Optional.of(log.get());
  }

  @Override
  public Optional<CarryOver> carryOver() {
    return Optional.of(this);
  }

  /** Pieces with failed rows are done again, which tries those rows again. */
  @Override
  public List<Piece> earlier(String lineage) {
    String before = last.get().lineage();
    boolean continues =
        before.equals(lineage)
            || (hasAnswersOnlyInPieces() && lineageWithoutKeys.get().equals(Optional.of(before)));
    return last.get().pieces().stream()
        .filter(piece -> continues && !scope.isUnderPolicies() && piece.failedRows().isEmpty())
        .filter(piece -> !piece.metTimeWord())
        .filter(
            piece ->
                piece.writtenFiles().stream()
                    .map(table::locationOf)
                    .allMatch(present.get()::contains))
        .toList();
  }

  @Override
  public void finished(String lineage, List<Piece> pieces) {
    madeLineage = lineage;
    made = pieces;
  }

  /**
   * Other programs widen their integers. The view keeps its own, and fails on what does not fit.
   */
  private static BoundStatement.Rows withIntegersOf(List<Column> own, BoundStatement.Rows rows) {
    Set<SqlType> integers = Set.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);
    List<Column> columns = new ArrayList<>(rows.columns());
    List<Term> outputs = new ArrayList<>(rows.query().outputs());
    for (int i = 0; i < Math.min(own.size(), columns.size()); i++) {
      SqlType kept = own.get(i).type();
      SqlType given = columns.get(i).type();
      if (!given.equals(kept) && integers.containsAll(List.of(given, kept))) {
        columns.set(i, new Column(columns.get(i).name(), kept));
        outputs.set(i, new Term.Special(Expr.Form.CAST, List.of(outputs.get(i)), kept));
      }
    }
    return new BoundStatement.Rows(
        new Query(rows.query().rel(), outputs), columns, rows.columnsUsed());
  }
}
