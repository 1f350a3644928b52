package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cut-writes",
    description =
        "Cut off PUTs to a MinIO of four nodes while clients insert, kill the coordinators in some, and check every row. Cut off exports too. Needs unshare and ip.")
public final class CutWritesBench implements Callable<Integer> {
  private static final int COORDINATORS = 2;
  private static final int CLIENTS = 4;
  private static final int RECOVERY_SECONDS = 120;
  private static final int TRIES_FOR_A_LOSS = 100;

  /** MinIO gives no sign that it has undone a write. */
  private static final Duration UNDO_TIME = Duration.ofMillis(100);

  @Option(names = "--minio", required = true, description = "The minio program.")
  Path minio;

  @Option(
      names = "--kills",
      description = "Cuts that lose their object, at which all coordinators are killed.")
  int kills = 50;

  @Option(names = "--cuts", description = "Further cuts before each of those.")
  int cuts = 4;

  @Option(names = "--exports", description = "Exports that are cut off first.")
  int exports = 100;

  @Option(names = "--drives", description = "Of all four nodes together.")
  int drives = 16;

  @Option(names = "--keys", description = "The start of the keys whose PUTs are cut.")
  String keys = "catalog/head";

  @Option(names = Network.INSIDE, hidden = true)
  boolean insideNamespace;

  private final AtomicLong ids = new AtomicLong();
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private final Multiset<String> errors = ConcurrentHashMultiset.create();
  private final Semaphore commits = new Semaphore(0);
  private volatile boolean ended;
  private int cutsMade;

  @Override
  public Integer call() throws Exception {
    if (!insideNamespace) {
      return Network.rerunInOwnNamespace();
    }
    // In a container, MinIO refuses peers on loopback.
    try (var _ = new Network();
        var scratch = new ScratchCluster(StoreNodes.ENVIRONMENT);
        var nodes =
            new StoreNodes(
                minio, scratch.dir().resolve("minio"), Network.STORE, StoreNodes.COUNT, drives)) {
      NodeConfig.Store store = nodes.start();
      boolean exportsHold = CutExports.check(store, exports);
      Pattern puts =
          Pattern.compile(
              "PUT " + store.location().substring("s3:/".length()) + "/" + keys, Pattern.LITERAL);
      try (var relay = new CuttingRelay(requireNonNull(store.s3Endpoint()), puts)) {
        LocalCluster cluster = scratch.cluster();
        cluster.up(
            ClusterShape.onFreePorts(scratch.dir(), 1, COORDINATORS)
                .withStore(new NodeConfig.Store(store.location(), relay.url())));
        try {
          loadAndCut(cluster, relay, nodes);
        } catch (Exception e) {
          System.out.println("The clients' errors: " + errors);
          logs(cluster).stream()
              .filter(line -> !line.contains("INFO"))
              .forEach(System.out::println);
          throw e;
        }
        return report(cluster) && exportsHold ? 0 : 1;
      }
    }
  }

  private void loadAndCut(LocalCluster cluster, CuttingRelay relay, StoreNodes nodes)
      throws Exception {
    try (var sql = new Sql(cluster.connect(0))) {
      sql.run("CREATE TABLE t (id bigint)");
    }
    try (var clients = Executors.newFixedThreadPool(CLIENTS);
        AutoCloseable _ = () -> ended = true) {
      for (int client = 0; client < CLIENTS; client++) {
        int coordinator = client % COORDINATORS;
        var _ = clients.submit(() -> insertUntilEnded(cluster, coordinator));
      }
      awaitCommits(50);
      for (int kill = 0; kill < kills; kill++) {
        for (int cut = 0; cut < cuts; cut++) {
          cut(relay, _ -> false);
        }
        killAtALoss(cluster, relay, nodes);
        cluster.up();
        awaitCommits(3 * CLIENTS);
      }
    }
  }

  /** A coordinator that lived would send its request again, and so hide the loss. */
  private void killAtALoss(LocalCluster cluster, CuttingRelay relay, StoreNodes nodes)
      throws Exception {
    List<ProcessHandle> victims = new ArrayList<>();
    for (LocalNode node : cluster.nodes(Role.COORDINATOR)) {
      victims.add(node.process().orElseThrow());
    }
    boolean killed = false;
    for (int tries = 1; !killed; tries++) {
      boolean last = tries == TRIES_FOR_A_LOSS;
      killed =
          cut(
              relay,
              path -> {
                Uninterruptibles.sleepUninterruptibly(UNDO_TIME);
                boolean kill = last || nodes.lacks(path);
                if (kill) {
                  victims.forEach(ProcessHandle::destroyForcibly);
                }
                return kill;
              });
    }
    victims.forEach(victim -> victim.onExit().join());
  }

  private boolean cut(CuttingRelay relay, Predicate<String> step) throws Exception {
    cutsMade++;
    return relay.cutSoon(step).get(RECOVERY_SECONDS, SECONDS);
  }

  private void awaitCommits(int count) throws InterruptedException {
    commits.drainPermits();
    checkState(commits.tryAcquire(count, RECOVERY_SECONDS, SECONDS), "commits stopped: %s", errors);
  }

  private boolean insertUntilEnded(LocalCluster cluster, int coordinator)
      throws IOException, InterruptedException {
    while (!ended) {
      try (var sql = new Sql(cluster.connect(coordinator))) {
        while (!ended) {
          String id = String.valueOf(ids.incrementAndGet());
          sql.run("INSERT INTO t VALUES (" + id + ")");
          acknowledged.add(id);
          commits.release();
        }
      } catch (SQLException e) {
        // Only a kill may be felt: as a refused or lost connection, or a server that is starting.
        if (!List.of("08001", "08006", "57P03").contains(String.valueOf(e.getSQLState()))) {
          errors.add(e.getSQLState() + " " + e.getMessage());
        }
        Thread.sleep(100);
      }
    }
    return true;
  }

  private static List<String> logs(LocalCluster cluster) throws IOException {
    List<String> lines = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      lines.addAll(Files.readAllLines(node.log()));
    }
    return lines;
  }

  private boolean report(LocalCluster cluster) throws IOException, SQLException {
    Multiset<String> stored = HashMultiset.create();
    try (var sql = new Sql(cluster.connect(0))) {
      sql.rows("SELECT id FROM t").forEach(row -> stored.add(requireNonNull(row.getFirst())));
    }
    long lost = acknowledged.stream().filter(id -> !stored.contains(id)).count();
    long doubled = stored.size() - stored.elementSet().size();
    long mended = logs(cluster).stream().filter(line -> line.contains("Wrote the missing")).count();
    System.out.printf(
        "%d kills and %d other cuts; %d lost heads written again%n",
        kills, cutsMade - kills, mended);
    System.out.printf(
        "%d rows acknowledged: %d lost, %d doubled; errors: %s%n",
        acknowledged.size(), lost, doubled, errors);
    return lost == 0 && doubled == 0 && errors.isEmpty();
  }
}
