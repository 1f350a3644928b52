package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.MoreCollectors.onlyElement;

import com.google.common.collect.HashMultiset;
import dev.lanternfish.bench.faults.StoreNodes;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.bench.session.Uncached;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A cluster with its tickets loaded and its gateway defined. */
final class Rig implements AutoCloseable {
  final FakeModelClient gateway;
  final OvernightJob job;
  final String password;

  private final RigOptions options;
  private final ScratchCluster scratch;
  private final @Nullable StoreNodes ownStore;
  private final @Nullable FakeModelProcess ownGateway;
  private final String url;

  Rig(RigOptions options) throws IOException, InterruptedException, SQLException {
    this.options = options;
    checkArgument(options.minio == null || options.nodesOf == null, "--minio excludes --nodes-of");
    scratch = new ScratchCluster(options.minio == null ? Map.of() : StoreNodes.ENVIRONMENT);
    ownStore =
        options.minio == null
            ? null
            : new StoreNodes(options.minio, scratch.dir().resolve("minio"), "127.0.0.1", 1);

    if (options.gateway == null) {
      ownGateway = FakeModelProcess.start();
      gateway = ownGateway.client();
    } else {
      ownGateway = null;
      gateway = new FakeModelClient(options.gateway);
    }
    gateway.configure(Map.of("quota", options.quota));
    options.configure(gateway);
    if (options.connect == null) {
      ClusterShape shape =
          ClusterShape.onFreePorts(scratch.dir(), options.workers, options.coordinators)
              .withWorkerMemory(options.workerMemory)
              .withCoordinatorMemory(options.coordinatorMemory);
      start(ownStore == null ? shape : shape.withStore(ownStore.start()));
      List<String> hosts = new ArrayList<>();
      for (int i = 0; i < options.coordinators; i++) {
        hosts.add("127.0.0.1:" + (shape.port() + i));
      }
      url = "jdbc:postgresql://" + String.join(",", hosts) + "/lanternfish";
      password = Objects.requireNonNull(cluster().clientEnvironment(0).get("PGPASSWORD"));
    } else {
      url = options.connect;
      password = Objects.requireNonNull(System.getenv("PGPASSWORD"), "PGPASSWORD is not set");
    }
    job =
        options.prepared
            ? new OvernightJob(options.tickets(), "tickets", options.extent, options.variant())
            : prepare();
  }

