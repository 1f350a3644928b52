package dev.lanternfish.bench.process;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A throwaway PostgreSQL server on loopback. It compares text by bytes. */
public class LocalPostgres implements AutoCloseable {
  private static final String USER = "reference";

  private final Path programs;
  private final Path dir;
  private final int port;
  private final String password = UUID.randomUUID().toString();
  private final Process server;

  /**
   * @param programs the folder that has initdb and postgres
   */
  public LocalPostgres(Path programs) throws IOException, InterruptedException {
    this.programs = programs;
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
    Files.writeString(
        dir.resolve("data/postgresql.conf"), "timezone = UTC\n", StandardOpenOption.APPEND);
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
            "jit=off");
    awaitLogin();
  }

  private void awaitLogin() throws IOException, InterruptedException {
    for (var waited = Stopwatch.createStarted(); ; Thread.sleep(100)) {
      try (Connection _ = connect()) {
        return;
      } catch (SQLException e) {
        if (waited.elapsed().toSeconds() >= 60) {
          close();
          throw new IOException("PostgreSQL did not start", e);
        }
      }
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

  public final Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
  }

  private Process launch(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root, and no other user can read the tools in root's home.
      command.addAll(List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"));
    }
    command.add(programs.resolve(program).toString());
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
