package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Floats;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vectors",
    description =
        "Time searches or near-duplicates through a vector index, and measure their recall.")
public final class VectorBench implements Callable<Integer> {
  private static final int WARM_UPS = 100;
  private static final int CHECKED_ROWS = 2000;

  @Option(names = "--rows")
  long rows = 10_000_000;

  @Option(names = "--dimensions")
  int dimensions = 384;

  @Option(names = "--recall", split = ",")
  List<Double> recalls = List.of(0.95);

  @Option(names = "--searches")
  int searches = 500;

  @Option(
      names = "--checked",
      description = "How many of the searches are compared with a full scan.")
  int checked = 40;

  @Option(names = "--where", description = "A filter for the searches.")
  String filter = "true";

  @Option(
      names = "--duplicates",
      description = "Find all pairs within this cosine distance, in place of searching.")
  double duplicates;

  @Option(
      names = "--embeddings",
      description = "A file of big-endian floats, in place of made-up vectors.")
  @Nullable Path embeddings;

  @Option(names = "--workers")
  int workers = 1;

  @Option(names = "--worker-memory")
  NodeMemory workerMemory = NodeMemory.parse("24g");

  @Option(
      names = "--dir",
      description = "Keep the table here, or use the one that an earlier run left.")
  @Nullable Path keep;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    LongFunction<float[]> vectors =
        embeddings == null ? new TopicVectors(dimensions) : read(embeddings);
    try (ScratchCluster scratch = new ScratchCluster()) {
      Path dir = keep == null ? scratch.dir() : Files.createDirectories(keep.toAbsolutePath());
      LocalCluster cluster = Engines.startCluster(dir, workers, workerMemory);
      try (Sql sql = new Sql(cluster.connect(0))) {
        if (sql.number("SELECT count(*) FROM system.indexes") == 0) {
          load(sql, dir.resolve("source"), vectors);
        }
        for (double recall : recalls) {
          if (duplicates > 0) {
            findDuplicates(sql, recall);
          } else {
            search(sql, vectors, recall);
          }
        }
      } finally {
        cluster.kill();
      }
    }
    return 0;
  }

  /** The vectors beyond the table's rows are the ones sought. */
  private LongFunction<float[]> read(Path file) throws IOException {
    FloatBuffer floats = ByteBuffer.wrap(Files.readAllBytes(file)).asFloatBuffer();
    List<float[]> all = Arrays.asList(new float[floats.remaining() / dimensions][dimensions]);
    all.forEach(floats::get);
    Collections.shuffle(all, new Random(1));
    rows = all.size() - searches - WARM_UPS;
    return id -> all.get((int) id);
  }

  private void load(Sql sql, Path source, LongFunction<float[]> vectors)
      throws IOException, SQLException {
    sql.run("CREATE TABLE vectors (id bigint, v real[])");
    // In steps, so that the disk need not hold the table twice.
    long step = 500_000;
    for (long done = 0; done < rows; done += step) {
      long first = done;
      GeneratedFiles.writeById(
          source,
          Math.min(step, rows - first),
          new Column("v", SqlType.arrayOf(SqlType.REAL)),
          id -> Lists.transform(Floats.asList(vectors.apply(first + id)), Float::doubleValue));
      sql.run(
          "INSERT INTO vectors SELECT id + %d, v FROM read_parquet(%s)"
              .formatted(first, Sql.literal(source.resolve("*.parquet"))));
      MoreFiles.deleteRecursively(source, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Stopwatch time = Stopwatch.createStarted();
    sql.run("CREATE INDEX near ON vectors USING ivf (v)");
    System.out.printf("CREATE INDEX on %,d vectors: %s%n", rows, time);
  }

  private void search(Sql sql, LongFunction<float[]> vectors, double recall) throws SQLException {
    IntFunction<String> query =
        i ->
            "SELECT id, v <=> '{%s}' AS distance FROM vectors WHERE %s ORDER BY distance LIMIT 10"
                .formatted(Floats.join(",", vectors.apply(rows + i)), filter);
    sql.run("SET vector_recall = " + recall);
    for (int i = 0; i < WARM_UPS; i++) {
      sql.run(query.apply(searches + i));
    }
    List<List<?>> results = new ArrayList<>();
    double[] seconds = new double[searches];
    for (int i = 0; i < searches; i++) {
      String text = query.apply(i);
      long start = System.nanoTime();
      results.add(sql.rows(text));
      seconds[i] = (System.nanoTime() - start) / 1e9;
    }
    sql.run("RESET vector_recall");
    Stopwatch exact = Stopwatch.createStarted();
    double found = 0;
    for (int i = 0; i < checked; i++) {
      found += share(sql.rows(query.apply(i)), results.get(i)) / checked;
    }
    Arrays.sort(seconds);
    System.out.printf(
        "full scan %.3f s; with the index, recall %.3f of %s asked, median %.3f s, p99 %.3f s%n",
        exact.elapsed().toMillis() / 1e3 / checked,
        found,
        recall,
        seconds[searches / 2],
        seconds[searches * 99 / 100]);
    checkState(found >= recall, "the recall is too low");
  }

  /** The recall is measured on the pairs of some rows, since trying all pairs would take hours. */
  private void findDuplicates(Sql sql, double recall) throws SQLException {
    String pairs =
        "SELECT a.id AS a, b.id AS b FROM vectors a JOIN vectors b ON a.id < b.id AND a.v <=> b.v < "
            + duplicates;
    sql.run("DROP TABLE IF EXISTS pairs; SET vector_recall = " + recall);
    Stopwatch time = Stopwatch.createStarted();
    sql.run("CREATE TABLE pairs AS " + pairs);
    double seconds = time.elapsed().toMillis() / 1e3;
    sql.run("RESET vector_recall");
    String chosen =
        " %% %s = 0".formatted(BigInteger.valueOf(rows / CHECKED_ROWS).nextProbablePrime());
    List<?> exact = sql.rows(pairs + " WHERE a.id" + chosen);
    List<?> found = sql.rows("SELECT * FROM pairs WHERE a" + chosen);
    System.out.printf(
        "%,.0f near-duplicates; recall %.3f of %s asked, on %d pairs; %.1f s%n",
        sql.number("SELECT count(*) FROM pairs"),
        share(exact, found),
        recall,
        exact.size(),
        seconds);
    checkState(share(found, exact) == 1, "some pairs are not near");
    checkState(share(exact, found) >= recall, "the recall is too low");
  }

  private static double share(List<?> wanted, List<?> found) {
    Set<?> all = Set.copyOf(found);
    return wanted.stream().mapToInt(row -> all.contains(row) ? 1 : 0).average().orElse(1);
  }
}
