package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideCommit;
import java.util.List;

/**
 * A job's attempt to commit in another system, from just before it is sent until its outcome is
 * stored. It is kept under the job's name.
 *
 * @param rows how many it writes
 */
record OpenCommit(CommitAttempt attempt, long rows) {
  static final Keyspace<OpenCommit> KEYSPACE = Keyspace.of("job-open-commit", OpenCommit.class);

  /** Any other error than 08007 would promise that the job's rows never become visible. */
  static SqlException qualify(CatalogView catalog, String job, SqlException error) {
    return catalog
        .get(KEYSPACE, job)
        .filter(_ -> error.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
        .<SqlException>map(open -> OutsideCommit.unknownOutcome(open.attempt, error.getMessage()))
        .orElse(error);
  }

  static void forget(CatalogView catalog, String job) {
    catalog.removeAll(KEYSPACE, List.of(job));
  }
}
