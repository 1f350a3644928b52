package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.AdvancePurchase;
import dev.lanternfish.engine.query.Caller;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.Viewer;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the session that submitted a job.
 *
 * @param catalog where it finds models, and the roles and grants that let it go on
 * @param loginName who holds the job now
 * @param viewer who held it in its snapshot. No later event changes that.
 * @param files null while the job is only checked
 */
record JobCaller(
    Supplier<CatalogSnapshot> catalog,
    String loginName,
    Viewer viewer,
    JobDefinition job,
    SqlTransaction work,
    ResolvedNameLog meanings,
    BooleanSupplier fresh,
    @Nullable JobFiles files,
    AdvancePurchase advancePurchase)
    implements Caller {

  /** As the job would be at another time, when its patterns may match other files. */
  JobCaller at(Instant time) {
    return new JobCaller(
        catalog,
        loginName,
        viewer,
        job.submittedAt(time),
        work,
        meanings,
        fresh,
        files,
        advancePurchase);
  }

  @Override
  public Caller forBuiltInTables() {
    work.noteReadOfBuiltInTables();
    return new JobCaller(
        catalog, loginName, viewer, job, work.earliest(), meanings, fresh, files, advancePurchase);
  }

  /**
   * The next runs of a schedule that was handed on see as the heir, so they would change other rows
   * than its author meant.
   */
  @Override
  public void checkUseOfViewer() {
    if (meanings.all().author() instanceof String author
        && !author.equals(viewer.user())
        && job.statement() instanceof DataStatement.Changing change
        && !(change instanceof DataStatement.Insert)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the job changes rows and reads current_user, a catalog or a table with row-level security, but was written by \"%s\" and now runs as \"%s\": check its statement, and give it again with ALTER JOB ... AS"
              .formatted(author, viewer.user()));
    }
  }

  @Override
  public boolean keepsWhatItReads() {
    return true;
  }

  @Override
  public int processId() {
    return job.processId();
  }

  @Override
  public Settings settings() {
    return job.settings();
  }

  @Override
  public void set(Setting setting, @Nullable String value, boolean local) {
    throw SqlException.unsupported("changing a setting in a job");
  }

  @Override
  public Instant now() {
    return job.now();
  }

  /** In each of its runs, what was still to come at SUBMIT. */
  @Override
  public boolean isStillToCome(Instant time) {
    return time.isAfter(job.now());
  }

  @Override
  public CatalogView definitions() {
    return new CatalogView(catalog.get());
  }

  @Override
  public Map<String, ScanSource> pinnedFiles() {
    return job.files();
  }

  @Override
  public boolean isFresh() {
    return fresh.getAsBoolean();
  }

  @Override
  public Optional<PieceLog> pieces() {
    return Optional.ofNullable(files).map(JobFiles::pieces);
  }

  @Override
  public Optional<String> stagingFolder() {
    return Optional.ofNullable(files).map(JobFiles::stagingFolder);
  }

  @Override
  public void checkFailuresWereJudged() {
    if (files != null) {
      files.checkFailuresWereJudged();
    }
  }

  @Override
  public byte[] once(String name, Supplier<byte[]> make) {
    return files == null ? make.get() : files.once(name, make);
  }

  @Override
  public byte[] oncePerSnapshot(String name, Supplier<byte[]> make) {
    return once(inSnapshot(name), make);
  }

  @Override
  public boolean hasKept(String name) {
    return files != null && files.hasKept(inSnapshot(name));
  }

  private String inSnapshot(String name) {
    boolean moved = job.moves() != null && job.movesWhole();
    return moved ? name + " at " + job.laterVersions().getLast() : name;
  }

  @Override
  public void noteUpload(String path, String id) {
    requireNonNull(files).noteUpload(path, id);
  }

  @Override
  public void requireCommitted(String action) {
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the job's definitions changed while it started");
  }

  /** A job has no client. Its count of NULLs is given by WAIT FOR JOB. */
  @Override
  public void notice(Notice notice) {}

  @Override
  public boolean predatesFolderColumns() {
    return job.predatesFolderColumns();
  }

  /** A view's refresh knows its rows by plans that a seed would change. */
  @Override
  public Optional<Long> seed() {
    return Optional.ofNullable(job.seed()).filter(_ -> !job.movesWhole());
  }
}
