package dev.lanternfish.cli.local;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.core.Json;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.server.Secrets;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.store.catalog.RestoredStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one process a node on this machine's loopback, described by the files in one
 * directory.
 */
public final class LocalCluster {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration STOP_GRACE = Duration.ofSeconds(5);

  /**
   * The contents of cluster.json.
   *
   * @param folder where it was written; earlier releases did not say
   */
  private record Saved(
      int format,
      ClusterShape shape,
      String secret,
      String adminPassword,
      @Nullable String folder,
      boolean firstStartFailed) {
    static final int FORMAT = 1;

    Saved afterFailedFirstStart() {
      return new Saved(format, shape, secret, adminPassword, folder, true);
    }
  }

  private final Path dir;
  private final Map<String, String> nodeEnvironment;
  private final Hosts hosts;

  public LocalCluster(Path dir) {
    this(dir, Map.of());
  }

  /** With variables for the nodes, beyond those of this process. */
  public LocalCluster(Path dir, Map<String, String> nodeEnvironment) {
    this(dir, nodeEnvironment, Hosts.LOOPBACK);
  }

  public LocalCluster(Path dir, Map<String, String> nodeEnvironment, Hosts hosts) {
    this.hosts = hosts;
    this.dir = dir.toAbsolutePath().normalize();
    this.nodeEnvironment = nodeEnvironment;
  }

  public Optional<ClusterShape> shape() throws IOException {
    return read().map(Saved::shape);
  }

  /**
   * Starts the nodes that are down, and returns once they serve. If one cannot, none is left
   * running.
   */
  public synchronized void up(ClusterShape shape) throws IOException, InterruptedException {
    Files.createDirectories(dir);
    try (FileChannel lock =
        FileChannel.open(
            dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      Optional<Saved> before = read();
      Optional<Saved> served = served();
      if (served.isPresent()) {
        requireOriginal(served.get());
      }
      if (before.isPresent()) {
        checkChange(before.get().shape, shape);
      }
      if (served.isEmpty()) {
        try (ObjectStore store = open(shape.store())) {
          Catalogs.init(store);
        }
      }
      Saved saved =
          new Saved(
              Saved.FORMAT,
              shape,
              before.map(Saved::secret).orElseGet(LocalCluster::randomSecret),
              before.map(Saved::adminPassword).orElseGet(LocalCluster::randomSecret),
              dir.toString(),
              false);
      // Saved first, since a node that starts may already store the secret's proof and the
      // password.
      save(saved);
      try {
        startMissing(saved);
      } catch (IOException | RuntimeException e) {
        save(served.orElse(saved.afterFailedFirstStart()));
        throw e;
      }
      writeEnv(clientEnvironment(0));
    }
  }

  /**
   * Takes the password out of the env file unless the store accepts it, which a restored one does
   * not. Returns whether it did.
   */
  public boolean withdrawWrongPassword() throws IOException {
    Saved saved = saved();
    try (ObjectStore store = open(saved.shape.store())) {
      Catalog catalog = CatalogCopies.read(RestoredStore.orPlace(store), Migration.NONE);
      if (Bootstrap.isAdministratorsPassword(catalog, saved.adminPassword)) {
        return false;
      }
    }
    writeEnv(Maps.filterKeys(clientEnvironment(0), name -> !name.equals("PGPASSWORD")));
    return true;
  }

  private void writeEnv(Map<String, String> variables) throws IOException {
    writeOwnerOnly(
        "env",
        variables.entrySet().stream()
            .map(variable -> "export " + variable.getKey() + "=" + variable.getValue() + "\n")
            .collect(Collectors.joining()));
  }

  /** Starts the nodes that are down. */
  public void up() throws IOException, InterruptedException {
    up(saved().shape);
  }

  /**
   * Stops the workers while there is still a leader to hand their answers over, then the
   * coordinators.
   */
  public void down() throws IOException, InterruptedException {
    for (Role role : List.of(Role.WORKER, Role.COORDINATOR)) {
      List<LocalNode> nodes = nodes(role);
      for (LocalNode node : nodes) {
        node.process().ifPresent(ProcessHandle::destroy);
      }
      Instant deadline = Instant.now().plus(STOP_GRACE);
      for (LocalNode node : nodes) {
        node.awaitExit(deadline);
        node.kill();
      }
    }
  }

  public void kill() throws IOException, InterruptedException {
    for (LocalNode node : nodes()) {
      node.kill();
    }
  }

  public List<LocalNode> nodes() throws IOException {
    return nodesOf(saved().shape);
  }

  public List<LocalNode> nodes(Role role) throws IOException {
    return nodes().stream().filter(node -> node.role() == role).toList();
  }

  /** The variables with which a PostgreSQL client connects as the administrator. */
  public Map<String, String> clientEnvironment(int coordinator) throws IOException {
    Saved saved = saved();
    return new TreeMap<>(
        Map.of(
            "PGHOST",
            host(coordinator),
            "PGPORT",
            Integer.toString(saved.shape.port() + coordinator),
            "PGUSER",
            Bootstrap.ADMINISTRATOR,
            "PGPASSWORD",
            saved.adminPassword,
            "PGDATABASE",
            QualifiedName.DATABASE));
  }

  public String jdbcUrl(int coordinator) throws IOException {
    return "jdbc:postgresql://"
        + host(coordinator)
        + ":"
        + (saved().shape.port() + coordinator)
        + "/"
        + QualifiedName.DATABASE;
  }

  /** Connects as the administrator. */
  public Connection connect(int coordinator) throws IOException, SQLException {
    return DriverManager.getConnection(
        jdbcUrl(coordinator), Bootstrap.ADMINISTRATOR, saved().adminPassword);
  }

  private String host(int coordinator) throws IOException {
    return hosts.address(new LocalNode(dir, saved().shape, Role.COORDINATOR, coordinator));
  }

  private ObjectStore open(NodeConfig.Store location) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.putAll(nodeEnvironment);
    return location.open(environment);
  }

