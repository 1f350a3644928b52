package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.copy.JobExport;
import dev.lanternfish.engine.query.AdvancePurchase;
import dev.lanternfish.engine.query.FileSources;
import dev.lanternfish.engine.query.Names;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.engine.query.Viewer;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.PinnedVersions;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.Loads;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a job needs in order to run again with the same result.
 *
 * @param processId of the session that submitted it, whose temporary tables it may read
 * @param now read just after its first snapshot or, if it fills a materialized view, its latest
 * @param catalogVersion its first snapshot. All are pinned until it commits or is dropped.
 * @param meanings null in one that an earlier release stored
 * @param moves null until it has lost a race
 * @param predatesFolderColumns set by the upgrade from a release whose CSV and JSON had none
 * @param seed of its draws. Null in a template, and in a job that an earlier release started
 */
public record JobDefinition(
    String sql,
    List<Expr.Constant> parameters,
    Settings settings,
    int processId,
    Instant now,
    long catalogVersion,
    Map<String, ScanSource> files,
    @Nullable ResolvedNames meanings,
    @Nullable Moves moves,
    @Nullable Duration deadline,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean predatesFolderColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long seed) {
  public static final Keyspace<JobDefinition> KEYSPACE =
      Keyspace.of("job-definition", JobDefinition.class);

  /** The version of a schedule's template, and of a run that could not start. */
  private static final long NO_SNAPSHOT = 0;

  /** A seed must fit a float8. */
  private static final long SEEDS = 1L << 52;

  /**
   * @param versions the snapshots that it went on to. It reads its target in the last, and the
   *     others' pins keep the files that it wrote on them.
   * @param table the one for which it last lost a race
   * @param time read just after the last
   * @param leftOut how many changes its commit left out
   */
  record Moves(List<Long> versions, TableName table, @Nullable Instant time, long leftOut) {}

  /** What a session asks for, which has no snapshot yet. */
  static JobDefinition of(StatementScope session, JobStatement.SubmitJob submit) {
    return new JobDefinition(
        submit.sql(),
        session.parameters(),
        session.caller().settings(),
        session.caller().processId(),
        session.caller().now(),
        NO_SNAPSHOT,
        new TreeMap<>(),
        ResolvedNames.along(session.names().searchPath()),
        null,
        Deadline.parse(submit.deadline()),
        false,
        null);
  }

  /** The parts that may differ in a copy. */
  private final class Draft {
    Settings settings = settings();
    Instant now = now();
    long catalogVersion = catalogVersion();
    Map<String, ScanSource> files = files();
    @Nullable ResolvedNames meanings = meanings();
    @Nullable Moves moves = moves();
    @Nullable Duration deadline = deadline();
    @Nullable Long seed = seed();
  }

  private JobDefinition edited(Consumer<Draft> edit) {
    var draft = new Draft();
    edit.accept(draft);
    return new JobDefinition(
        sql,
        parameters,
        draft.settings,
        processId,
        draft.now,
        draft.catalogVersion,
        draft.files,
        draft.meanings,
        draft.moves,
        draft.deadline,
        predatesFolderColumns,
        draft.seed);
  }

  JobDefinition dueIn(@Nullable Duration length) {
    return edited(draft -> draft.deadline = length);
  }

  /** A write, or a COPY TO. */
  Statement statement() {
    return SqlParser.parse(sql).getFirst();
  }

  public boolean hasSnapshot() {
    return catalogVersion != NO_SNAPSHOT;
  }

  List<Long> laterVersions() {
    return moves == null ? List.of() : moves.versions();
  }

  /** A run on the snapshot of a transaction, where its patterns may match other files. */
  JobDefinition startingOn(SqlTransaction trial, InstantSource clock) {
    return edited(
        draft -> {
          draft.now = read(clock);
          draft.catalogVersion = trial.catalogVersion();
          draft.files = new TreeMap<>();
          draft.moves = null;
          draft.seed = ThreadLocalRandom.current().nextLong(SEEDS);
        });
  }

  /**
   * If its check found new files, moves the trial and this run to a snapshot that is later than
   * their listing, and checks it there.
   */
  JobDefinition afterItsFiles(
      Services services, JobEntry job, JobDryRun trial, InstantSource clock) {
    if (!FileSources.hasNewFiles(files)) {
      return this;
    }
    trial.renew();
    JobDefinition later =
        startingOn(trial.transaction(), clock).copy(read(clock), FileSources.listings(files));
    return later.with(later.check(services, job, trial.transaction()));
  }

  /** What a materialized view stores must all be of one snapshot, with the names that it has. */
  boolean movesWhole() {
    return statement() instanceof DataStatement.Materializing;
  }

  /** The same run with a later snapshot of its target. Its files move only if its time does. */
  JobDefinition movedTo(SqlTransaction trial, TableName raced, Loads loads) {
    Instant time = read(InstantSource.system());
    List<Long> versions =
        Stream.concat(laterVersions().stream(), Stream.of(trial.catalogVersion())).toList();
    JobDefinition moved =
        movesWhole()
            ? copy(time, Map.of())
            : copy(
                now,
                FileSources.remaining(files, loads, trial.loadRecord(raced), settings.timeZone()));
    return moved.with(new Moves(versions, raced, time, 0));
  }

  JobDefinition leavingOut(long changes) {
    Moves last = requireNonNull(moves);
    return with(new Moves(last.versions(), last.table(), last.time(), changes));
  }

  /**
   * As if it were submitted at another time, when its patterns may match other files. Those that
   * are new to a load are the next load's.
   */
  JobDefinition submittedAt(Instant time) {
    return copy(time, Maps.filterValues(files, source -> Load.of(source).isPresent()));
  }

  private JobDefinition copy(Instant time, Map<String, ScanSource> matched) {
    return edited(
        draft -> {
          draft.now = time;
          draft.files = new TreeMap<>(matched);
        });
  }

  private JobDefinition with(Moves later) {
    return edited(draft -> draft.moves = later);
  }

  private static Instant read(InstantSource clock) {
    return clock.instant().truncatedTo(ChronoUnit.MICROS);
  }

  /** Whether a new SUBMIT has the same text and parameters, and means the same by them. */
  boolean isRepeatedBy(JobDefinition other, CatalogView catalog) {
    return sql.equals(other.sql)
        && parameters.equals(other.parameters)
        && Objects.equals(deadline, other.deadline)
        && settings.timeZone().getRules().equals(other.settings.timeZone().getRules())
        && (meanings == null
            ? settings.searchPath("$user").equals(other.settings.searchPath("$user"))
            : meanings.holdFor(
                requireNonNull(requireNonNull(other.meanings).searchPath()),
                SchemaEntry.temporary(other.processId),
                catalog));
  }

  /** Whether a run has the statement that its schedule's template has now. */
  boolean hasStatementOf(JobDefinition template) {
    return sql.equals(template.sql)
        && parameters.equals(template.parameters)
        && (meanings == null || template.meanings == null || meanings.agreeWith(template.meanings));
  }

  /** Its own, or if it has none, the search path that its user has in this catalog. */
  ResolvedNames meaningsIn(CatalogView catalog, String user) {
    return meanings == null
        ? ResolvedNames.along(Names.searchPathIn(catalog, settings, user))
        : meanings;
  }

  JobDefinition with(ResolvedNames found) {
    return edited(draft -> draft.meanings = found);
  }

  /**
   * Binds and plans the statement, so that a mistake or a missing privilege shows at once.
   *
   * @param trial a transaction on its snapshot, which is not to be committed
   * @return what its names mean
   */
  ResolvedNames check(Services services, JobEntry job, SqlTransaction trial) {
    return check(services, job.name(), job.user(), trial);
  }

  ResolvedNames check(Services services, String name, String user, SqlTransaction trial) {
    var tracked = new TrackedStatement(user, sql);
    return check(services, name, user, trial, tracked, services.catalog()::cached);
  }

  /** The same with the roles, grants and models with which it passed at SUBMIT. */
  public void checkAsSubmitted(Services services, JobEntry job, SqlTransaction trial) {
    CatalogSnapshot then = new PinnedVersions(services.catalog()).read(catalogVersion);
    var tracked = new TrackedStatement(job.user(), sql);
    var _ = check(services, job.name(), job.user(), trial, tracked, () -> then);
  }

  /** The same as part of a statement, whose cancel stops it. */
  ResolvedNames check(StatementScope statement, String name, String user, SqlTransaction trial) {
    var tracked = new TrackedStatement(user, sql);
    statement.tracked().passCancelTo(tracked);
    tracked.onPlan(plan -> Deadline.warning(plan, deadline).ifPresent(statement.caller()::notice));
    ResolvedNames names =
        check(
            statement.services(),
            name,
            user,
            trial,
            tracked,
            statement.services().catalog()::cached);
    tracked.remarks().stream().map(Notice::of).forEach(statement.caller()::notice);
    return names;
  }

  private ResolvedNames check(
      Services services,
      String name,
      String user,
      SqlTransaction trial,
      TrackedStatement tracked,
      Supplier<CatalogSnapshot> definitions) {
    var names = new ResolvedNameLog(meaningsIn(trial.catalog(), user));
    Viewer viewer = JobSnapshots.viewer(services, name, user, this, trial);
    var caller =
        new JobCaller(
            definitions, user, viewer, this, trial, names, () -> true, null, AdvancePurchase.NONE);
    Future<?> timeout = tracked.cancelAfter(settings.duration(Setting.STATEMENT_TIMEOUT));
    try {
      var scope = new StatementScope(services, caller, tracked, parameters);
      switch (statement()) {
        case UtilityStatement.CopyTo copy -> new JobExport(scope, copy).check();
        case Statement write -> new Writes(scope).check((DataStatement) write);
      }
      return names.all();
    } finally {
      timeout.cancel(false);
    }
  }

  /** Adds a job, and pins the tables that its check has used. */
  void submit(CatalogView catalog, JobEntry job, SqlTransaction trial) {
    catalog.put(JobEntry.KEYSPACE, job.name(), job);
    catalog.put(KEYSPACE, job.name(), this);
    if (hasSnapshot()) {
      catalog.add(trial.pin(job.name()));
    }
  }

  /** For a restored store, whose audit lies elsewhere. Each run then reads it as it stands. */
  JobDefinition withoutAudit() {
    Map<String, ScanSource> others = new TreeMap<>(files);
    others.remove(SystemCatalog.RECORDS.toString());
    return edited(draft -> draft.files = others);
  }

  JobDefinition withPolicyAndBudgetsOf(Settings resuming) {
    Settings changed = settings.withPolicyAndBudgetsOf(resuming);
    return edited(draft -> draft.settings = changed);
  }
}
