package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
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
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description = "Time a table that is fed by many small commits, and planning over many files.")
public final class FeedBench implements Callable<Integer> {
  private static final int ROWS_PER_COMMIT = 10;
  private static final int COMMITS_PER_UPDATE = 100;
  private static final int ROUNDS = 5;
  private static final int PLANNED_QUERIES = 50;
  private static final int FILES_PER_INSERT = 1000;
  private static final String TABLES =
      "CREATE TABLE feed (id bigint, n int, body text); CREATE TABLE other (i int)";

  @Option(names = "--minio", required = true, description = "The MinIO program.")
  Path minio = Path.of("minio");

  @Option(names = "--round-trip-millis", description = "To the store.")
  int roundTripMillis = 30;

  @Option(names = "--writers")
  int writers = 50;

  @Option(names = "--coordinators")
  int coordinators = 1;

  @Option(names = "--commits", description = "Inserts of 10 rows. 0 skips that part.")
  int commits = 20_000;

  @Option(names = "--rest-seconds", description = "The pause after the last commit, for merges.")
  int restSeconds = 120;

  @Option(names = "--files", description = "In the table that is planned over. 0 skips that part.")
  int files = 100_000;

  private interface Work {
    void run() throws Exception;
  }

  private interface Experiment {
    void run(LocalCluster cluster, Sql sql) throws Exception;
  }

  @Override
  public Integer call() throws Exception {
    if (commits > 0) {
      onDistantStore(this::feed);
      onDistantStore(this::loadAtOnce);
    }
    if (files > 0) {
      try (var scratch = new ScratchCluster();
          Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
        plan(scratch.cluster(), sql);
      }
    }
    return 0;
  }

