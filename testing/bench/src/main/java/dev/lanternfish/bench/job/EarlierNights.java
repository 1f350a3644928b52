package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.answers.SyntheticAnswers;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;

/** The answers that are in the store before a night begins. */
final class EarlierNights {
  /** One in so many of the job's tickets has been asked about. */
  static final int PARTS = 10;

  private static final Duration UPLOAD_LIMIT = Duration.ofMinutes(2);

  private EarlierNights() {}

  /**
   * Replaces the model's answers with so many that no ticket asks for. Owners learn of them only as
   * they start, so a local cluster is restarted.
   */
  static void storeUnrelatedAnswers(Rig rig, long count)
      throws IOException, InterruptedException, SQLException {
    try (Sql sql = rig.connect()) {
      sql.run("CLEAR MODEL CACHE");
      // Its file shows where the model's answers belong.
      sql.run("SELECT ai_complete('the first night')");
    }
    if (count == 0) {
      return;
    }
    try (ObjectStore store = rig.openStore()) {
      awaitFirstAnswer(store);
      if (rig.isLocal()) {
        rig.cluster().down();
      }
      new SyntheticAnswers(store).addRuns(count);
    }
    if (rig.isLocal()) {
      rig.cluster().up();
    }
  }

  /** Writes one machine's share, once {@link #storeUnrelatedAnswers} has run with a count of 0. */
  static void storePart(RigOptions options, long count, int part, int parts)
      throws InterruptedException {
    try (ObjectStore store = options.openStore()) {
      awaitFirstAnswer(store);
      new SyntheticAnswers(store).addRuns(count, part, parts);
    }
  }

  private static void awaitFirstAnswer(ObjectStore store) throws InterruptedException {
    for (Instant limit = Instant.now().plus(UPLOAD_LIMIT); store.list("answers/").isEmpty(); ) {
      checkState(Instant.now().isBefore(limit), "the cluster wrote no answer to that store");
      Thread.sleep(200);
    }
  }

  /** Runs the job on its oldest tickets, and returns how many answers that has stored. */
  static long askAboutOldestTickets(Rig rig, String table) throws SQLException {
    OvernightJob job = rig.job;
    long end = job.firstId() + (job.tickets().rows() - job.firstId()) / PARTS;
    try (Sql sql = rig.connect()) {
      sql.run(job.statement(table) + " AND id < " + end);
      return DigestCheck.ofPart(job, sql, table, 0, PARTS).distinctRequests();
    }
  }
}