  private void start(ClusterShape shape) throws IOException, InterruptedException {
    if (options.nodesOf == null) {
      cluster().up(shape);
      return;
    }
    var launcher =
        new ProcessBuilder(
            options.nodesOf.resolve("lanternfish").toString(),
            "cluster",
            "up",
            "--dir=" + scratch.dir(),
            "--port=" + shape.port(),
            "--workers=" + shape.workers(),
            "--coordinators=" + shape.coordinators(),
            "--worker-memory=" + shape.workerMemory());
    launcher.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT);
    checkState(launcher.start().waitFor() == 0, "%s started no cluster", options.nodesOf);
  }

  private OvernightJob prepare() throws SQLException, InterruptedException {
    Tickets tickets = options.tickets();
    System.out.printf("Loading %,d tickets, seed %d%n", tickets.rows(), tickets.seed());
    String files =
        options.files == null
            ? OvernightJob.writeFiles(tickets, scratch.dir().resolve("tickets"))
            : "read_parquet(%s)".formatted(Sql.literal(options.files + "/*.parquet"));
    String limits =
        "requests_per_second = %d, http = %s".formatted(options.quota, Sql.literal(options.http));
    if (options.tokensPerMinute > 0) {
      gateway.configure(Map.of("tokens_per_minute", options.tokensPerMinute));
      limits += ", tokens_per_minute = " + options.tokensPerMinute;
    }
    if (options.tokenCounting != null && !options.tokenCounting.isEmpty()) {
      gateway.configure(Map.of("token_counting", options.tokenCounting));
      limits += ", token_counting = " + Sql.literal(options.tokenCounting);
    }
    if (options.requestsPerMinute > 0) {
      gateway.configure(Map.of("requests_per_minute", options.requestsPerMinute));
      limits += ", requests_per_minute = " + options.requestsPerMinute;
    }
    if (options.maxInFlight > 0) {
      limits += ", max_in_flight = " + options.maxInFlight;
    }
    try (Sql sql = connect()) {
      OvernightJob.defineModel(sql, gateway.url(), limits, options.packRows);
      if (options.join) {
        OvernightJob.loadAccounts(sql);
      }
      if (tickets.placement() == Tickets.Placement.ONE_HOT_FILE) {
        return new OvernightJob(
            tickets, files, OvernightJob.Extent.OPEN_OF_LAST_MONTH, options.variant());
      }
      if (options.files != null && options.filesByTens > 0) {
        OvernightJob.createTable(sql);
        ManyLoads.run(this, options.files, options.filesByTens);
      } else {
        OvernightJob.load(sql, files);
      }
      return new OvernightJob(tickets, "tickets", options.extent, options.variant());
    }
  }

  /** Connects as the administrator to the first coordinator that is up. */
  Sql connect() throws SQLException {
    return new Sql(DriverManager.getConnection(url, Uncached.login("admin", password)));
  }

  /** Connects to any coordinator that is up. */
  Sql connect(String user, String userPassword) throws SQLException {
    return new Sql(
        DriverManager.getConnection(
            url + "?loadBalanceHosts=true", Uncached.login(user, userPassword)));
  }

  /** Connects as the administrator to any coordinator that is up. */
  Sql connectToAny() throws SQLException {
    return connect("admin", password);
  }

  boolean isLocal() {
    return options.connect == null;
  }

  ObjectStore openStore() throws IOException {
    if (isLocal()) {
      NodeConfig.Store store = cluster().shape().orElseThrow().store();
      return ObjectStores.open(
          store.location(), new S3Settings(store.s3Endpoint(), StoreNodes.ENVIRONMENT));
    }
    return options.openStore();
  }

  /** The local node that these clauses put first in {@code system.nodes}. */
  LocalNode firstNode(String clauses) throws IOException, InterruptedException, SQLException {
    try (var session = new RetryingSession(this::connect, HashMultiset.create())) {
      var names = session.call(sql -> sql.rows("SELECT name FROM system.nodes " + clauses));
      checkState(!names.isEmpty(), "there is no node %s", clauses);
      return cluster().nodes().stream()
          .filter(node -> names.getFirst().contains(node.name()))
          .collect(onlyElement());
    }
  }

  LocalCluster cluster() {
    return scratch.cluster();
  }

  /** Starts all nodes again, each with a cache of this size for the tables of its own MinIO. */
  void restartWithDataDisk(String size) throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>(StoreNodes.ENVIRONMENT);
    environment.putAll(ScratchCluster.NO_RESULT_CACHE);
    environment.put("LANTERNFISH_DATA_DISK", size);
    cluster().down();
    new LocalCluster(scratch.dir(), environment).up();
  }

  /** Runs the job as one plain statement, from the client's sending it to its commit. */
  Duration runStatement(String table) throws SQLException {
    try (Sql sql = connect()) {
      long start = System.nanoTime();
      sql.run(job.statement(table));
      return Duration.ofNanos(System.nanoTime() - start);
    }
  }

  /** Submits the job, and waits for its commit through the loss of any coordinator. */
  Duration runJob(String table) throws SQLException, InterruptedException {
    return runJob(table, "", job.statement(table));
  }

  Duration runJob(String name, String clauses, String statement)
      throws SQLException, InterruptedException {
    List<SQLException> refusals = new ArrayList<>();
    Duration elapsed = runJob(name, clauses, statement, refusals::add);
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    return elapsed;
  }

  /**
   * @param refused is told if submitting it again fails, after which the job is still awaited
   */
  Duration runJob(String name, String clauses, String statement, Consumer<SQLException> refused)
      throws SQLException, InterruptedException {
    var tries = new AtomicInteger();
    long start = System.nanoTime();
    try (var session = new RetryingSession(this::connect, HashMultiset.create())) {
      return session.call(
          sql -> {
            // Its name is its receipt, so it runs once however often it is submitted.
            boolean first = tries.getAndIncrement() == 0;
            try {
              sql.run("SUBMIT JOB " + name + clauses + " AS " + statement);
            } catch (SQLException e) {
              if (first || RetryingSession.isTransient(e)) {
                throw e;
              }
              refused.accept(e);
            }
            // Notices of the progress keep the connection from falling silent.
            sql.run("WAIT FOR JOB " + name);
            return Duration.ofNanos(System.nanoTime() - start);
          });
    }
  }

  JobReport check(String table, Stats stats, Duration elapsed) throws SQLException {
    try (Sql sql = connect()) {
      return new JobReport(DigestCheck.of(job, sql, table), stats, options.quota, elapsed);
    }
  }

  /** The CPU time that the local nodes now running have used. */
  Duration cpu() throws IOException {
    Duration total = Duration.ZERO;
    for (LocalNode node : localNodes()) {
      total =
          total.plus(
              node.process()
                  .flatMap(process -> process.info().totalCpuDuration())
                  .orElse(Duration.ZERO));
    }
    return total;
  }

  private List<LocalNode> localNodes() throws IOException {
    return isLocal() ? cluster().nodes() : List.of();
  }

  @Override
  public void close() throws IOException {
    try (scratch;
        ownStore;
        ownGateway) {
      if (options.keepLogs != null) {
        for (LocalNode node : localNodes()) {
          Files.copy(
              node.log(),
              Files.createDirectories(options.keepLogs).resolve(node.log().getFileName()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }
}
