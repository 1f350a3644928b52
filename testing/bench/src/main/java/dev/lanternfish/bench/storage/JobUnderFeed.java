package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.Tickets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Times the overnight job on a quiet table, and again while that table is fed and merged. */
record JobUnderFeed(ScratchCluster scratch, Sql sql, long rows, int quota) {
  /** Returns the line of figures. */
  String measure(int writers) throws Exception {
    var tickets =
        new Tickets(
            rows,
            ThreadLocalRandom.current().nextInt(1_000_000),
            Tickets.previousMonth(),
            1,
            0.3,
            Tickets.Placement.NATURAL,
            false,
            Tickets.USUAL_TEXT_BYTES);
    var job = new OvernightJob(tickets);
    try (FakeModelProcess model = FakeModelProcess.start();
        var thread = Executors.newVirtualThreadPerTaskExecutor()) {
      // Without the tail, whose luck would hide a difference.
      model.client().configure(Map.of("quota", quota, "tail_share", 0));
      OvernightJob.defineModel(
          sql, model.client().url(), "http = '2', requests_per_second = " + quota, 1);
      OvernightJob.load(sql, OvernightJob.writeFiles(tickets, scratch.dir().resolve("tickets")));
      sql.run("ALTER SYSTEM SET auto_optimize_delay = 0");

      var _ = run(job, "warm_up");
      double quiet = run(job, "quiet");
      Future<Double> fed = thread.submit(() -> run(job, "fed"));
      var feeder = new Feeder(Feeder.TICKETS, Duration.ZERO);
      double rate = feeder.run(Feeder.inTurn(scratch.cluster()), writers, fed::isDone);

      checkState(sql.number("SELECT count(*) FROM tickets WHERE id < 0") == feeder.rows());
      return "The job: %.1f s alone, %.1f s beside %.1f commits/s, or %.2f times as long"
          .formatted(quiet, fed.get(), rate, fed.get() / quiet);
    }
  }

  private double run(OvernightJob job, String name) throws Exception {
    sql.run("CLEAR MODEL CACHE");
    Timings taken =
        Timings.of(
            "the job, " + name,
            1,
            () -> {
              sql.run("SUBMIT JOB " + name + " AS " + job.statement(name));
              sql.run("WAIT FOR JOB " + name);
            });
    var _ = DigestCheck.of(job, sql, name);
    return taken.percentile(50);
  }
}
