package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** What one row costs the cluster, from its scan to its table, when no quota holds it back. */
@Command(
    name = "calls",
    description = "Measure the CPU of a call, a stored answer and an embedding, on warm JVMs.",
    defaultValueProvider = CallsBench.Defaults.class)
public final class CallsBench implements Callable<Integer> {
  private static final int DIMENSIONS = 1536;
  private static final int ROWS_PER_EMBEDDING = 10;

  static final class Defaults implements IDefaultValueProvider {
    private static final Map<String, String> VALUES =
        Map.of(
            "--rows", "2000000",
            "--repeats", "0",
            "--workers", "3",
            "--worker-memory", "4g",
            "--quota", "200000");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option ? VALUES.get(option.longestName()) : null;
    }
  }

  @Mixin RigOptions options;

  @Option(
      names = "--rounds",
      description = "Of each statement. All but the last only warm the JVMs.")
  int rounds = 3;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.extent = OvernightJob.Extent.WHOLE_TABLE;
    options.behavior.putIfAbsent("median", "30ms");
    options.behavior.putIfAbsent("tail_share", "0");
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      rig.gateway.configure(Map.of("dimensions", DIMENSIONS));
      OvernightJob.addModel(sql, "bulk", options.packRows);
      sql.run(
          "CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'e', share_answers = 'all')");
      // Or the table would be merged in the background, at some statement's cost.
      sql.run("OPTIMIZE tickets");
      double call = 0;
      for (int round = 0; round < rounds; round++) {
        sql.run("CLEAR MODEL CACHE");
        call = classify(rig, sql, "calls");
      }
      double stored = 0;
      for (int round = 0; round < rounds; round++) {
        stored = classify(rig, sql, "stored answers");
        checkState(rig.gateway.stats().arrivals == 0, "a stored answer was bought again");
      }
      double embedding = 0;
      for (int round = 0; round < rounds; round++) {
        sql.run("CLEAR MODEL CACHE");
        embedding = embed(rig, sql);
      }
      System.out.printf(
          "CPU a row       call %.1f us, stored answer %.2f us, embedding %.1f us%n",
          call, stored, embedding);
    }
    return 0;
  }

  private double classify(Rig rig, Sql sql, String label) throws IOException, SQLException {
    double micros = measure(rig, sql, label, options.rows, rig.job.statement("labels"));
    DigestCheck.of(rig.job, sql, "labels");
    sql.run("DROP TABLE labels");
    return micros;
  }

  private double embed(Rig rig, Sql sql) throws IOException, SQLException {
    long rows = options.rows / ROWS_PER_EMBEDDING;
    double micros =
        measure(
            rig,
            sql,
            "embeddings",
            rows,
            "CREATE TABLE vectors AS SELECT id, ai_embed(body) AS v FROM tickets WHERE id < "
                + rows);
    checkVectors(rig, sql, rows);
    sql.run("DROP TABLE vectors");
    return micros;
  }

  /** Returns the cluster's microseconds of CPU for each row. */
  private static double measure(Rig rig, Sql sql, String label, long rows, String statement)
      throws IOException, SQLException {
    rig.gateway.reset();
    Duration before = rig.cpu();
    long start = System.nanoTime();
    sql.run(statement);
    double seconds = (System.nanoTime() - start) / 1e9;
    double micros = rig.cpu().minus(before).toNanos() / 1e3 / rows;
    System.out.printf("%-15s %,d rows in %.1f s, %.1f us each%n", label, rows, seconds, micros);
    return micros;
  }

  /** Compares both ends of each vector with its own ticket's. */
  private static void checkVectors(Rig rig, Sql sql, long count) throws SQLException {
    BitSet seen = new BitSet();
    try (Statement statement = sql.connection().createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT id, v[1], v[%d] FROM vectors".formatted(DIMENSIONS))) {
      while (rows.next()) {
        int id = rows.getInt(1);
        float[] expected = Answers.to(rig.job.tickets().get(id).body()).embedding(DIMENSIONS);
        checkState(
            !seen.get(id)
                && rows.getFloat(2) == expected[0]
                && rows.getFloat(3) == expected[DIMENSIONS - 1],
            "ticket %s has a wrong vector, or two",
            id);
        seen.set(id);
      }
    }
    checkState(seen.cardinality() == count, "%s vectors, not %s", seen.cardinality(), count);
  }
}