  private void checkChange(ClusterShape from, ClusterShape to) throws IOException {
    checkArgument(
        from.store().location().equals(to.store().location()) || !wasServed(),
        "the cluster in %s keeps its data in %s; another store needs another --dir",
        dir,
        from.store().location());
    for (LocalNode node : nodesOf(from)) {
      boolean kept =
          node.role() == Role.WORKER
              ? node.index() < to.workers()
              : node.index() < to.coordinators() && from.port() == to.port();
      checkArgument(
          kept || !node.status().up(),
          "%s is running; run 'cluster down' before removing nodes or changing the port",
          node.name());
    }
  }

  /** A copy of the folder names the original's store, and has the secret that opens it. */
  private void requireOriginal(Saved saved) throws IOException {
    Path store = Path.of(saved.shape.store().location());
    Path home = saved.folder == null ? store.getParent() : Path.of(saved.folder);
    if (home == null || (Files.exists(home) && Files.isSameFile(home, dir))) {
      return;
    }
    boolean copied =
        new LocalCluster(home)
            .read()
            .filter(there -> there.secret.equals(saved.secret))
            .isPresent();
    boolean movedWithStore =
        saved.folder != null
            && store.startsWith(home)
            && Files.exists(dir.resolve(home.relativize(store)));
    checkState(
        !copied && !movedWithStore,
        "%s is a copy of the cluster in %s, and names that one's store: make a store from the copy with 'lanternfish restore', and start it with a new --dir",
        dir,
        home);
  }

  /**
   * A folder from before 0.3.0 does not say where it was made. Unless it holds its store, only its
   * user can tell it from a copy, by naming the store.
   */
  public void requireRememberedStoreIsOwn() throws IOException {
    if (served().orElse(null) instanceof Saved saved && saved.folder == null) {
      requireOriginal(saved);
      Path store = Path.of(saved.shape.store().location());
      checkState(
          store.startsWith(dir)
              || (Files.exists(store) && store.toRealPath().startsWith(dir.toRealPath())),
          "%s is from an earlier release, and may be a copy that names its original's store: if it is the original, start it once with --store %s",
          dir,
          saved.shape.store().location());
    }
  }

  /** False until it has been started, or if that failed. */
  public boolean wasServed() throws IOException {
    return served().isPresent();
  }

  private Optional<Saved> served() throws IOException {
    return read().filter(saved -> !saved.firstStartFailed);
  }

  private void startMissing(Saved saved) throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>(nodeEnvironment);
    environment.put(Secrets.CLUSTER_SECRET, saved.secret);
    environment.put(Secrets.ADMIN_PASSWORD, saved.adminPassword);
    Map<LocalNode, Process> started = new LinkedHashMap<>();
    try {
      for (LocalNode node : nodesOf(saved.shape)) {
        if (!node.status().up()) {
          started.put(node, node.start(environment, hosts));
        }
      }
      awaitServing(started);
    } catch (IOException | InterruptedException | RuntimeException e) {
      started.values().forEach(process -> process.destroyForcibly().onExit().join());
      throw e;
    }
  }

  private static void awaitServing(Map<LocalNode, Process> started)
      throws IOException, InterruptedException {
    Map<LocalNode, Process> waiting = new LinkedHashMap<>(started);
    Instant deadline = Instant.now().plus(START_LIMIT);
    while (!waiting.isEmpty()) {
      Thread.sleep(20);
      for (var entry : started.entrySet()) {
        LocalNode node = entry.getKey();
        if (node.isServing()) {
          waiting.remove(node);
        } else if (waiting.containsKey(node)) {
          if (!entry.getValue().isAlive()) {
            throw new IllegalStateException(node.name() + " could not start: " + node.lastError());
          }
          checkState(
              Instant.now().isBefore(deadline),
              "%s did not start in time; see %s",
              node.name(),
              node.log());
        }
      }
    }
  }

  private List<LocalNode> nodesOf(ClusterShape shape) {
    return Stream.concat(
            IntStream.range(0, shape.coordinators())
                .mapToObj(i -> new LocalNode(dir, shape, Role.COORDINATOR, i)),
            IntStream.range(0, shape.workers())
                .mapToObj(i -> new LocalNode(dir, shape, Role.WORKER, i)))
        .toList();
  }

  private Saved saved() throws IOException {
    return read().orElseThrow(() -> new IllegalArgumentException("there is no cluster in " + dir));
  }

  private Optional<Saved> read() throws IOException {
    Path file = dir.resolve("cluster.json");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Saved saved = Json.read(Files.readAllBytes(file), Saved.class);
    checkState(saved.format == Saved.FORMAT, "%s was written by a later release", file);
    return Optional.of(saved);
  }

  private void save(Saved saved) throws IOException {
    writeOwnerOnly(
        "cluster.json", Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(saved));
  }

  private void writeOwnerOnly(String name, String text) throws IOException {
    Path ownerOnly = Files.createTempFile(dir, name, ".new");
    Files.writeString(ownerOnly, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(ownerOnly, dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String randomSecret() {
    byte[] bytes = new byte[24];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
