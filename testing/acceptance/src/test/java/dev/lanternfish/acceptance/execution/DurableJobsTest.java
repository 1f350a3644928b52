package dev.lanternfish.acceptance.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Traffic;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a job has finished stays finished, whatever its plan and whatever happens next. */
@Timeout(300)
class DurableJobsTest {
  private static final int FILES = 12;
  private static final int ROWS = 1200;

  /** Two workers, and the default sub-batch. */
  private static final int SLACK = 2 * 16;

  private static final Pattern PIECE_WITH_ANSWERS = Pattern.compile("\"answers\":[1-9]");

  private static final String SELECT = "SELECT id, $ask AS answer FROM ";
  private static final String CREATE = "CREATE TABLE $job AS " + SELECT;
  private static final String UPDATE = "UPDATE $job SET answer = $ask ";

  private static final Map<String, String> PLANS =
      Map.of(
          "small_join",
          CREATE + "tickets JOIN (SELECT n FROM tens WHERE random() < 2) s ON n = id % 10",
          "large_join",
          CREATE
              + "tickets JOIN (SELECT id AS n FROM tickets) s ON n = id FULL JOIN tens t ON t.n + 1 = id",
          "grouped",
          CREATE + "(SELECT id, min(body) AS body FROM tickets GROUP BY id) g",
          "numbered",
          CREATE + "(SELECT row_number() OVER (ORDER BY id) AS id, body FROM tickets) w",
          "first_rows",
          CREATE + "(SELECT * FROM tickets ORDER BY id LIMIT 5000) f",
          "regrouped",
          "CREATE TABLE $job AS SELECT id, min(answer) AS answer FROM ("
              + SELECT
              + "tickets) a GROUP BY id",
          "stopped",
          "CREATE TABLE $job AS SELECT * FROM ("
              + SELECT
              + "tickets) a WHERE answer <> '' LIMIT "
              + ROWS,
          "stopped_in_order",
          "CREATE TABLE $job AS SELECT id, answer FROM ("
              + SELECT
              + "tickets) a JOIN tens ON n = length(answer) % 10 ORDER BY id LIMIT "
              + ROWS,
          "updated",
          UPDATE,
          "merged",
          "MERGE INTO $job m USING (SELECT id AS n FROM tickets) t ON m.id = n WHEN MATCHED THEN "
              + UPDATE.replace("$job ", ""));

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", FILES, ROWS / FILES);
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE tens AS SELECT * FROM generate_series(0, 9) AS n");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    sql = cluster.connect();
    sql.run("SET model_hedging = off");
  }

  /** Each job has a quota of its own, and a model whose every call is a sample. */
  private void define(String job, String statement) throws Exception {
    sql.run(
        "CREATE GATEWAY %s WITH (url = '%s', requests_per_second = 200, http = '2')"
            .formatted(job, cluster.gateway().url()));
    sql.run(
        "CREATE MODEL %1$s WITH (gateway = '%1$s', kind = 'chat', name = 'quill-small', temperature = 1)"
            .formatted(job));
    if (!statement.startsWith("CREATE")) {
      rig.createTickets(job, FILES, ROWS / FILES);
      sql.run("ALTER TABLE %s ADD COLUMN answer text".formatted(job));
    }
  }

  private void submit(String job, String statement) throws SQLException {
    sql.run(
        ("SUBMIT JOB $job AS " + statement)
            .replace("$ask", "ai_summarize('[tag:$job] ' || body, model => '$job')")
            .replace("$job", job));
  }

  private static Traffic traffic(String job) {
    return cluster.gateway().stats().tag(job);
  }

  /** Stalls the gateway once each job has had a piece with answers recorded. */
  private void stallPartWay(Set<String> jobs) throws Exception {
    Set<String> waiting = new HashSet<>(jobs);
    Rig.eventually()
        .until(
            () -> {
              for (String job : List.copyOf(waiting)) {
                if (traffic(job).answered >= ROWS || hasRecordedAnswers(job)) {
                  waiting.remove(job);
                }
              }
              return waiting.isEmpty();
            });
    cluster.gateway().configure(Map.of("stalled", true));
  }

  private boolean hasRecordedAnswers(String job) throws Exception {
    String id =
        sql.rows("SELECT query_id FROM system.jobs WHERE name = '" + job + "'")
            .getFirst()
            .getFirst();
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
      String links = new Catalog(store).snapshot().get("job-pieces/" + job, Map.class).toString();
      return store.list("jobs/" + id + "/pieces-").stream()
          .filter(file -> links.contains(file.key()))
          .flatMap(file -> store.get(file.key()).stream())
          .anyMatch(json -> PIECE_WITH_ANSWERS.matcher(new String(json, UTF_8)).find());
    }
  }

  private void assertCommitted(String job, int rows) throws SQLException {
    cluster.gateway().configure(Map.of("stalled", false));
    assertThat(sql.rows("WAIT FOR JOB " + job))
        .containsExactly(List.of(job, "committed", "" + rows));
    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM " + job))
        .as(job)
        .containsExactly(List.of("" + rows, "" + rows));
    assertThat(
            sql.rows(
                "SELECT body, answer FROM tickets JOIN (SELECT id, answer FROM %s) j USING (id)"
                    .formatted(job)))
        .allSatisfy(
            row ->
                assertThat(row.get(1))
                    .isEqualTo(Answers.to("[tag:" + job + "] " + row.get(0)).text()));
  }

  @Test
  void everyPlanKeepsItsPiecesAndSamplesWhenAllNodesAreKilled() throws Exception {
    for (Map.Entry<String, String> plan : PLANS.entrySet()) {
      define(plan.getKey(), plan.getValue());
    }
    for (Map.Entry<String, String> plan : PLANS.entrySet()) {
      submit(plan.getKey(), plan.getValue());
    }
    stallPartWay(PLANS.keySet());
    Rig.settled(() -> cluster.gateway().stats().answered);
    Map<String, Long> paid = Maps.toMap(PLANS.keySet(), job -> traffic(job).answered);
    cluster.nodes().kill();
    cluster.nodes().up();
    connect();

    for (String job : PLANS.keySet()) {
      assertCommitted(job, ROWS);
      // A job that started over would look up or buy again every answer that it had paid for.
      String lookedUp = "SELECT shared_calls + cache_hits FROM system.jobs WHERE name = '%s'";
      long boughtAgain = traffic(job).answered - ROWS;
      assertThat((long) sql.number(lookedUp.formatted(job)) + boughtAgain)
          .as(job)
          .isLessThan(paid.get(job));
      assertThat(traffic(job).answered).as(job).isLessThan(ROWS * 11L / 10);
    }
    Rig.eventually()
        .until(
            () -> {
              try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
                return store.list("jobs/").isEmpty();
              }
            });
  }

  @Test
  void piecesThatALimitStopsGiveTheFirstRowsAndAskAboutFewOthers() throws Exception {
    String passing =
        "SELECT id FROM tickets WHERE ai_filter('[tag:$job] ' || body, 'Is it?', model => '$job') ";
    Map<String, String> plans =
        Map.of(
            "any_rows", passing + "LIMIT 120",
            "last_rows", passing + "ORDER BY id DESC LIMIT 100 OFFSET 20",
            "too_few", passing + "ORDER BY id LIMIT 1000");
    for (Map.Entry<String, String> plan : plans.entrySet()) {
      define(plan.getKey(), "CREATE");
      submit(plan.getKey(), "CREATE TABLE $job AS " + plan.getValue());
    }
    Map<String, List<Long>> passes =
        Maps.toMap(
            plans.keySet(),
            job ->
                LongStream.rangeClosed(1, ROWS)
                    .filter(id -> Answers.to("[tag:" + job + "] " + Rig.body(id)).yes(20))
                    .boxed()
                    .toList());

    assertThat(ids("too_few")).isEqualTo(passes.get("too_few"));
    List<Long> last = passes.get("last_rows").reversed();
    assertThat(ids("last_rows")).isEqualTo(last.subList(20, 120));
    assertThat(traffic("last_rows").arrivals).isLessThanOrEqualTo(ROWS + 1 - last.get(119) + SLACK);
    assertThat(ids("any_rows"))
        .hasSize(120)
        .doesNotHaveDuplicates()
        .isSubsetOf(passes.get("any_rows"));
    assertThat(traffic("any_rows").arrivals).isLessThan(ROWS * 3 / 4);
  }

  @Test
  void theLastStepOfASortIsManyPiecesWhoseFilesFollowEachOther() throws Exception {
    sql.run("CREATE TABLE shuffled (id bigint, kind text, size float8)");
    for (int part = 0; part < 3; part++) {
      sql.run(
          "INSERT INTO shuffled SELECT i, nullif(i % 4, 0)::text, CASE WHEN i % 4 > 1 THEN i * 919 % 1000 END FROM generate_series("
              + part
              + ", 299999, 3) i");
    }

    sql.run(
        "SUBMIT JOB sorted AS CREATE TABLE sorted AS SELECT * FROM shuffled ORDER BY kind DESC, size NULLS FIRST");
    sql.run("WAIT FOR JOB sorted");

    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM sorted"))
        .containsExactly(List.of("300000", "300000"));
    String rank = "(4 - coalesce(kind, '4')::int) * 10000 + coalesce(size + 1, 0)::int";
    List<String> ranges =
        dataFiles("sorted").stream()
            .map(
                file ->
                    "SELECT min(%1$s), max(%1$s) FROM read_parquet('%2$s')".formatted(rank, file))
            .toList();
    assertThat(ranges).hasSizeGreaterThan(4);
    assertThat(sql.rows(String.join(" UNION ALL ", ranges) + " ORDER BY 1, 2"))
        .flatMap(row -> row.stream().map(Integer::valueOf).toList())
        .isSortedAccordingTo(Comparator.comparingInt(end -> end));
  }

  private static List<String> dataFiles(String table) {
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"));
        Storage storage = new Storage(store, S3Settings.NONE);
        Transaction reading = new Tables(storage, new Catalog(store)).begin()) {
      return reading.table(new TableName("public", table)).orElseThrow().files();
    }
  }

  private List<Long> ids(String job) throws SQLException {
    sql.run("WAIT FOR JOB " + job);
    return sql.rows("SELECT id FROM " + job).stream()
        .map(row -> Long.valueOf(row.getFirst()))
        .toList();
  }

  @Test
  void aJobMergesTheSmallFilesOfItsPieces() throws Exception {
    sql.run("CREATE TABLE weekly (id bigint, week bigint) WITH (partitioning = 'week')");
    sql.run(
        "SUBMIT JOB weekly AS INSERT INTO weekly SELECT i, i % 3 FROM generate_series(1, 400000) i ORDER BY i");
    assertThat(sql.rows("WAIT FOR JOB weekly"))
        .containsExactly(List.of("weekly", "committed", "400000"));

    assertThat(sql.number("SELECT files FROM system.relations WHERE name = 'weekly'")).isEqualTo(3);
    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM weekly"))
        .containsExactly(List.of("400000", "400000"));
  }

  @Test
  void aNewColumnRuleStopsAJobThatBreaksIt() throws Exception {
    define("ruled", "CREATE");
    rig.createTickets("private", 1, 10);
    cluster.gateway().configure(Map.of("stalled", true));
    submit("ruled", CREATE + "private");
    Rig.eventually().until(() -> traffic("ruled").arrivals > 0);

    sql.run("ALTER TABLE private ALTER body SET (models = '')");
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB ruled"))
        .hasFieldOrPropertyWithValue("SQLState", "42501")
        .hasMessageContaining("may not be sent");
    sql.run("DROP JOB ruled");
  }

  @Test
  void aJobThatMeetsOtherWritersRedoesOnlyWhatTheyTouched() throws Exception {
    define("raced", UPDATE);
    submit("raced", UPDATE);
    stallPartWay(Set.of("raced"));
    sql.run("UPDATE raced SET body = body WHERE id = 1");
    sql.run("ALTER TABLE raced ADD COLUMN note text");
    sql.run("INSERT INTO raced (id, body) VALUES (%1$d, 'ticket %1$d')".formatted(ROWS + 1));
    sql.run("UPDATE raced SET note = 'kept' WHERE id = 2");

    assertCommitted("raced", ROWS + 1);
    assertThat(sql.rows("SELECT id FROM raced WHERE note = 'kept'")).containsExactly(List.of("2"));
    // Only the samples of the one file that was rewritten are bought again.
    assertThat(traffic("raced").answered).isLessThan(ROWS + 3L * ROWS / FILES);
  }

  @Test
  void aJobGetsItsTurnAmongSteadyWritersAndLosesNoneOfTheirWrites() throws Exception {
    rig.createTickets("busy", 3, 10);
    sql.run("ALTER TABLE busy ADD COLUMN visits int DEFAULT 0");
    sql.run(
        "SUBMIT JOB busy AS UPDATE busy SET body = upper(body) WHERE (SELECT count(*) FROM generate_series(1, 3000000)) > 0");
    int visits = 0;
    while (sql.number("SELECT count(*) FROM system.jobs WHERE name = 'busy' AND state = 'running'")
        > 0) {
      sql.run("UPDATE busy SET visits = visits + 1");
      visits++;
    }

    sql.run("WAIT FOR JOB busy");
    assertThat(sql.rows("SELECT DISTINCT visits, body = upper(body) FROM busy"))
        .containsExactly(List.of("" + visits, "t"));
  }

  @Test
  void aResumedJobInsertsOnlyWhatIsStillMissing() throws Exception {
    define("filled", "CREATE");
    sql.run("CREATE TABLE filled (id bigint, answer text)");
    String fill =
        "INSERT INTO filled "
            + SELECT
            + "tickets WHERE id <= 100 AND id NOT IN (SELECT id FROM filled)";
    sql.run("SET max_model_calls = 10");
    submit("filled", fill);
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB filled"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    sql.run("INSERT INTO filled SELECT id, 'by hand' FROM tickets WHERE id <= 60");

    sql.run("RESET max_model_calls; RESUME JOB filled");

    assertThat(sql.rows("WAIT FOR JOB filled"))
        .containsExactly(List.of("filled", "committed", "40"));
    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM filled"))
        .containsExactly(List.of("100", "100"));
  }

  @Test
  void rowsThatWereOnlyReadAreNoProgress() throws Exception {
    define("unanswered", "CREATE");
    rig.createTickets("narrow", 10, 10_000);
    submit("unanswered", CREATE + "narrow");
    Rig.eventually().until(() -> traffic("unanswered").answered > 300);
    cluster.gateway().configure(Map.of("stalled", true));
    long answered = Rig.settled(() -> traffic("unanswered").answered);

    assertThat(sql.number("SELECT progress FROM system.jobs WHERE name = 'unanswered'"))
        .isLessThan(1.1 * answered / 100_000);
    sql.run("CANCEL JOB unanswered; DROP JOB unanswered");
  }

  @Test
  void aStoppedJobKeepsItsSourceFromCollection() throws Exception {
    define("pinned", "CREATE");
    rig.createTickets("source", 2, 20);
    cluster.gateway().configure(Map.of("stalled", true));
    submit("pinned", CREATE + "source");
    sql.run("CANCEL JOB pinned");
    sql.run("TRUNCATE source");
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"));
        Storage storage = new Storage(store, S3Settings.NONE)) {
      Tables tables = new Tables(storage, new Catalog(store));
      Table source;
      try (Transaction transaction = tables.begin()) {
        source = transaction.table(new TableName("public", "source")).orElseThrow();
      }
      List<ObjectStore.Listed> files = store.list("tables/");
      assertThat(tables.vacuum(source, Duration.ZERO)).hasValue("a job that has not committed");
      // The cluster may add files to other tables meanwhile, so their number says nothing.
      assertThat(files).anyMatch(file -> store.stat(file.key()).isEmpty());
    }

    sql.run("RESUME JOB pinned");

    assertCommitted("pinned", 40);
  }

  @Test
  void tooManyFailedRowsFailAStatementUnderTheNullPolicy() throws Exception {
    String rows =
        "SELECT ai_summarize(CASE WHEN id % 10 = 0 THEN 'REFUSEDROW ' ELSE '' END || body, model => 'picky') FROM tickets WHERE id <= 100";
    define("picky", "CREATE");
    sql.run("SET model_error_policy = 'null'; SET max_model_failure_rate = 0.09");
    sql.run("SUBMIT JOB picky AS CREATE TABLE picky AS " + rows);
    for (String failing : List.of(rows, "WAIT FOR JOB picky")) {
      assertThatThrownBy(() -> sql.run(failing))
          .hasFieldOrPropertyWithValue("SQLState", "38000")
          .hasMessageContaining("10 of 100");
    }

    sql.run("SET max_model_failure_rate = 0.1; RESUME JOB picky");
    assertThat(sql.rows(rows)).hasSize(100);
    sql.run("WAIT FOR JOB picky");
    assertThat(sql.rows("SELECT failure_reasons FROM system.jobs WHERE name = 'picky'"))
        .containsExactly(List.of("10 refused"));
  }
}
