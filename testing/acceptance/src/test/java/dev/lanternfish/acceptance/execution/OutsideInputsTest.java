package dev.lanternfish.acceptance.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.catalogs.Lake;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each kind of outside input, far larger than usual and thirty times at once, on nodes of 1 GB. A
 * statement gives its right answer or a clear error, and a bystander notices nothing.
 */
@Timeout(600)
class OutsideInputsTest {
  private static final int AT_ONCE = 30;
  private static final Set<String> CLEAR_ERRORS = Set.of("53200", "54000", "22P04");

  @TempDir static Path files;
  @AutoClose private static Lake lake;
  @AutoClose private static Postgres postgres;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    lake = new Lake(files.resolve("lake"));
    lake.python(
        "os.chdir('%s')\n".formatted(files)
            + Resources.toString(Resources.getResource("large-inputs.py"), UTF_8));
    postgres = Postgres.start();
    try (var server = new Sql(postgres.connect())) {
      server.run(
          "CREATE VIEW long_rows AS SELECT repeat(n::text, 10000000) AS body FROM generate_series(1, 2) n");
      server.run(
          "CREATE TABLE long_lists AS SELECT array_fill(n, ARRAY[1000000]) AS list FROM generate_series(1, 2) n");
    }
    Map<String, String> login = postgres.clientEnvironment();
    cluster =
        TestCluster.start(
                1,
                1,
                shape ->
                    shape
                        .withWorkerMemory(NodeMemory.parse("1g"))
                        .withCoordinatorMemory(NodeMemory.parse("1g")),
                Map.of(
                    "LAKE_TOKEN",
                    Lake.TOKEN,
                    "OPS_PASSWORD",
                    requireNonNull(login.get("PGPASSWORD"))))
            .withModels(1_000);
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
          CREATE CATALOG lake WITH (type = 'iceberg_rest', uri = '%s', token_env = 'LAKE_TOKEN', locations = '%s');
          CREATE CATALOG ops WITH (type = 'postgres', uri = 'postgresql://%s@127.0.0.1:%s/postgres', password_env = 'OPS_PASSWORD');
          CREATE LOCATION inputs WITH (url = '%s');
          CREATE USER bystander PASSWORD 'a-long-password';
          CREATE TABLE numbers AS SELECT generate_series(1, 1000) AS n;
          GRANT SELECT ON numbers TO bystander
          """
              .formatted(
                  lake.uri(), lake.template, login.get("PGUSER"), login.get("PGPORT"), files));
    }
  }

  /** In a query, @ stands for the folder of the inputs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      20000000; SELECT sum(length(body)) FROM read_csv('@/long-fields.csv')
      20000000; SELECT sum(length(body)) FROM read_csv('@/long-fields.csv.gz')
      300000000; SELECT sum(length(body)) FROM read_csv('@/one-field.csv.gz')
      100000; SELECT count(id) FROM read_csv('@/large-dictionary.csv.xz')
          300; SELECT count(c1499) FROM read_csv('@/many-columns.csv')
      500; SELECT count(id) FROM read_csv('@/many/*.csv')
      20000000; SELECT sum(length(body)) FROM read_json('@/long-fields.json')
      2; SELECT count(list) FROM read_json('@/long-lists.json')
      100000; SELECT count(*) FROM read_json('@/many-keys.json')
      100000000; SELECT sum(length(body)) FROM read_parquet('@/large-page.parquet')
      2000000; SELECT sum(cardinality(list)) FROM read_parquet('@/long-lists.parquet')
      1000; SELECT count(c0 + 1) FROM read_parquet('@/large-footer.parquet')
      30; SELECT count(c0 + 1) FROM read_parquet('@/wide/*.parquet')
          500; SELECT count(id + 1) FROM read_parquet('@/many/*.parquet')
      24000000; SELECT length(read_file('inputs', 'large.png'))
      1; SELECT count(ai_complete(random()::text, attachments => read_file('inputs', 'large.png')))
      500; SELECT count(id + 1) FROM lake.large.files
      1; SELECT count(id + 1) FROM lake.large.properties
      20000000; SELECT sum(length(body)) FROM ops.public.long_rows
      2000000; SELECT sum(cardinality(list)) FROM ops.public.long_lists
      """)
  void itRunsOrFailsAlone(String answer, String query) throws Exception {
    try (var bystander =
            new Sql(
                DriverManager.getConnection(
                    cluster.nodes().jdbcUrl(0), "bystander", "a-long-password"));
        var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> outcomes =
          Stream.generate(
                  () -> clients.submit(() -> outcomeOf(query.replace("@", files.toString()))))
              .limit(AT_ONCE)
              .toList();
      await()
          .atMost(Duration.ofMinutes(2))
          .dontCatchUncaughtExceptions()
          .until(
              () -> {
                boolean ended = outcomes.stream().allMatch(Future::isDone);
                assertThat(bystander.number("SELECT sum(n) FROM numbers WHERE n % 2 = 0"))
                    .isEqualTo(250_500);
                return ended;
              });
      assertThat(outcomes.stream().map(Future::resultNow).distinct())
          .as(query)
          .allMatch(outcome -> outcome.equals(answer) || CLEAR_ERRORS.contains(outcome));
      for (LocalNode node : cluster.nodes().nodes()) {
        assertThat(node.status().up()).as(node.name() + " is up after " + query).isTrue();
      }
    } finally {
      cluster.nodes().up();
    }
  }

  private static String outcomeOf(String query) throws IOException {
    try (Sql sql = cluster.connect()) {
      return sql.rows(query).getFirst().getFirst();
    } catch (SQLException e) {
      return CLEAR_ERRORS.contains(e.getSQLState()) ? e.getSQLState() : e.toString();
    }
  }
}
