package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.Viewer;
import dev.lanternfish.engine.write.ConcurrentChanges;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.PinnedVersions;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a job reads once it has lost a race: its target's rows in its latest snapshot, and all else
 * as in its first.
 */
final class JobSnapshots {

  private JobSnapshots() {}

  static SqlTransaction begin(Services services, JobDefinition job) {
    if (job.moves() == null) {
      return services.beginAt(job.catalogVersion());
    }
    SqlTransaction work = services.beginAt(job.laterVersions().getLast());
    try {
      showSources(services, job, work);
      return work;
    } catch (RuntimeException e) {
      work.close();
      throw e;
    }
  }

  /**
   * As whom a run sees: the user who held the job in the snapshot of its sources.
   *
   * @param user who holds it now
   * @param work a transaction of the run that has changed nothing yet
   */
  static Viewer viewer(
      Services services, String name, String user, JobDefinition job, SqlTransaction work) {
    String then =
        job.meanings() instanceof ResolvedNames names && names.author() instanceof String author
            ? holderIn(work.earliest().catalog(), name, job)
                .or(() -> recordedHolder(services, name, job))
                .orElse(author)
            : user;
    return new Viewer(then, work.earliest().catalog());
  }

  /**
   * Empty if the snapshot is older than the SUBMIT. A job's transaction leaves out the records of
   * jobs, so this reads its bookmark. One at a time, since 1,000 jobs may be handed on at once.
   */
  private static synchronized Optional<String> recordedHolder(
      Services services, String name, JobDefinition job) {
    boolean moved = job.moves() != null && job.movesWhole();
    long version = moved ? job.laterVersions().getLast() : job.catalogVersion();
    return holderIn(
        new CatalogView(new PinnedVersions(services.catalog()).read(version)), name, job);
  }

  private static Optional<String> holderIn(CatalogView snapshot, String name, JobDefinition job) {
    return job.moves() != null && job.movesWhole()
        ? snapshot.get(JobEntry.KEYSPACE, name).map(JobEntry::user)
        : snapshot.get(Schedule.KEYSPACE, name).map(Schedule::user);
  }

  /** Completes a transaction on a later snapshot of the job. */
  static void showSources(Services services, JobDefinition job, SqlTransaction work) {
    work.continueJobOf(job.catalogVersion());
    if (job.movesWhole()) {
      return;
    }
    SqlTransaction first = services.beginAt(job.catalogVersion());
    work.readEarlierFrom(first);
    work.hideColumnsAddedTo(target(job, first));
    showFirstAccess(key(requireNonNull(job.moves()).table()), first, work);
    for (RelationEntry source : sources(job, first.catalog())) {
      if (source.body() instanceof RelationEntry.Stored) {
        work.show(source, first.table(source));
      } else {
        work.show(source);
      }
    }
  }

  /** The target's owner and policies choose its rows, so they are sources too. */
  private static void showFirstAccess(String target, SqlTransaction first, SqlTransaction work) {
    Access then = first.catalog().require(Keyspace.RELATIONS, target).access();
    work.catalog()
        .get(Keyspace.RELATIONS, target)
        .filter(now -> !now.access().equals(then))
        .ifPresent(now -> work.show(now.withAccess(then)));
  }

  /** Empty if the job reads one snapshot. */
  static Optional<ConcurrentChanges> concurrent(Services services, JobDefinition job) {
    if (job.moves() == null) {
      return Optional.empty();
    }
    try (SqlTransaction later = services.beginAt(job.laterVersions().getLast())) {
      return concurrent(services, job, later);
    }
  }

