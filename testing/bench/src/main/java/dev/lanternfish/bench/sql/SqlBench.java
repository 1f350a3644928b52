package dev.lanternfish.bench.sql;

import dev.lanternfish.bench.tpch.Tpch;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.TicketFiles;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.server.NodeMemory;
import dev.lanternfish.store.DirectoryStore;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sql", description = "Time ticket scans, small queries and TPC-H beside DuckDB.")
public final class SqlBench implements Callable<Integer> {
  private static final int TICKETS_PER_LETTER = 5;
  private static final int DIMENSIONS = 1536;
  private static final int SMALL_QUERY_ROUNDS = 30;

  @Option(names = "--scale", description = "The TPC-H scale, or 0 to leave it out.")
  double scale = 10;

  @Option(names = "--tickets", description = "Rows in the ticket table, or 0 to leave it out.")
  long tickets = 20_000_000;

  @Option(names = "--vectors", description = "Rows in a table of embeddings to search, if any.")
  long vectors;

  @Option(
      names = "--look-up-seconds",
      description =
          "Fetch tickets by id for twice this long, in place of the ticket queries, and time the second half.")
  int lookUpSeconds;

  @Option(names = "--workers")
  int workers = 1;

  @Option(names = "--worker-memory")
  NodeMemory workerMemory = NodeMemory.parse("12g");

  @Option(names = "--warmups", description = "Untimed runs of each query.")
  int warmups = 1;

  @Option(names = "--runs", description = "Timed runs of each query.")
  int runs = 3;

  @Option(
      names = "--only",
      split = ",",
      description = "Names of the queries to run, such as q1,search.")
  List<String> only = new ArrayList<>();

  @Option(
      names = "--dir",
      description = "Keep the tables here, and use those that an earlier run left.")
  @Nullable Path keep;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    try (ScratchCluster scratch = new ScratchCluster()) {
      Path dir = keep == null ? scratch.dir() : Files.createDirectories(keep.toAbsolutePath());
      LocalCluster cluster = Engines.startCluster(dir, workers, workerMemory);
      try (Engines engines = new Engines(cluster, dir)) {
        if (tickets > 0) {
          Tickets table = Tickets.of(tickets, 1, 12, Tickets.Placement.NATURAL);
          engines.load(
              "tickets",
              "WITH (partitioning = 'month(created_at)')",
              source -> TicketFiles.of(table).write(new DirectoryStore(source), 0, 1));
          if (lookUpSeconds > 0) {
            LookUps.report(cluster, engines, table, Duration.ofSeconds(lookUpSeconds));
          } else {
            runTickets(engines);
          }
        }
        if (scale > 0) {
          runTpch(engines);
        }
        if (vectors > 0) {
          runSearch(engines);
        }
      } finally {
        cluster.kill();
      }
    }
    return 0;
  }

  private void runTickets(Engines engines) throws IOException, SQLException {
    String lastMonth = "created_at >= timestamp '%s'".formatted(Tickets.previousMonth().atDay(1));
    Map<String, String> scans = new LinkedHashMap<>();
    scans.put(
        "filter",
        "SELECT count(*), min(id) FROM tickets WHERE status = 'open' AND category = 'refund'");
    scans.put(
        "group", "SELECT status, category, count(*) FROM tickets GROUP BY 1, 2 ORDER BY 1, 2");
    scans.put(
        "months",
        "SELECT extract(month FROM created_at) AS m, count(*) FROM tickets GROUP BY 1 ORDER BY 1");
    scans.put(
        "customers",
        "SELECT customer_id, count(*) FROM tickets GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10");
    scans.put("search", "SELECT count(*) FROM tickets WHERE body LIKE '%refund%'");
    scans.put(
        "search-found",
        "SELECT count(*) FROM tickets WHERE body LIKE '%charged twice for the kettle%'");
    engines.load("letters", "", dir -> GeneratedFiles.letters(dir, tickets / TICKETS_PER_LETTER));
    scans.put("search-varied", "SELECT count(*) FROM letters WHERE letter LIKE '%refund%'");
    scans.put(
        "month-text",
        "SELECT category, avg(length(body)) FROM tickets WHERE "
            + lastMonth
            + " GROUP BY 1 ORDER BY 1");
    report("ticket scans", engines, scans, warmups, runs);
    Map<String, String> small = new LinkedHashMap<>();
    small.put("lookup", "SELECT status, body FROM tickets WHERE id = " + tickets / 2);
    small.put(
        "month",
        "SELECT status, count(*) FROM tickets WHERE " + lastMonth + " GROUP BY 1 ORDER BY 1");
    report("small queries", engines, small, SMALL_QUERY_ROUNDS, SMALL_QUERY_ROUNDS);
  }

  private void runSearch(Engines engines) throws IOException, SQLException {
    engines.load("vectors", "", dir -> GeneratedFiles.vectors(dir, vectors, DIMENSIONS));
    List<Double> sought = new SplittableRandom(-1).doubles(DIMENSIONS, -1, 1).boxed().toList();
    report(
        "exact search",
        engines,
        Map.of(
            "nearest",
            "SELECT id FROM vectors ORDER BY v <=> ARRAY%s::real[] LIMIT 10".formatted(sought)),
        warmups,
        runs);
  }

  private void runTpch(Engines engines) throws IOException, SQLException {
    for (TpchTable<?> table : TpchTable.getTables()) {
      engines.load(table.getTableName(), "", dir -> TpchFiles.write(table, scale, dir));
    }
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= Tpch.QUERIES; number++) {
      queries.put("q" + number, Tpch.query(number));
    }
    report("TPC-H", engines, queries, warmups, runs);
  }

  private void report(
      String title, Engines engines, Map<String, String> queries, int untimed, int timed)
      throws SQLException {
    List<Timing> timings = new ArrayList<>();
    for (Map.Entry<String, String> query : queries.entrySet()) {
      if (only.isEmpty() || only.contains(query.getKey())) {
        Timing timing = Timing.of(engines, engines.duckdb, query.getValue(), untimed, timed);
        timings.add(timing);
        timing.print(query.getKey());
      }
    }
    timings.stream()
        .mapToDouble(timing -> Math.log(timing.ratio()))
        .average()
        .ifPresent(
            mean ->
                System.out.printf(
                    "%s: %.2f times DuckDB by geometric mean%n", title, Math.exp(mean)));
  }
}
