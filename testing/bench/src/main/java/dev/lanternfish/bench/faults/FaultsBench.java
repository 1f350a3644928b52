package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.Hosts;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "faults",
    description = "Load a cluster while it suffers faults, and check every promise from outside.")
public final class FaultsBench implements Callable<Integer> {
  private static final String LOOPBACK = "127.0.0.1";

  @Option(names = "--seed", description = "New on each run unless given.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--workers", description = "With --connect, how many the cluster has.")
  int workers = 4;

  @Option(names = "--coordinators")
  int coordinators = 3;

  @Option(names = "--quota", description = "Requests a second, from 100 to 5,000.")
  int quota = 2000;

  @Option(names = "--http", description = "1.1 or 2. Arrival times are exact only on 1.1.")
  String http = "1.1";

  @Option(
      names = "--faults",
      split = ",",
      description =
          "Each is inflicted once, in random order. By default all that are possible: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--defaults",
      description = "Cache results and keep users' answers apart, as the product does by default.")
  boolean defaults;

  @Option(names = "--round-trip", description = "How far away the gateway is. Use with --http 2.")
  String roundTrip = "0ms";

  @Option(names = "--minio", description = "The minio program, to keep the store on four nodes.")
  @Nullable Path minio;

  @Option(
      names = "--network",
      description =
          "Give each node a network namespace, for cuts and clients that vanish. Needs unshare, nsenter and ip.")
  boolean network;

  @Option(names = Network.INSIDE, hidden = true)
  boolean insideNamespace;

  @Option(
      names = "--gateway",
      description = "The URL of a running fake model service, instead of a new one.")
  @Nullable URI gateway;

  @Option(
      names = "--connect",
      description =
          "The JDBC URL of each coordinator of a running, empty cluster, whose faults are up to you. PGPASSWORD holds admin's password.")
  List<String> connect = new ArrayList<>();

  @Option(
      names = "--seconds",
      description = "With --connect, how long the load runs. Undo every fault before then.")
  int seconds = 300;

  @Option(
      names = "--fault-times",
      description =
          "With --connect, a file that is read when the load ends. Each line has a fault's start and end, in Unix seconds on the gateway's clock.")
  @Nullable Path faultTimes;

  @Option(names = "--record", description = "A directory for the record and the local nodes' logs.")
  @Nullable Path record;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(quota >= 100 && quota <= 5000, "--quota must be from 100 to 5,000");
    checkArgument(faultTimes == null || !connect.isEmpty(), "--fault-times needs --connect");
    checkArgument(!network || gateway == null, "--network starts a gateway of its own");
    for (Fault fault : faults) {
      checkArgument(isPossible(fault), "%s needs --network, --minio or --http 2", fault);
    }
    if (network && !insideNamespace) {
      return Network.rerunInOwnNamespace();
    }
    System.out.println("Seed " + seed);
    Report report = connect.isEmpty() ? checkLocal() : checkRemote();
    System.out.println(report);
    if (record != null) {
      report.save(record);
    }
    return report.violations().isEmpty() ? 0 : 1;
  }

  private Report checkRemote() throws IOException, InterruptedException {
    String password = System.getenv("PGPASSWORD");
    if (password == null || gateway == null) {
      throw new IllegalArgumentException("--connect needs --gateway and PGPASSWORD");
    }
    return FaultCheck.run(
        new Logins(connect, Logins.ADMINISTRATOR, password),
        new FakeModelClient(gateway),
        new Limits(workers, quota, http, defaults),
        seed,
        new RemoteFaults(Duration.ofSeconds(seconds), faultTimes),
        Extras.full(quota));
  }

  private Report checkLocal() throws IOException, InterruptedException {
    if (gateway != null) {
      return checkLocal(new FakeModelClient(gateway), null);
    }
    try (Network lan = network ? new Network() : null;
        FakeModelProcess model =
            FakeModelProcess.start(
                "--listen=" + (network ? Network.GATEWAY : LOOPBACK),
                "--round-trip=" + roundTrip)) {
      return checkLocal(model.client(), lan);
    }
  }

  private Report checkLocal(FakeModelClient model, @Nullable Network lan)
      throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>(StoreNodes.ENVIRONMENT);
    if (defaults) {
      environment.putAll(ScratchCluster.RESULT_CACHE);
    }
    try (ScratchCluster scratch =
            new ScratchCluster(environment, lan == null ? Hosts.LOOPBACK : lan);
        StoreNodes store =
            minio == null
                ? null
                : new StoreNodes(
                    minio,
                    scratch.dir().resolve("minio"),
                    lan == null ? LOOPBACK : Network.STORE)) {
      ClusterShape shape = ClusterShape.onFreePorts(scratch.dir(), workers, coordinators);
      LocalCluster cluster = scratch.cluster();
      cluster.up(store == null ? shape : shape.withStore(store.start()));
      Extras extras = Extras.full(quota).withLoads(scratch.dir().resolve("inbox"));
      try {
        return FaultCheck.run(
            Logins.of(cluster),
            model,
            new Limits(workers, quota, http, defaults),
            seed,
            new LocalFaults(new Testbed(cluster, model, lan, store), chosenFaults(), seed),
            lan == null
                ? extras
                : extras.withSlowClient(
                    new Vanisher(lan, cluster.nodes(Role.COORDINATOR))::vanish));
      } finally {
        saveLogs(cluster);
      }
    }
  }

  private List<Fault> chosenFaults() {
    return faults.isEmpty() ? Stream.of(Fault.values()).filter(this::isPossible).toList() : faults;
  }

  private boolean isPossible(Fault fault) {
    return fault.isPossible(network, minio != null, http.equals("2"));
  }

  private void saveLogs(LocalCluster cluster) throws IOException {
    if (record != null) {
      for (LocalNode node : cluster.nodes()) {
        Files.copy(
            node.log(),
            Files.createDirectories(record).resolve(node.log().getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
