package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.bench.faults.StoreNodes;
import dev.lanternfish.bench.job.NodeWatch;
import dev.lanternfish.bench.storage.Timings;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "words",
    description = "Time a text index on MinIO: its build, searches, the best by score, and a feed.")
public final class WordsBench implements Callable<Integer> {
  private static final int LOAD_STEP = 10_000_000;
  private static final int COPY_STEP = 100_000;
  private static final int FEED_COMMITS = 100;
  private static final Duration FEED_PERIOD = Duration.ofMillis(100);
  private static final String MATCHES = "search(body, %s, language => 'english')";
  private static final List<String> PHRASES =
      List.of("lost my passport", "card was stolen abroad", "wrong exchange rate twice");
  private static final List<String> RANKED =
      List.of("card lost abroad", "refund for a late transfer", "change my seat", "wrong rate");

  @Option(names = "--minio", required = true, description = "The MinIO program.")
  Path minio = Path.of("minio");

  @Option(
      names = "--sample",
      required = true,
      description = "CSV files whose column text has real sentences.")
  String sample = "";

  @Option(names = "--rows")
  long rows = 10_000_000;

  @Option(names = "--searches", description = "Of each kind.")
  int searches = 40;

  @Option(names = "--worker-memory")
  NodeMemory workerMemory = NodeMemory.parse("6g");

  @Option(
      names = "--postgres",
      description = "A JDBC URL. Times its GIN index on the same rows instead.")
  @Nullable String postgres;

  @Override
  public Integer call() throws Exception {
    try (var scratch = new ScratchCluster(StoreNodes.ENVIRONMENT);
        var server = new StoreNodes(minio, scratch.dir().resolve("minio"), "127.0.0.1", 1)) {
      LocalCluster cluster = scratch.cluster();
      cluster.up(
          ClusterShape.onFreePorts(scratch.dir(), 1, 1)
              .withWorkerMemory(workerMemory)
              .withStore(server.start()));
      ChainedTexts texts;
      try (Sql sql = new Sql(cluster.connect(0))) {
        texts =
            new ChainedTexts(
                Lists.transform(
                    sql.rows(
                        "SELECT text FROM read_csv(%s) ORDER BY 1".formatted(Sql.literal(sample))),
                    row -> requireNonNull(row.getFirst())));
        if (postgres != null) {
          cluster.kill();
          comparePostgres(postgres, texts);
          return 0;
        }
        load(sql, texts, scratch.dir().resolve("source"));
        Duration cpu = cpu(cluster);
        time(
            sql,
            "ILIKE",
            3,
            i -> "SELECT id FROM tickets WHERE body ILIKE '%" + rare(i) + " %' LIMIT 100");
        System.out.printf("    %.1f s of CPU each%n", cpu(cluster).minus(cpu).toMillis() / 3e3);
        feed(sql, texts, "a commit without the index");
        build(sql, cluster, scratch.dir().resolve("minio"));
      }
      cluster.kill();
      cluster.up();
      try (Sql sql = new Sql(cluster.connect(0))) {
        search(sql, cluster);
        feed(sql, texts, "a commit with the index");
      }
    }
    return 0;
  }

