package dev.lanternfish.engine.job;

import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Claim;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.TableName;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one run does about commits that it has lost to other writers of its target. It goes on with
 * the target as it now stands, and so does again only the pieces whose input has changed. Its other
 * tables stay as they were.
 */
final class TargetRaces {
  private static final int BEFORE_CLAIMING = 3;
  private static final Duration CLAIM = Duration.ofMinutes(15);

  private final Catalog catalog;
  private final JobEntry job;
  private @Nullable TableName target;
  private boolean lostToInserts;
  private int lost;

  TargetRaces(Catalog catalog, JobEntry job) {
    this.catalog = catalog;
    this.job = job;
  }

  void lost(ConflictException.Race race) {
    target = race.table();
    lostToInserts |= race.toInsert();
    lost++;
  }

  /** Readies a transaction that has just begun. */
  void prepare(Work work) {
    TableName table = target;
    if (table == null) {
      return;
    }
    if (lost >= BEFORE_CLAIMING) {
      var claim = new Claim(job.name(), Instant.now().plus(CLAIM), lostToInserts);
      catalog.commit(
          newest -> {
            job.requireHeld(new Draft(newest));
            return claim.on(table, newest);
          });
    }
    work.changeTables().catchUp(table, job.name());
  }
}
