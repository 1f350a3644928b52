package dev.lanternfish.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.WriteClaim;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a job keeps in the store until it commits or is dropped: its pieces and staged rows. */
final class JobFiles {
  private static final Logger LOG = LoggerFactory.getLogger(JobFiles.class);
  private static final String ROOT = "jobs/";
  private static final Pattern KEY =
      Pattern.compile(ROOT + "(\\d{8}_\\d{6}_[0-9a-f]{12})/([^/]+|tables/.+)");

  /**
   * The catalog's part, under the job's name.
   *
   * @param resumes how often it has been run again with its failed rows forgotten
   * @param segments those of its {@link PieceLog}
   * @param firstEpoch that of the run which SUBMIT or RESUME last started; 0 if it is unknown
   */
  record Entry(int resumes, List<String> segments, long firstEpoch) {
    static final Keyspace<Entry> KEYSPACE = Keyspace.of("job-pieces", Entry.class);

    static Entry of(CatalogView catalog, String job) {
      return catalog.get(KEYSPACE, job).orElse(new Entry(0, List.of(), 1));
    }
  }

  /** Ends a try that has to be repeated with its failed rows forgotten. */
  static final class UnjudgedFailures extends SqlException {
    UnjudgedFailures() {
      super(
          SqlState.SERIALIZATION_FAILURE, "all rows of a call site failed, some in an earlier run");
    }
  }

  private final Catalog catalog;
  private final ObjectStore store;
  private final JobEntry job;
  private volatile Supplier<PieceLog> pieces = Suppliers.memoize(this::openLog);

  /** Whether the present try is the first since its failed rows were last forgotten. */
  private volatile boolean firstTry;

  /**
   * @param job as it stood when the run got it
   */
  JobFiles(Services services, JobEntry job) {
    this.catalog = services.catalog();
    this.store = services.storage().store();
    firstTry = Entry.of(new CatalogView(catalog.cached()), job.name()).firstEpoch() == job.epoch();
    this.job = job;
  }

  /** False once the job has been resumed, and if that is unknown. */
  boolean isAsSubmitted() {
    return Entry.of(new CatalogView(catalog.cached()), job.name()).firstEpoch() == 1;
  }

  void startAgain() {
    firstTry = false;
  }

  void checkFailuresWereJudged() {
    if (!firstTry) {
      throw new UnjudgedFailures();
    }
  }

  /** Has the next try ask about the failed rows again, as RESUME JOB does. */
  void forgetFailures() {
    Edit forget =
        latest -> {
          job.requireHeld(latest);
          Entry entry = Entry.of(latest, job.name());
          latest.put(
              Entry.KEYSPACE, job.name(), new Entry(entry.resumes() + 1, entry.segments(), 0));
        };
    catalog.commit(forget::changeOf);
    pieces = Suppliers.memoize(this::openLog);
    firstTry = true;
  }

  static String folder(JobEntry job) {
    return ROOT + job.queryId() + "/";
  }

  String stagingFolder() {
    return folder(job) + "tables";
  }

  /** Blocks the first time. */
  PieceLog pieces() {
    return pieces.get();
  }

  private PieceLog openLog() {
    Entry entry = Entry.of(new CatalogView(catalog.cached()), job.name());
    return new PieceLog(store, folder(job), entry.resumes(), entry.segments(), this::link);
  }

  private void link(List<String> segments) {
    Edit link =
        latest -> {
          job.requireHeld(latest);
          Entry entry = Entry.of(latest, job.name());
          latest.put(
              Entry.KEYSPACE, job.name(), new Entry(entry.resumes(), segments, entry.firstEpoch()));
        };
    catalog.commit(link::changeOf);
  }