  private void onDistantStore(Experiment experiment) throws Exception {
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
          experiment.run(cluster, sql);
        }
      }
    }
  }

  private void feed(LocalCluster cluster, Sql sql) throws Exception {
    var next = new AtomicInteger();
    Queue<Double> inserts = new ConcurrentLinkedQueue<>();
    Queue<Double> others = new ConcurrentLinkedQueue<>();
    Queue<Double> updates = new ConcurrentLinkedQueue<>();
    var updated = new AtomicInteger();
    List<Experiment> clients = new ArrayList<>();
    clients.addAll(
        Collections.<Experiment>nCopies(
            writers,
            (_, session) -> {
              for (int commit; (commit = next.getAndIncrement()) < commits; ) {
                String insert = insert(commit);
                inserts.add(seconds(() -> session.run(insert)));
              }
            }));
    clients.add(
        (_, session) -> {
          while (next.get() < commits) {
            others.add(seconds(() -> session.run("INSERT INTO other VALUES (1)")));
            Thread.sleep(1000);
          }
        });
    clients.add(
        (_, session) -> {
          for (int done; (done = next.get()) < commits; Thread.sleep(50)) {
            if (done / COMMITS_PER_UPDATE > updates.size()) {
              String update =
                  "UPDATE feed SET n = n + 1 WHERE id = %d RETURNING id"
                      .formatted(ThreadLocalRandom.current().nextInt(done * ROWS_PER_COMMIT));
              updates.add(seconds(() -> updated.addAndGet(session.rows(update).size())));
            }
          }
        });

    System.out.printf(
        "%d writers: %.1f commits/s%n",
        writers, commits / seconds(() -> together(cluster, clients)));
    print("an insert", inserts);
    print("an insert into another table", others);
    print("an update of one row", updates);
    Thread.sleep(Duration.ofSeconds(restSeconds));
    System.out.printf("After %,d commits:%n", commits);
    measureTable(cluster, updated.get());
  }

  private void together(LocalCluster cluster, List<Experiment> clients) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> running = new ArrayList<>();
      for (Experiment client : clients) {
        int coordinator = running.size() % coordinators;
        running.add(
            threads.submit(
                () -> {
                  try (Sql session = new Sql(cluster.connect(coordinator))) {
                    client.run(cluster, session);
                  }
                  return true;
                }));
      }
      for (Future<?> client : running) {
        client.get();
      }
    }
  }

  private static String insert(int commit) {
    return IntStream.range(0, ROWS_PER_COMMIT)
        .mapToObj(row -> "(%d, 1, 'ticket')".formatted(commit * ROWS_PER_COMMIT + row))
        .collect(Collectors.joining(", ", "INSERT INTO feed VALUES ", ""));
  }

  private void loadAtOnce(LocalCluster cluster, Sql sql) throws Exception {
    sql.run(
        "INSERT INTO feed SELECT i - 1, 1, 'ticket' FROM generate_series(1, %d) i"
            .formatted(commits * ROWS_PER_COMMIT));
    System.out.println("The same rows, loaded at once:");
    measureTable(cluster, 0);
  }

  private void measureTable(LocalCluster cluster, int updatedRows) throws Exception {
    coordinator(cluster).kill();
    print("a coordinator's start", List.of(seconds(cluster::up)));
    try (Sql sql = new Sql(cluster.connect(0))) {
      String rows = Integer.toString(commits * ROWS_PER_COMMIT);
      List<String> expected = List.of(rows, rows, Integer.toString(updatedRows));
      Work count =
          () -> {
            var found =
                sql.rows("SELECT count(*), count(DISTINCT id), sum(n - 1) FROM feed").getFirst();
            checkState(found.equals(expected), "counted %s, not %s", found, expected);
          };
      print("the first count", List.of(seconds(count)));
      print("a count", rounds(count));
      print("a commit", rounds(() -> sql.run(insert(-1))));
      // It runs the same sweep as the half-hourly collection.
      Work collect = () -> sql.run("VACUUM other RETAIN '24 hours'");
      print("the first collection", List.of(seconds(collect)));
      print("the second collection", List.of(seconds(collect)));
    }
  }

  /** Each row is a partition, and so a file. The look-up can use only the files' bounds. */
  private void plan(LocalCluster cluster, Sql sql) throws Exception {
    String columns =
        IntStream.range(0, 18)
            .mapToObj(i -> "i + %d AS c%d".formatted(i, i))
            .collect(Collectors.joining(", "));
    String rows = "SELECT i AS id, i AS part, " + columns + " FROM generate_series(%d, %d) i";
    sql.run("CREATE TABLE wide WITH (partitioning = 'part') AS " + rows.formatted(1, 0));
    for (int first = 0; first < files; first += FILES_PER_INSERT) {
      sql.run(
          "INSERT INTO wide "
              + rows.formatted(first, Math.min(files, first + FILES_PER_INSERT) - 1));
    }

    System.out.printf("The coordinator's CPU time for a query of %,d files:%n", files);
    printCpu(
        cluster,
        "a look-up",
        () -> {
          int id = ThreadLocalRandom.current().nextInt(files);
          checkState(sql.number("SELECT c1 FROM wide WHERE id = " + id) == id + 1);
        });
    printCpu(
        cluster, "LIMIT 1", () -> checkState(sql.rows("SELECT * FROM wide LIMIT 1").size() == 1));
  }

  private static void printCpu(LocalCluster cluster, String name, Work query) throws Exception {
    ProcessHandle process = coordinator(cluster).process().orElseThrow();
    List<Double> seconds = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      Duration before = process.info().totalCpuDuration().orElseThrow();
      for (int i = 0; i < PLANNED_QUERIES; i++) {
        query.run();
      }
      seconds.add(
          process.info().totalCpuDuration().orElseThrow().minus(before).toNanos()
              / 1e9
              / PLANNED_QUERIES);
    }
    print(name, seconds);
  }

  private static LocalNode coordinator(LocalCluster cluster) throws IOException {
    return cluster.nodes(Role.COORDINATOR).getFirst();
  }

  private static List<Double> rounds(Work work) throws Exception {
    List<Double> all = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      all.add(seconds(work));
    }
    return all;
  }

  private static double seconds(Work work) throws Exception {
    long start = System.nanoTime();
    work.run();
    return (System.nanoTime() - start) / 1e9;
  }

  private static void print(String name, Collection<Double> seconds) {
    if (!seconds.isEmpty()) {
      Map<Integer, Double> at = Quantiles.percentiles().indexes(50, 99, 100).compute(seconds);
      System.out.printf(
          "  %-30s p50 %7.3f s, p99 %7.3f s, worst %7.3f s of %d%n",
          name, at.get(50), at.get(99), at.get(100), seconds.size());
    }
  }
}
