package dev.lanternfish.bench.clients;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import dev.lanternfish.bench.process.LocalPostgres;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.ScratchCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "postgres",
    description = "Load a PostgreSQL table through a catalog, and through one COPY pipe.")
public final class PostgresBench implements Callable<Integer> {
  private static final String CATALOG = "catalog";
  private static final String TICKETS =
      """
      CREATE UNLOGGED TABLE tickets AS
      SELECT id, timestamptz '2026-01-01Z' + id * interval '7 s' AS created_at,
        (100000 * random() ^ 3)::int AS customer_id,
        (ARRAY['open', 'closed', 'pending'])[1 + floor(3 * random())] AS status,
        (SELECT string_agg(left(md5((id + n * random())::text), 6), ' is the parcel that I asked about, and ')
         FROM generate_series(0, 1 + mod(id * 7919, 20)) n) AS body
      FROM generate_series(1, %d::bigint) id
      """;
  private static final String DIGEST =
      "SELECT count(*), sum(id * customer_id), sum(extract(epoch FROM created_at)::bigint), sum(id * ascii(md5(status || body))) FROM tickets";

  @Option(names = "--programs", description = "The folder that has initdb, postgres and psql.")
  Path programs = Path.of(System.getProperty("user.home"), ".cache/lanternfish/tools/bin");

  @Option(names = "--rows")
  int rows = 2_000_000;

  @Option(names = "--workers")
  int workers = 2;

  @Option(names = "--runs", description = "Timed runs of each way, after one that is not.")
  int runs = 5;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (var postgres = new LocalPostgres(programs);
        var source = new Sql(postgres.connect());
        var scratch = new ScratchCluster(postgres.clientEnvironment())) {
      source.run(TICKETS.formatted(rows));
      source.run("VACUUM ANALYZE tickets");
      Map<String, String> from = postgres.clientEnvironment();
      scratch.cluster().up(ClusterShape.onFreePorts(scratch.dir(), workers, 1));
      try (var ours = new Sql(scratch.cluster().connect(0))) {
        ours.run(
            "CREATE CATALOG ops WITH (type = 'postgres', uri = 'postgresql://%s@127.0.0.1:%s/postgres', password_env = 'PGPASSWORD')"
                .formatted(from.get("PGUSER"), from.get("PGPORT")));
        var expected = source.rows(DIGEST);
        ListMultimap<String, Double> seconds = ArrayListMultimap.create();
        for (int run = 0; run <= runs; run++) {
          for (String way : List.of("text", "binary", CATALOG)) {
            ours.run("CREATE TABLE tickets AS TABLE ops.public.tickets WITH NO DATA");
            ours.run("ALTER TABLE tickets SET (auto_optimize = 'off')");
            long start = System.nanoTime();
            if (way.equals(CATALOG)) {
              ours.run("INSERT INTO tickets TABLE ops.public.tickets");
            } else {
              pipe(from, scratch.cluster().clientEnvironment(0), way);
            }
            double took = (System.nanoTime() - start) / 1e9;
            checkState(ours.rows(DIGEST).equals(expected), "wrong rows by %s", way);
            ours.run("DROP TABLE tickets");
            System.out.printf("%-8s %6.2f s%s%n", way, took, run == 0 ? " (warm-up)" : "");
            if (run > 0) {
              seconds.put(way, took);
            }
          }
        }
        double catalog = Quantiles.median().compute(seconds.get(CATALOG));
        double pipe =
            Math.min(
                Quantiles.median().compute(seconds.get("text")),
                Quantiles.median().compute(seconds.get("binary")));
        System.out.printf(
            "%,d rows on %d cores: catalog %.2f s, the faster pipe %.2f s: %.2f times as fast%n",
            rows, Runtime.getRuntime().availableProcessors(), catalog, pipe, pipe / catalog);
      }
    }
    return 0;
  }

  private void pipe(Map<String, String> from, Map<String, String> to, String format)
      throws IOException, InterruptedException {
    String options = " (FORMAT " + format + ")";
    for (Process end :
        ProcessBuilder.startPipeline(
            List.of(
                psql(from, "COPY tickets TO STDOUT" + options),
                psql(to, "COPY tickets FROM STDIN" + options)))) {
      checkState(end.waitFor() == 0, "psql failed");
    }
  }

  private ProcessBuilder psql(Map<String, String> server, String sql) {
    var psql =
        new ProcessBuilder(programs.resolve("psql").toString(), "-Xqc", sql)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    psql.environment().putAll(server);
    psql.environment().put("PGSSLMODE", "disable");
    return psql;
  }
}
