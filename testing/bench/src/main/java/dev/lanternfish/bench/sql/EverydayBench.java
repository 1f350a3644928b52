package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.TicketFiles;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.server.NodeMemory;
import dev.lanternfish.store.DirectoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "everyday",
    description =
        "Time patterns, JSON and inserts beside PostgreSQL, and windows and files beside DuckDB.")
public final class EverydayBench implements Callable<Integer> {
  private static final String COLUMNS =
      """
      id, created_at, customer_id, status, category, (id * 7919 % 100003 / 100.0)::float8 AS amount,
      body || CASE WHEN id % 3 = 0 THEN ' Write to c' || customer_id || '@example.com.' ELSE '' END AS body,
      jsonb_build_object('channel', (ARRAY['mail', 'chat', 'phone'])[id % 3 + 1], 'priority', id % 5,
        'customer', jsonb_build_object('id', customer_id, 'plan', 'plan ' || customer_id % 7),
        'tags', jsonb_build_array(category, status, 'tag ' || id % 11)) AS meta""";

  @Option(
      names = "--postgres",
      required = true,
      description = "A database to make tables in, as postgresql://HOST:PORT/NAME?user=USER.")
  String postgresUri = "";

  @Option(names = "--python", description = "One with psycopg, SQLAlchemy and pandas, for inserts.")
  @Nullable Path python;

  @Option(names = "--rows")
  long rows = 2_000_000;

  @Option(names = "--warmups", description = "Untimed runs of each query.")
  int warmups = 2;

  @Option(names = "--runs", description = "Timed runs of each query.")
  int runs = 3;

  @Option(names = "--only", split = ",", description = "Names of the queries to run.")
  List<String> only = new ArrayList<>();

  @Option(
      names = "--dir",
      description = "Keep the tables here, and use those that an earlier run left.")
  @Nullable Path keep;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster()) {
      Path dir = keep == null ? scratch.dir() : Files.createDirectories(keep.toAbsolutePath());
      LocalCluster cluster = new LocalCluster(dir, ScratchCluster.NO_RESULT_CACHE);
      cluster.up(
          cluster
              .shape()
              .orElse(ClusterShape.onFreePorts(dir, 1, 1))
              .withWorkerMemory(NodeMemory.parse("6g")));
      try (Engines engines = new Engines(cluster, dir);
          Sql postgres = new Sql(DriverManager.getConnection("jdbc:" + postgresUri))) {
        load(engines, postgres, dir);
        time(engines, postgres, dir);
        if (python != null) {
          ProcessBuilder inserts =
              new ProcessBuilder(python.toString(), "-c", resource("inserts.py"), postgresUri);
          inserts.environment().putAll(cluster.clientEnvironment(0));
          checkState(inserts.inheritIO().start().waitFor() == 0, "the inserts failed");
        }
      } finally {
        cluster.kill();
      }
    }
    return 0;
  }

  private void load(Engines engines, Sql postgres, Path dir) throws IOException, SQLException {
    TicketFiles files = TicketFiles.of(Tickets.of(rows, 1, 12, Tickets.Placement.NATURAL));
    engines.load("t", "", COLUMNS, source -> files.write(new DirectoryStore(source), 0, 1));
    Path csv = dir.resolve("t.csv");
    if (Files.exists(csv)) {
      return;
    }
    engines.duckdb.run(
        "COPY (SELECT * REPLACE (meta::json AS meta) FROM t) TO %s (FORMAT json)"
            .formatted(Sql.literal(dir.resolve("t.json"))));
    engines.duckdb.run("COPY t TO " + Sql.literal(csv));
    postgres.run(
        "CREATE TABLE t (id bigint, created_at timestamp, customer_id bigint, status text,"
            + " category text, amount float8, body text, meta jsonb)");
    try (InputStream text = Files.newInputStream(csv)) {
      postgres
          .connection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN (FORMAT csv, HEADER)", text);
    }
    postgres.run("VACUUM ANALYZE t");
  }

  /** A line of the file has a name, the other engine and a query. */
  private void time(Engines engines, Sql postgres, Path dir) throws IOException, SQLException {
    postgres.run(
        "SET max_parallel_workers_per_gather = "
            + (Runtime.getRuntime().availableProcessors() - 1));
    for (String line : resource("everyday.txt").lines().toList()) {
      String[] parts = line.split(" +", 3);
      if (only.isEmpty() || only.contains(parts[0])) {
        Timing timing =
            Timing.of(
                engines,
                parts[1].equals("DuckDB") ? engines.duckdb : postgres,
                parts[2].replace("DIR", dir.toString()),
                warmups,
                runs);
        System.out.printf(
            "%-15s %5.0f ms, %-10s %5.0f ms %5.2fx%n",
            parts[0], timing.lanternfishMillis(), parts[1], timing.otherMillis(), timing.ratio());
      }
    }
  }

  private static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(name), UTF_8);
  }
}