  /** Takes a plain transaction on the job's latest snapshot, whose pin then has the sources too. */
  static Optional<ConcurrentChanges> concurrent(
      Services services, JobDefinition job, SqlTransaction later) {
    if (job.movesWhole()) {
      return Optional.empty();
    }
    try (SqlTransaction first = services.beginAt(job.catalogVersion())) {
      Map<String, ScanSource.Table> rows = new HashMap<>();
      boolean lost = false;
      for (RelationEntry source : sources(job, first.catalog())) {
        lost |= wasReplaced(source, later.catalog());
        if (source.body() instanceof RelationEntry.Stored) {
          Table then = first.table(source);
          Optional<ScanSource.Table> now = laterRows(source, then, later);
          now.ifPresent(found -> rows.put(then.source().metadataLocation(), found));
          lost |= now.isEmpty() && !Retention.wasLast(services.catalog().cached(), then);
        }
      }
      Instant time = requireNonNullElse(requireNonNull(job.moves()).time(), job.now());
      return Optional.of(
          new ConcurrentChanges(target(job, first).source(), lost ? null : rows, time));
    }
  }

  private static Table target(JobDefinition job, SqlTransaction work) {
    return work.table(
        work.catalog().require(Keyspace.RELATIONS, key(requireNonNull(job.moves()).table())));
  }

  /** All that it reads, through views and functions too, but for its target. */
  private static Set<RelationEntry> sources(JobDefinition job, CatalogView first) {
    String target = key(requireNonNull(job.moves()).table());
    Deque<RelationEntry> used = new ArrayDeque<>(requireNonNull(job.meanings()).entriesIn(first));
    Set<RelationEntry> sources = new HashSet<>();
    Set<RelationEntry> policed = new HashSet<>();
    while (used.poll() instanceof RelationEntry relation) {
      if (!relation.key().equals(target)
          && sources.add(relation)
          && relation.materialized().isEmpty()) {
        relation.query().ifPresent(query -> used.addAll(query.reads(first)));
      }
      if (policed.add(relation)) {
        relation.policyConditions().forEach(condition -> used.addAll(condition.reads(first)));
      }
    }
    return sources;
  }

  /**
   * Empty if it is gone, or may have been made ready for the next job. One whose files have only
   * been merged counts as unchanged.
   */
  private static Optional<ScanSource.Table> laterRows(
      RelationEntry source, Table then, SqlTransaction later) {
    return successor(later.catalog(), source)
        .filter(now -> truncations(now) == truncations(source))
        .map(later::table)
        .map(now -> (now.hasContentOf(then) ? then : now).source())
        .filter(now -> !source.temporary() || now.equals(then.source()));
  }

  /** Whether its name now stands for other contents or another query. */
  private static boolean wasReplaced(RelationEntry source, CatalogView later) {
    return !source.temporary()
        && later
            .get(Keyspace.RELATIONS, source.key())
            .filter(
                now ->
                    now.oid() != source.oid()
                        || truncations(now) != truncations(source)
                        || !now.query()
                            .map(RelationEntry.View::sql)
                            .equals(source.query().map(RelationEntry.View::sql)))
            .isPresent();
  }

  private static long truncations(RelationEntry table) {
    return table.body() instanceof RelationEntry.Stored stored ? stored.truncations() : -1;
  }

  private static Optional<RelationEntry> successor(CatalogView later, RelationEntry relation) {
    return later.list(Keyspace.RELATIONS).stream()
        .filter(other -> other.oid() == relation.oid())
        .findFirst();
  }

  static String key(TableName table) {
    return Keyspace.path(table.schema(), table.name());
  }

  static ConflictException changed(TableName table) {
    if (table.schema().isEmpty()) {
      // No statement can name the table of a view's kept answers.
      return new ConflictException(
          "another refresh changed the view's kept answers while the job ran");
    }
    return new ConflictException(
        "table \"%s\" was dropped, renamed or altered while the job ran".formatted(table));
  }

  /** Pins the tables that a trial on a later snapshot has used. */
  static void pinLater(CatalogView catalog, String job, SqlTransaction trial) {
    catalog.add(trial.pin(holder(job, trial.catalogVersion())));
  }

  static void unpin(CatalogView catalog, String job) {
    catalog.add(Tables.unpin(job));
    catalog.get(JobDefinition.KEYSPACE, job).stream()
        .flatMap(definition -> definition.laterVersions().stream())
        .map(version -> holder(job, version))
        .forEach(holder -> catalog.add(Tables.unpin(holder)));
  }

  /** No job's name can hold U+0000. */
  private static String holder(String job, long version) {
    return job + '\0' + version;
  }
}