  /** What an earlier run kept under the name. If that is missing or damaged, it is made again. */
  byte[] once(String name, Supplier<byte[]> make) {
    String key = keyOf(name);
    byte[] sealed = store.get(key).orElse(null);
    if (sealed == null) {
      byte[] made = make.get();
      if (store.putIfAbsent(key, Sealed.write(made))) {
        return made;
      }
      // Another run came first, and its pieces may rest on what it kept.
      sealed = store.require(key, () -> store.get(key));
    }
    try {
      return Sealed.read(sealed, byte[].class, store.uri(key));
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
    }
    byte[] made = make.get();
    store.replace(key, Sealed.write(made));
    return made;
  }

  boolean hasKept(String name) {
    return store.stat(keyOf(name)).isPresent();
  }

  private String keyOf(String name) {
    return folder(job) + "once-" + Hashing.sha256().hashString(name, UTF_8);
  }

  void noteUpload(String path, String id) {
    new UploadNote(store.uri(""), path, id).write(store, folder(job));
  }

  /** A part of RESUME JOB. A job that failed on a file of its own starts afresh. */
  static void resume(CatalogView catalog, JobEntry job) {
    Entry entry = Entry.of(catalog, job.name());
    boolean damaged =
        job.failure() instanceof Failure failure
            && (failure.state() == SqlState.DATA_CORRUPTED
                || failure.state() == SqlState.UNDEFINED_FILE)
            && failure.message().contains(folder(job));
    catalog.put(
        Entry.KEYSPACE,
        job.name(),
        new Entry(entry.resumes() + 1, damaged ? List.of() : entry.segments(), job.epoch() + 1));
  }

  /** A part of the commit or of DROP JOB. */
  static void release(CatalogView catalog, String job) {
    if (catalog.contains(Entry.KEYSPACE, job)) {
      catalog.remove(Entry.KEYSPACE, job);
    }
    if (catalog.contains(JobBudget.Ceilings.KEYSPACE, job)) {
      catalog.remove(JobBudget.Ceilings.KEYSPACE, job);
    }
    OpenCommit.forget(catalog, job);
    catalog.removeAll(JobRestore.Unfinished.KEYSPACE, List.of(job));
    JobSnapshots.unpin(catalog, job);
    catalog.apply(latest -> WriteClaim.release(job, latest));
  }

  /** Frees the space of a job that has been released, without waiting. */
  static void deleteSoon(Services services, JobEntry job) {
    deleteSoon(services, folder(job));
  }

  static void deleteUnusedSoon(Services services) {
    deleteSoon(services, ROOT);
  }

  private static void deleteSoon(Services services, String prefix) {
    Thread.startVirtualThread(
        () -> {
          try {
            deleteUnused(services, prefix);
          } catch (SqlException e) {
            LOG.warn("Left the files in {} for later: {}", prefix, e.getMessage());
          }
        });
  }

  /** Deletes what jobs that can no longer run have left behind. */
  static void deleteUnused(Services services) {
    deleteUnused(services, ROOT);
  }

  private static void deleteUnused(Services services, String prefix) {
    ObjectStore store = services.storage().store();
    // Listed first, since a job is in the catalog before it writes anything.
    List<String> keys = store.list(prefix).stream().map(ObjectStore.Listed::key).toList();
    var catalog = new CatalogView(services.catalog().snapshot());
    Set<String> unfinished =
        catalog.list(JobEntry.KEYSPACE).stream()
            .filter(job -> job.state() != JobEntry.State.COMMITTED)
            .map(JobEntry::queryId)
            .collect(Collectors.toCollection(HashSet::new));
    // Their requests are needed to read their replies.
    BatchEntry.all(catalog).stream()
        .filter(batch -> !batch.hasEnded())
        .forEach(batch -> unfinished.add(batch.queryId()));
    Deletions.run(
        store,
        keys.stream()
                .filter(
                    key -> {
                      Matcher ours = KEY.matcher(key);
                      return ours.matches()
                          && !unfinished.contains(ours.group(1))
                          && UploadNote.settle(services.storage(), key);
                    })
                .toList()
            ::forEach);
  }
}
