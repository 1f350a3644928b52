package dev.lanternfish.cli.local;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** One node of a {@link LocalCluster}, whether or not its process runs. */
public record LocalNode(Path clusterDir, ClusterShape shape, Role role, int index) {
  /** Begins the one line that says why a command failed. */
  public static final String ERROR_PREFIX = "lanternfish: ";

  private static final Duration POLL = Duration.ofMillis(20);

  public String name() {
    return roleName() + "-" + index;
  }

  /** The node's own, disposable directory. */
  public Path dir() {
    return clusterDir.resolve("nodes").resolve(name());
  }

  public Path log() {
    return clusterDir.resolve("logs").resolve(name() + ".log");
  }

  public NodeStatus status() throws IOException {
    Optional<RunFile.Contents> running = RunFile.read(runFile());
    return new NodeStatus(
        name(),
        roleName(),
        running.map(RunFile.Contents::pid).orElse(null),
        running.isPresent(),
        dir().toString(),
        role == Role.COORDINATOR ? shape.port() + index : null,
        running.filter(RunFile.Contents::serving).map(RunFile.Contents::httpPort).orElse(null));
  }

  public Optional<ProcessHandle> process() throws IOException {
    return RunFile.read(runFile()).flatMap(running -> ProcessHandle.of(running.pid()));
  }

  /** Ends the process as a crash would. */
  public void kill() throws IOException, InterruptedException {
    process().ifPresent(ProcessHandle::destroyForcibly);
    awaitExit(Instant.now().plusSeconds(30));
  }

  Process start(Map<String, String> environment, Hosts hosts) throws IOException {
    NodeMemory memory = role == Role.WORKER ? shape.workerMemory() : shape.coordinatorMemory();
    List<String> options = new ArrayList<>(Jvm.forNode(memory));
    // The nodes share the machine, so each sizes its thread pools for a part of it.
    int cores = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), shape.workers());
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, cores));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--name=" + name(),
                "--role=" + roleName(),
                "--listen=" + hosts.address(this),
                "--store=" + shape.store().location(),
                "--dir=" + dir(),
                "--memory=" + memory,
                "--run-file=" + runFile()));
    if (role == Role.COORDINATOR) {
      arguments.add("--sql-port=" + (shape.port() + index));
      arguments.add("--http-port=" + shape.consolePort(index));
    }
    if (shape.store().s3Endpoint() != null) {
      arguments.add("--s3-endpoint=" + shape.store().s3Endpoint());
    }
    Files.createDirectories(
        log().getParent(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-x---")));
    Files.createDirectories(runFile().getParent());
    ProcessBuilder process =
        Jvm.command(options, arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    process.command().addFirst("nohup");
    process.command().addAll(0, hosts.launcher(this));
    process.environment().putAll(environment);
    return process.start();
  }

  boolean isServing() throws IOException {
    return RunFile.read(runFile()).filter(RunFile.Contents::serving).isPresent();
  }

  /** Why the process ended, if it said. */
  String lastError() throws IOException {
    return Files.readAllLines(log()).reversed().stream()
        .limit(3)
        .filter(line -> line.startsWith(ERROR_PREFIX))
        .findFirst()
        .map(line -> line.substring(ERROR_PREFIX.length()))
        .orElse("see " + log());
  }

  void awaitExit(Instant deadline) throws IOException, InterruptedException {
    while (RunFile.read(runFile()).isPresent() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
    }
  }

  private String roleName() {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private Path runFile() {
    return clusterDir.resolve("run").resolve(name() + ".json");
  }
}
