package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.bench.storage.Timings;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A fixed amount of each kind of work, with every answer checked and the requests counted. */
public final class StoreWorkload {
  static final Duration IDLE_TIME = Duration.ofSeconds(5);

  public enum Step {
    /** One scan of every text, by nodes that have just started. */
    COLD_SCAN,
    WARM_SCAN,
    /** Estimates, once the table has been read. */
    ESTIMATES,
    /** Queries with calls and a LIMIT. */
    SMALL_QUERIES,
    IDLE,
    /** The overnight job, with no stored answer. */
    JOB,
    /** Many equal scans at once, by nodes that have just started. */
    COLD_SCANS,
    /** The job again, on owners that have just started and must find its answers. */
    REPEATED_JOB
  }

  /** What each step counted. */
  public record Run(Map<Step, NodeCounts> counts) {
    public NodeCounts of(Step step) {
      return Objects.requireNonNull(counts.get(step));
    }

    long requests() {
      return counts.values().stream().mapToLong(NodeCounts::requests).sum();
    }
  }

  private final Rig rig;
  private final int times;
  private final Map<Step, NodeCounts> counts = new EnumMap<>(Step.class);

  private StoreWorkload(Rig rig, int times) {
    this.rig = rig;
    this.times = times;
  }

  /** Runs on a new cluster. {@code times} is the number of scans, estimates and small queries. */
  static Run run(RigOptions options, int times) throws Exception {
    try (Rig rig = new Rig(options)) {
      var workload = new StoreWorkload(rig, times);
      workload.runSteps();
      return new Run(workload.counts);
    }
  }

  private void runSteps() throws Exception {
    try (Sql sql = rig.connect()) {
      // A merge would add its own requests to whichever step it met.
      sql.run("ALTER TABLE tickets SET (auto_optimize = 'off')");
    }
    restart();
    count(Step.COLD_SCAN, () -> scan(1));
    count(Step.WARM_SCAN, () -> scan(1));
    count(Step.ESTIMATES, () -> ask(Kind.ESTIMATE));
    count(Step.SMALL_QUERIES, () -> ask(Kind.SMALL));
    count(Step.IDLE, () -> Thread.sleep(IDLE_TIME));
    count(Step.JOB, () -> runJob("digest"));
    restart();
    count(Step.COLD_SCANS, () -> scan(times));
    long arrivals = rig.gateway.stats().arrivals;
    count(Step.REPEATED_JOB, () -> runJob("again"));
    checkState(rig.gateway.stats().arrivals == arrivals, "stored answers were bought again");
    try (Sql sql = rig.connect()) {
      for (String table : List.of("digest", "again")) {
        var _ = DigestCheck.of(rig.job, sql, table);
      }
    }
  }

  private void restart() throws Exception {
    rig.cluster().down();
    rig.cluster().up();
  }

  private void count(Step step, Timings.Work work) throws Exception {
    try (var watch = NodeWatch.of(rig)) {
      work.run();
      counts.put(step, watch.sinceStart());
    }
  }

  private void runJob(String table) throws SQLException, InterruptedException {
    var _ = rig.runJob(table);
  }

  private void ask(Kind kind) throws SQLException {
    try (Sql sql = rig.connect()) {
      for (int i = 0; i < times; i++) {
        var _ = AnalystQuestion.random(rig.job, kind).ask(sql);
      }
    }
  }

  private void scan(int atOnce) throws Exception {
    Repeaters.Question scan = Repeaters.largeScan(rig.job.tickets());
    Callable<Double> one =
        () -> {
          try (Sql sql = rig.connect()) {
            return sql.number(scan.sql());
          }
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Double> answer : threads.invokeAll(Collections.nCopies(atOnce, one))) {
        checkState(answer.get() == scan.answer(), "a scan counted %s rows", answer.get());
      }
    }
  }
}
