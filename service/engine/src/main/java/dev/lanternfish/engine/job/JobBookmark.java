package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stores what a job reads of its snapshot of the catalog, which leaves out other jobs and other
 * tables.
 */
final class JobBookmark {
  /** Prefixes of the keys that grow with the number of jobs. */
  private static final List<String> OF_JOBS =
      Stream.concat(Tables.OF_JOBS.stream(), Stream.of("batch/", "batch-order/")).toList();

  /** The same for the number of relations, and of statements that are not yet in the audit. */
  private static final List<String> OF_RELATIONS =
      Stream.concat(
              Tables.OF_TABLES.stream(),
              Stream.of(
                  Keyspace.RELATIONS.key(""),
                  Provenance.KEYSPACE.key(""),
                  Change.UNCOUNTED + "record/"))
          .toList();

  private JobBookmark() {}

  /**
   * @param trial the transaction on that snapshot in which the job has been checked
   */
  static void store(String name, JobDefinition job, SqlTransaction trial) {
    Set<String> own = new HashSet<>(trial.keysOfUsedTables());
    // They say who held the job.
    own.addAll(List.of(JobEntry.KEYSPACE.key(name), Schedule.KEYSPACE.key(name)));
    for (QualifiedName relation : relationsOf(job, trial.catalog().committed())) {
      own.add(Keyspace.RELATIONS.key(RelationEntry.key(relation)));
      own.add(
          TableEntry.key(
              new TableName(Objects.requireNonNull(relation.schema()), relation.name())));
    }
    // After a race, it looks for its sources under any name.
    boolean readsAllRelations =
        trial.hasReadBuiltInTables() || job.moves() != null || job.meanings() == null;
    trial.bookmark(
        key ->
            own.contains(key)
                || (OF_JOBS.stream().noneMatch(key::startsWith)
                    && (readsAllRelations || OF_RELATIONS.stream().noneMatch(key::startsWith))));
  }

  /** Those that it names, and all that these use. A call is bound among all its overloads. */
  private static Set<QualifiedName> relationsOf(JobDefinition job, CatalogView catalog) {
    Deque<QualifiedName> pending = new ArrayDeque<>();
    if (job.meanings() instanceof ResolvedNames meanings) {
      meanings
          .names()
          .forEach(
              meaning ->
                  pending.add(new QualifiedName(meaning.schema(), meaning.written().name())));
    }
    Set<QualifiedName> found = new HashSet<>();
    while (pending.poll() instanceof QualifiedName name) {
      if (found.add(name)) {
        catalog
            .overloads(FunctionName.isSignature(name.name()) ? FunctionName.plain(name) : name)
            .forEach(overload -> pending.add(overload.qualifiedName()));
        catalog.relation(name).stream()
            .flatMap(entry -> Stream.concat(entry.query().stream(), entry.policyConditions()))
            .forEach(query -> query.dependencies().forEach(used -> pending.add(used.target())));
      }
    }
    return found;
  }
}
