package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.WriteClaim;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one run does about commits that it has lost to other writers. It goes on with a later
 * snapshot of the target, and so does again only the pieces whose input has changed.
 */
final class TargetRaces {
  private static final int BEFORE_CLAIMING = 3;
  private static final Duration FIRST_CLAIM = Duration.ofMinutes(15);

  private record Loss(TableName table, ResolvedNames meanings) {}

  private final Services services;
  private final JobEntry job;
  private final InstantSource clock;

  private JobDefinition definition;
  private @Nullable Loss pending;

  private boolean lostToInserts;
  private int lost;
  private Duration claimLength = FIRST_CLAIM;
  private Instant claimEnd = Instant.MAX;

  TargetRaces(Services services, JobEntry job, JobDefinition definition, InstantSource clock) {
    this.clock = clock;
    this.services = services;
    this.job = job;
    this.definition = definition;
  }

  /** A new materialized view can only lose to a change of its sources, which it must not claim. */
  private boolean isTarget(TableName table) {
    return !(definition.statement() instanceof DataStatement.CreateMaterializedView create)
        || (create.orReplace() && create.name().name().equals(table.name()));
  }

  void lost(ConflictException.Race race, ResolvedNames meanings) {
    pending = new Loss(race.table(), meanings);
    lostToInserts |= race.toInsert();
    lost++;
  }

  /** What the next try is to run. */
  JobDefinition next() {
    if (pending instanceof Loss loss) {
      if (isTarget(loss.table()) && lost >= BEFORE_CLAIMING) {
        claim(loss.table());
      }
      move(loss);
      pending = null;
    }
    return definition;
  }

  /** A claim that lapsed before its try ended is followed by one twice as long. */
  private void claim(TableName table) {
    Instant now = clock.instant();
    Duration length = now.isAfter(claimEnd) ? claimLength.multipliedBy(2) : claimLength;
    var claim = new WriteClaim(job.name(), now.plus(length), lostToInserts);
    commit(catalog -> catalog.apply(newest -> claim.on(table, newest)));
    claimLength = length;
    claimEnd = claim.until();
  }

  private void move(Loss loss) {
    try (SqlTransaction trial = services.begin()) {
      job.requireHeld(trial.catalog());
      // An earlier move whose reply was lost may have been stored.
      definition = trial.catalog().require(JobDefinition.KEYSPACE, job.name());
      if (!hasChanged(loss.table(), trial)) {
        return;
      }
      JobDefinition unchecked =
          definition.with(loss.meanings()).movedTo(trial, loss.table(), services.storage().loads());
      // For the pin, which must keep the later rows that the next try compares with.
      var _ = JobSnapshots.concurrent(services, unchecked, trial);
      JobSnapshots.showSources(services, unchecked, trial);
      JobDefinition moved = unchecked.with(unchecked.check(services, job, trial));
      JobBookmark.store(job.name(), moved, trial);
      commit(
          catalog -> {
            catalog.put(JobDefinition.KEYSPACE, job.name(), moved);
            JobSnapshots.pinLater(catalog, job.name(), trial);
          });
      definition = moved;
    }
  }

  /** It has not if the job only gave way to another's claim. Throws if it is another table now. */
  private boolean hasChanged(TableName name, SqlTransaction newest) {
    try (SqlTransaction last = JobSnapshots.begin(services, definition)) {
      Table seen = find(last, name).orElseThrow(() -> JobSnapshots.changed(name));
      Table now =
          find(newest, name)
              .filter(
                  table ->
                      !isTarget(name)
                          || (table.continues(seen) && !wasReplaced(name, last, newest)))
              .orElseThrow(() -> JobSnapshots.changed(name));
      // A refresh that wrote no file has changed only the view's entry.
      return !now.hasContentOf(seen)
          || !newest.loadRecord(name).equals(last.loadRecord(name))
          || !pieces(newest, name).equals(pieces(last, name));
    }
  }

  /** Whoever submitted the job did not mean to pay for another query. */
  private static boolean wasReplaced(TableName name, SqlTransaction last, SqlTransaction newest) {
    return !view(last, name)
        .map(view -> view.query().sql())
        .equals(view(newest, name).map(view -> view.query().sql()));
  }

  private static Optional<String> pieces(SqlTransaction work, TableName name) {
    return view(work, name).map(RelationEntry.Materialized::pieces);
  }

  private static Optional<RelationEntry.Materialized> view(SqlTransaction work, TableName name) {
    return work.catalog()
        .get(Keyspace.RELATIONS, JobSnapshots.key(name))
        .flatMap(RelationEntry::materialized);
  }

  private static Optional<Table> find(SqlTransaction work, TableName name) {
    return work.catalog()
        .get(Keyspace.RELATIONS, JobSnapshots.key(name))
        .filter(relation -> relation.body() instanceof RelationEntry.Stored)
        .map(work::table);
  }

  private void commit(Edit edit) {
    services.catalog().commit(job.whileHeld(edit)::changeOf);
  }
}
