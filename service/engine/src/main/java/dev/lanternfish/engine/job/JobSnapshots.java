package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a job reads once it has moved: its sources as they were defined at its first snapshot, with
 * the rows of its latest. A table that has been dropped or truncated gives its first rows, and so
 * does a temporary one, since it may hold the next job's input by now.
 */
final class JobSnapshots {

  private JobSnapshots() {}

  static Work begin(Services services, JobDefinition job) {
    if (job.moves() == null) {
      return services.beginAt(job.catalogVersion());
    }
    Work work = services.beginAt(job.laterVersions().getLast());
    try {
      showSources(services, job, work);
      return work;
    } catch (RuntimeException e) {
      work.close();
      throw e;
    }
  }

  /** Completes a transaction on a later snapshot of the job. */
  static void showSources(Services services, JobDefinition job, Work work) {
    // What a materialized view stores must name the relations as they now are.
    if (job.statement() instanceof DataStatement.Materializing) {
      return;
    }
    Work first = services.beginAt(job.catalogVersion());
    work.readEarlierFrom(first);
    Map<RelationEntry, Table> rows = new HashMap<>();
    Set<RelationEntry> sources = sources(job, first.catalog());
    for (RelationEntry source : sources) {
      // The old rows would delete what was added to the target with the new, and the new may be
      // another job's input.
      if (deletesRows(job.statement()) && wasReplaced(source, work.catalog())) {
        throw new ConflictException(
            "%s \"%s\" was truncated or replaced while the job ran, and its target changed too"
                .formatted(source.kind(), source.qualifiedName()));
      }
      if (source.body() instanceof RelationEntry.Stored) {
        rows.put(source, rowsOf(source, first, work));
      }
    }
    sources.forEach(work::show);
    rows.forEach(work::show);
  }

  /** All that it reads, through views and functions too, but for its target. */
  private static Set<RelationEntry> sources(JobDefinition job, Draft first) {
    String target = key(requireNonNull(job.moves()).table());
    Deque<RelationEntry> used = new ArrayDeque<>(requireNonNull(job.meanings()).entriesIn(first));
    Set<RelationEntry> sources = new HashSet<>();
    while (used.poll() instanceof RelationEntry relation) {
      if (!relation.key().equals(target)
          && sources.add(relation)
          && relation.materialized().isEmpty()) {
        relation.query().ifPresent(query -> used.addAll(query.reads(first)));
      }
    }
    return sources;
  }

  private static Table rowsOf(RelationEntry source, Work first, Work later) {
    Table then = first.table(source);
    if (source.temporary()) {
      return then;
    }
    Draft catalog = later.catalog();
    Optional<RelationEntry> same =
        successor(catalog, source).filter(now -> truncations(now) == truncations(source));
    if (same.isPresent()) {
      return later.table(same.get()).shownAs(then).orElseThrow(() -> changed(then.name()));
    }
    return then;
  }

  /** Whether its name now stands for other contents or another query. */
  private static boolean wasReplaced(RelationEntry source, Draft later) {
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

  private static boolean deletesRows(DataStatement statement) {
    return statement instanceof DataStatement.Delete
        || (statement instanceof DataStatement.Merge merge && merge.deletesRows());
  }

  private static Optional<RelationEntry> successor(Draft later, RelationEntry relation) {
    return later.list(Keyspace.RELATIONS).stream()
        .filter(other -> other.oid() == relation.oid())
        .findFirst();
  }

  static String key(TableName table) {
    return Keyspace.path(table.schema(), table.name());
  }

  static ConflictException changed(TableName table) {
    return new ConflictException(
        "table \"%s\" was dropped, renamed or altered while the job ran".formatted(table));
  }

  /** Pins the tables that a trial on a later snapshot has used. */
  static void pinLater(Draft catalog, String job, Work trial) {
    catalog.add(trial.pin(holder(job, trial.catalogVersion())));
  }

  static void unpin(Draft catalog, String job) {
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
