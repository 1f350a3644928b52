package dev.lanternfish.acceptance;

import static com.google.common.base.Preconditions.checkState;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A throwaway PostgreSQL server on loopback to compare answers with. It compares text by bytes. */
public final class Postgres implements AutoCloseable {
  private static final String USER = "reference";

  private final Path dir;
  private final int port;
  private final String password = UUID.randomUUID().toString();
  private final Process server;

  private Postgres() throws IOException, InterruptedException {
    dir = Files.createTempDirectory("lanternfish-postgres");
    Files.writeString(dir.resolve("password"), password);
    Process initdb =
        launch(
            "initdb",
            "-D",
            "data",
            "-U",
            USER,
            "--locale=C",
            "--encoding=UTF8",
            "--no-sync",
            "--auth=scram-sha-256",
            "--pwfile=password");
    checkState(
        initdb.waitFor() == 0, "initdb failed: %s", Files.readString(dir.resolve("initdb.log")));
    port = LocalPorts.reserve(1);
    server =
        launch(
            "postgres",
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "-p",
            String.valueOf(port),
            "-k",
            "",
            "-F",
            "-c",
            "timezone=UTC",
            "-c",
            "jit=off");
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .untilAsserted(() -> connect().close());
  }

  public static Postgres start() {
    try {
      return new Postgres();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The variables with which a client program connects. */
  public Map<String, String> clientEnvironment() {
    return Map.of(
        "PGHOST",
        "127.0.0.1",
        "PGPORT",
        String.valueOf(port),
        "PGUSER",
        USER,
        "PGPASSWORD",
        password,
        "PGDATABASE",
        "postgres");
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
  }

  private Process launch(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root, and no other user can read the tools in root's home.
      command.addAll(List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"));
    }
    command.add(TestCluster.tool(program).toString());
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve(program + ".log").toFile())
        .start();
  }

  @Override
  public void close() throws IOException {
    try {
      launch("pg_ctl", "stop", "-D", "data", "-m", "immediate").onExit().join();
    } finally {
      server.destroyForcibly().onExit().join();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