  private void load(Sql sql, ChainedTexts texts, Path source) throws IOException, SQLException {
    sql.run("CREATE TABLE tickets (id bigint, body text)");
    for (long done = 0; done < rows; done += LOAD_STEP) {
      long first = done;
      GeneratedFiles.writeById(
          source,
          Math.min(LOAD_STEP, rows - first),
          new Column("body", SqlType.TEXT),
          id -> texts.ticket(first + id));
      sql.run(
          "INSERT INTO tickets SELECT id + %d, body FROM read_parquet(%s)"
              .formatted(first, Sql.literal(source.resolve("*.parquet"))));
      MoreFiles.deleteRecursively(source, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void build(Sql sql, LocalCluster cluster, Path drives) throws Exception {
    double raw = sql.number("SELECT sum(octet_length(body)) FROM tickets");
    Duration cpu = cpu(cluster);
    Stopwatch time = Stopwatch.createStarted();
    sql.run("CREATE INDEX words ON tickets USING text (body) WITH (language = 'english')");
    System.out.printf("CREATE INDEX: %s, %d s of CPU%n", time, cpu(cluster).minus(cpu).toSeconds());
    try (Stream<Path> files = Files.walk(drives)) {
      long bytes =
          files
              .filter(file -> file.toString().contains("/derived/") && Files.isRegularFile(file))
              .mapToLong(file -> file.toFile().length())
              .sum();
      System.out.printf(
          "%,.0f MB of text; the index is %.1f%% of it%n", raw / 1e6, 100 * bytes / raw);
    }
  }

  /** A name that about one ticket in a million has. */
  private static String rare(int number) {
    return ChainedTexts.name(70_000 + 997 * number);
  }

  private static String phrase(int number) {
    return '"' + PHRASES.get(number % PHRASES.size()) + '"';
  }

  private static String first100(String query) {
    return "SELECT id, body FROM tickets WHERE %s LIMIT 100"
        .formatted(MATCHES.formatted(Sql.literal(query)));
  }

  private static String best20(String query) {
    return "SELECT id, body FROM tickets ORDER BY search_score(body, '%s', language => 'english') DESC LIMIT 20"
        .formatted(query);
  }

  private void search(Sql sql, LocalCluster cluster) throws Exception {
    System.out.println("After a restart of all nodes, the first of a kind, and then the others:");
    measure(sql, cluster, "a rare word", i -> first100(rare(i % 20)));
    measure(sql, cluster, "a rare phrase", i -> first100(phrase(i)));
    measure(sql, cluster, "the best 20", i -> best20(RANKED.get(i % RANKED.size())));
    measure(
        sql,
        cluster,
        "a count",
        _ -> "SELECT count(*) FROM tickets WHERE " + MATCHES.formatted("'card'"));
    time(sql, "a word not yet sought", searches, i -> first100(rare(100 + i)));
  }

  private void measure(Sql sql, LocalCluster cluster, String name, IntFunction<String> query)
      throws Exception {
    try (var watch = new NodeWatch(sql)) {
      Stopwatch time = Stopwatch.createStarted();
      int found = sql.rows(query.apply(0)).size();
      System.out.printf(
          "  %s: %d rows in %s, %d requests%n",
          name, found, time.stop(), watch.sinceStart().requests());
    }
    for (int i = 1; i < searches; i++) {
      sql.run(query.apply(i));
    }
    Duration cpu = cpu(cluster);
    time(sql, name, searches, query);
    System.out.printf("    %d ms of CPU each%n", cpu(cluster).minus(cpu).toMillis() / searches);
  }

  private static void time(Sql sql, String name, int count, IntFunction<String> query)
      throws SQLException {
    var timings = new Timings(name);
    for (int i = 0; i < count; i++) {
      long start = System.nanoTime();
      sql.run(query.apply(i));
      timings.add((System.nanoTime() - start) / 1e9);
    }
    timings.print();
  }

  /** Commits 100 rows ten times a second, and with an index finds the last of them at once. */
  private void feed(Sql sql, ChainedTexts texts, String name) throws Exception {
    var commits = new Timings(name);
    String marker = "";
    for (int i = 0; i < FEED_COMMITS; i++) {
      marker = "fed" + rows;
      String values =
          LongStream.range(rows, rows + 100)
              .mapToObj(id -> "(%d, %s)".formatted(id, Sql.literal(texts.ticket(id) + " fed" + id)))
              .collect(Collectors.joining(", "));
      rows += 100;
      Stopwatch time = Stopwatch.createStarted();
      sql.run("INSERT INTO tickets VALUES " + values);
      commits.add(time.elapsed().toNanos() / 1e9);
      Thread.sleep(FEED_PERIOD.minus(time.elapsed()));
    }
    commits.print();
    if (sql.number("SELECT count(*) FROM system.indexes") > 0) {
      Stopwatch time = Stopwatch.createStarted();
      checkState(sql.rows(first100(marker)).size() == 1, "the last commit was not found");
      System.out.println("  its last rows found in " + time);
    }
  }

  private void comparePostgres(String url, ChainedTexts texts) throws IOException, SQLException {
    try (Sql sql = new Sql(DriverManager.getConnection(url))) {
      sql.run("CREATE UNLOGGED TABLE words_bench (id bigint, body text)");
      for (long first = 0; first < rows; first += COPY_STEP) {
        String lines =
            LongStream.range(first, Math.min(rows, first + COPY_STEP))
                .mapToObj(id -> id + "\t" + texts.ticket(id).replace("\\", "\\\\") + "\n")
                .collect(Collectors.joining());
        sql.connection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY words_bench FROM STDIN", new StringReader(lines));
      }
      sql.run("SET maintenance_work_mem = '2GB'; SET max_parallel_workers_per_gather = 7");
      // Stored vectors are made in parallel, and spare each ranking the parsing of its texts.
      time(
          sql,
          "vectors and GIN",
          1,
          _ ->
              """
              CREATE UNLOGGED TABLE words_gin AS SELECT *, to_tsvector('english', body) AS v FROM words_bench;
              CREATE INDEX ON words_gin USING gin (v); ANALYZE words_gin""");
      String first =
          "SELECT id, body FROM words_gin WHERE v @@ websearch_to_tsquery('english', '%s') LIMIT 100";
      String best =
          "SELECT id, body FROM words_gin WHERE v @@ %1$s ORDER BY ts_rank(v, %1$s) DESC LIMIT 20";
      time(sql, "a rare word", searches, i -> first.formatted(rare(i % 20)));
      time(sql, "a rare phrase", searches, i -> first.formatted(phrase(i)));
      time(
          sql,
          "the best 20",
          searches,
          i ->
              best.formatted(
                  "websearch_to_tsquery('english', '%s')"
                      .formatted(RANKED.get(i % RANKED.size()).replace(" ", " OR "))));
      sql.run("DROP TABLE words_bench, words_gin");
    }
  }

  private static Duration cpu(LocalCluster cluster) throws IOException {
    Duration sum = Duration.ZERO;
    for (LocalNode node : cluster.nodes()) {
      sum = sum.plus(node.process().orElseThrow().info().totalCpuDuration().orElseThrow());
    }
    return sum;
  }
}
