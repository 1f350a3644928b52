package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a job reads: its latest snapshot, and from its first the relations that have since been
 * dropped. Its session's temporary relations count as dropped, since they may hold the next job's
 * input by now.
 */
final class JobSnapshots {
  private JobSnapshots() {}

  static Work begin(Services services, JobDefinition job) {
    if (job.moves() == null) {
      return services.beginAt(job.catalogVersion());
    }
    Work work = services.beginAt(job.laterVersions().getLast());
    try {
      addDropped(services, job, work);
      return work;
    } catch (RuntimeException e) {
      work.close();
      throw e;
    }
  }

  /** Completes a transaction on a later snapshot of the job. */
  static void addDropped(Services services, JobDefinition job, Work work) {
    Work first = services.beginAt(job.catalogVersion());
    work.readEarlierFrom(first);
    Draft later = work.catalog();
    TableName target = requireNonNull(job.moves()).table();
    Deque<RelationEntry> used =
        new ArrayDeque<>(requireNonNull(job.meanings()).entriesIn(first.catalog()));
    Set<String> seen = new HashSet<>();
    while (used.poll() instanceof RelationEntry relation) {
      boolean setAside = relation.temporary() && !relation.key().equals(key(target));
      if (!seen.add(relation.key())
          || (!setAside && later.contains(Keyspace.RELATIONS, relation.key()))) {
        continue;
      }
      Optional<RelationEntry> renamed = setAside ? Optional.empty() : successor(later, relation);
      if (renamed.isPresent()) {
        work.alias(relation.key(), renamed.get());
        continue;
      }
      work.readEarlier(relation);
      if (relation.materialized().isEmpty()) {
        for (RelationEntry inner :
            relation.query().map(query -> query.reads(first.catalog())).orElse(List.of())) {
          // A dropped view has not followed the changes of its tables' columns.
          if (inner.body() instanceof RelationEntry.Stored && !inner.temporary()) {
            later
                .get(Keyspace.RELATIONS, inner.key())
                .or(() -> successor(later, inner))
                .filter(
                    now ->
                        !(now.body() instanceof RelationEntry.Stored
                            && work.table(now).continues(first.table(inner))))
                .ifPresent(
                    _ -> {
                      throw changed(inner.tableName());
                    });
          }
          used.add(inner);
        }
      }
    }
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
        .forEach(version -> catalog.add(Tables.unpin(holder(job, version))));
  }

  /** No job's name can hold U+0000. */
  private static String holder(String job, long version) {
    return job + '\0' + version;
  }
}
