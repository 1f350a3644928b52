package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.lanternfish.bench.faults.StoreNodes;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description =
        "Time a table that is fed by many small commits, planning over many files, and a job under the feed.")
public final class FeedBench implements Callable<Integer> {
  private static final int ROUNDS = 5;
  private static final Feeder.Target FEED = new Feeder.Target("feed", "1, 'ticket'", "n = n + 1");
  private static final String TABLES =
      "CREATE TABLE feed (id bigint, n int, body text); CREATE TABLE other (i int)";

  enum Part {
    COMMITS,
    PLANNING,
    JOB
  }

  @Option(
      names = "--parts",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}. By default all.")
  List<Part> parts = new ArrayList<>();

  @Option(names = "--minio", required = true, description = "The MinIO program.")
  Path minio = Path.of("minio");

  @Option(names = "--round-trip-millis", description = "To the store.")
  int roundTripMillis = 30;

  @Option(names = "--writers")
  int writers = 50;

  @Option(names = "--coordinators")
  int coordinators = 1;

  @Option(names = "--commits", description = "Inserts of 10 rows.")
  int commits = 20_000;

  @Option(names = "--rest-seconds", description = "The pause after the last commit, for merges.")
  int restSeconds = 30;

  @Option(names = "--files", description = "In the table that is planned over.")
  int files = 100_000;

  @Option(names = "--job-rows", description = "The tickets of the overnight job.")
  long jobRows = 500_000;

  @Option(names = "--quota", description = "The job's requests a second.")
  int quota = 5000;

  private interface Experiment<T> {
    T run(ScratchCluster scratch, Sql sql) throws Exception;
  }

  private final List<String> figures = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    for (Part part : parts.isEmpty() ? List.of(Part.values()) : parts) {
      switch (part) {
        case COMMITS -> compareWithOneLoad();
        case PLANNING -> plan();
        case JOB ->
            figures.add(
                onDistantStore(
                    (scratch, sql) ->
                        new JobUnderFeed(scratch, sql, jobRows, quota).measure(writers)));
      }
    }
    figures.forEach(System.out::println);
    return 0;
  }

  private <T> T onDistantStore(Experiment<T> experiment) throws Exception {
    try (var scratch = new ScratchCluster(StoreNodes.ENVIRONMENT);
        var server = new StoreNodes(minio, scratch.dir().resolve("minio"), "127.0.0.1", 1)) {
      NodeConfig.Store near = server.start();
      try (var relay =
          new DistantRelay(requireNonNull(near.s3Endpoint()), Duration.ofMillis(roundTripMillis))) {
        LocalCluster cluster = scratch.cluster();
        cluster.up(
            ClusterShape.onFreePorts(scratch.dir(), 2, coordinators)
                .withStore(new NodeConfig.Store(near.location(), relay.url())));
        try (Sql sql = new Sql(cluster.connect(0))) {
          sql.run(TABLES);
          return experiment.run(scratch, sql);
        }
      }
    }
  }

  private void compareWithOneLoad() throws Exception {
    var feeder = new Feeder(FEED, Duration.ZERO);
    List<Timings> fed =
        onDistantStore(
            (scratch, _) -> {
              double rate =
                  feeder.run(
                      Feeder.inTurn(scratch.cluster()),
                      writers,
                      () -> feeder.inserts.count() >= commits);
              figures.add(
                  "%.1f commits/s (target 50), p99 %.2f s (2), another table's p99 %.2f s and worst %.2f s (1)"
                      .formatted(
                          rate,
                          feeder.inserts.percentile(99),
                          feeder.others.percentile(99),
                          feeder.others.percentile(100)));
              Thread.sleep(Duration.ofSeconds(restSeconds));
              System.out.printf("After %,d commits:%n", feeder.inserts.count());
              return measureTable(scratch.cluster(), feeder.rows(), feeder.updatedRows());
            });
    List<Timings> loaded =
        onDistantStore(
            (scratch, sql) -> {
              sql.run(
                  "INSERT INTO feed SELECT -i, 1, 'ticket' FROM generate_series(1, %d) i"
                      .formatted(feeder.rows()));
              System.out.println("The same rows, loaded at once:");
              return measureTable(scratch.cluster(), feeder.rows(), 0);
            });
    figures.add(
        Streams.zip(
                fed.stream(),
                loaded.stream(),
                (a, b) -> "%s %.2f".formatted(a.name, a.percentile(50) / b.percentile(50)))
            .collect(Collectors.joining(", ", "Fed over loaded at once (target 2): ", "")));
  }

  private static List<Timings> measureTable(LocalCluster cluster, int allRows, int updatedRows)
      throws Exception {
    coordinator(cluster).kill();
    Timings start = Timings.of("a coordinator's start", 1, cluster::up);
    try (Sql sql = new Sql(cluster.connect(0))) {
      String rows = Integer.toString(allRows);
      List<String> expected = List.of(rows, rows, Integer.toString(updatedRows));
      Timings.Work count =
          () -> {
            var found =
                sql.rows("SELECT count(*), count(DISTINCT id), sum(n - 1) FROM feed").getFirst();
            checkState(found.equals(expected), "counted %s, not %s", found, expected);
          };
      // It runs the same sweep as the half-hourly collection.
      Timings.Work collect = () -> sql.run("VACUUM other RETAIN '24 hours'");
      return List.of(
          start,
          Timings.of("the first count", 1, count),
          Timings.of("a count", ROUNDS, count),
          Timings.of("a commit", ROUNDS, () -> sql.run(FEED.insert(-1))),
          afterFirst(collect));
    }
  }

  private static Timings afterFirst(Timings.Work collect) throws Exception {
    Timings.of("the first collection", 1, collect);
    return Timings.of("the second collection", 1, collect);
  }

  private void plan() throws Exception {
    try (var scratch = new ScratchCluster();
        Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
      var table = new ManyFiles(coordinator(scratch.cluster()).process().orElseThrow(), sql, files);
      table.load();
      figures.add(table.measure());
    }
  }

  private static LocalNode coordinator(LocalCluster cluster) throws IOException {
    return cluster.nodes(Role.COORDINATOR).getFirst();
  }
}
