package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.bench.faults.StoreNodes;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.bench.session.RetryingSession.Connector;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.server.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "commits",
    description =
        "Time inserts into one table through three coordinators, on a distant store, and check every row.")
public final class CommitsBench implements Callable<Integer> {
  private static final int COORDINATORS = 3;
  private static final int IDLE_ROUNDS = 9;
  private static final Duration IDLE_PAUSE = Duration.ofMillis(170);

  @Option(names = "--minio", required = true, description = "The MinIO program.")
  Path minio = Path.of("minio");

  @Option(names = "--store-nodes", description = "1, or 4 for a distributed MinIO.")
  int storeNodes = 1;

  @Option(
      names = "--store-address",
      description = "One of this machine's. A distributed MinIO refuses 127.0.0.1.")
  String storeAddress = "127.0.0.1";

  @Option(names = "--round-trip-millis", description = "To the store.")
  int roundTripMillis = 100;

  @Option(names = "--writers", description = "Each inserts 10 rows at a time, without a pause.")
  int writers = 50;

  @Option(names = "--readers", description = "Each looks up the last acknowledged insert's rows.")
  int readers;

  @Option(names = "--read-every", description = "The seconds between one reader's look-ups.")
  int readSeconds = 20;

  @Option(names = "--seconds")
  int seconds = 30;

  @Option(
      names = "--warm-up",
      description = "The seconds of the same load before, on another table.")
  int warmUpSeconds = 15;

  @Option(names = "--idle", description = "First time a login, a query and an insert, each alone.")
  boolean idle;

  @Option(names = "--kill-leader", description = "After a third of the time.")
  boolean killLeader;

  @Override
  public Integer call() throws Exception {
    try (var scratch = new ScratchCluster(StoreNodes.ENVIRONMENT);
        var server =
            new StoreNodes(minio, scratch.dir().resolve("minio"), storeAddress, storeNodes)) {
      NodeConfig.Store near = server.start();
      try (var relay =
          new DistantRelay(requireNonNull(near.s3Endpoint()), Duration.ofMillis(roundTripMillis))) {
        LocalCluster cluster = scratch.cluster();
        cluster.up(
            ClusterShape.onFreePorts(scratch.dir(), 2, COORDINATORS)
                .withStore(
                    roundTripMillis == 0
                        ? near
                        : new NodeConfig.Store(near.location(), relay.url())));
        if (idle) {
          timeAlone(cluster);
        }
        System.out.println("Warming up:");
        feed(cluster, "warm", warmUpSeconds, false);
        System.out.printf("With the store %d ms away:%n", roundTripMillis);
        feed(cluster, "feed", seconds, killLeader);
        return 0;
      }
    }
  }

  private static void timeAlone(LocalCluster cluster) throws Exception {
    try (Sql sql = new Sql(cluster.connect(0))) {
      sql.run("CREATE TABLE still AS SELECT 1 AS id; CREATE TABLE lone (id int)");
    }
    var logins = new Timings("a login, when idle");
    var queries = new Timings("a cached query, when idle");
    var inserts = new Timings("an insert, when idle");
    for (int round = 0; round < IDLE_ROUNDS; round++) {
      Stopwatch login = Stopwatch.createStarted();
      try (Sql sql = new Sql(cluster.connect(round % COORDINATORS))) {
        logins.add(login.elapsed().toNanos() / 1e9);
        Timings.Work query = () -> checkState(sql.number("SELECT id FROM still") == 1);
        query.run();
        Thread.sleep(IDLE_PAUSE);
        queries.time(query);
        Thread.sleep(IDLE_PAUSE);
        inserts.time(() -> sql.run("INSERT INTO lone VALUES (1)"));
        Thread.sleep(IDLE_PAUSE);
      }
    }
    List.of(logins, queries, inserts).forEach(Timings::print);
  }

  private void feed(LocalCluster cluster, String table, int seconds, boolean killsLeader)
      throws Exception {
    if (seconds == 0) {
      return;
    }
    var feeder = new Feeder(new Feeder.Target(table, "1, 'ticket'", "n = n + 1"), Duration.ZERO);
    Connector connector = Feeder.inTurn(cluster);
    try (Sql sql = connector.connect()) {
      sql.run("CREATE TABLE " + table + " (id bigint, n int, body text)");
    }
    Stopwatch clock = Stopwatch.createStarted();
    BooleanSupplier done = () -> clock.elapsed().toSeconds() >= seconds;
    var lookUps = new Timings("a look-up of the last insert");
    Multiset<String> retried = ConcurrentHashMultiset.create();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> others = new ArrayList<>();
      for (int i = 0; i < readers; i++) {
        others.add(
            threads.submit(
                () -> read(new RetryingSession(connector, retried), feeder, lookUps, done)));
      }
      if (killsLeader) {
        others.add(threads.submit(() -> killLeader(cluster, Duration.ofSeconds(seconds / 3))));
      }
      feeder.run(connector, writers, done);
      for (Future<?> other : others) {
        other.get();
      }
    }
    lookUps.print();
    try (var session = new RetryingSession(connector, retried)) {
      session.call(
          sql -> {
            feeder.check(sql);
            return true;
          });
    }
    System.out.printf("  Every row is there once. Readers retried %s%n", retried);
  }

  private boolean read(RetryingSession own, Feeder feeder, Timings times, BooleanSupplier done)
      throws Exception {
    long periodMillis = readSeconds * 1000L;
    try (own) {
      for (long pause = ThreadLocalRandom.current().nextLong(periodMillis);
          ;
          pause = periodMillis) {
        for (long left = pause; left > 0 && !done.getAsBoolean(); left -= 500) {
          Thread.sleep(Math.min(left, 500));
        }
        if (done.getAsBoolean()) {
          return true;
        }
        times.time(() -> feeder.readLastInsert(own));
      }
    }
  }

  private static boolean killLeader(LocalCluster cluster, Duration after) throws Exception {
    Thread.sleep(after);
    String leader;
    try (Sql sql = new Sql(cluster.connect(0))) {
      leader = sql.rows("SELECT name FROM system.nodes WHERE keeper").getFirst().getFirst();
    }
    for (LocalNode node : cluster.nodes(Role.COORDINATOR)) {
      if (node.name().equals(leader)) {
        node.kill();
        System.out.println("Killed the leader, " + leader);
      }
    }
    return true;
  }
}
