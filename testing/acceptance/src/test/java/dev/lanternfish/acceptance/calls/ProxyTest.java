package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The learned proxy through SQL. Its statistics are judged over many seeds in its own module. */
class ProxyTest {
  private static final double EASY = 0.01;
  private static final int ROWS = 20_000;
  private static final String LABEL = "ai_classify(body, ARRAY['a', 'b', 'c'], agreement => 0.9)";
  private static final Tickets TICKETS =
      new Tickets(ROWS, 3, Tickets.previousMonth(), 1, 0.1, Tickets.Placement.NATURAL, false, 150);

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1).withModels(20_000);
  @AutoClose Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      OvernightJob.load(sql, OvernightJob.writeFiles(TICKETS, CLUSTER.dir().resolve("tickets")));
      OvernightJob.loadAccounts(sql);
    }
  }

  @BeforeEach
  void startAfresh() throws Exception {
    sql = CLUSTER.connect();
    sql.run("CLEAR MODEL CACHE; SET model_hedging = off");
    CLUSTER.gateway().configure(Map.of("difficulty", EASY, "share_drift", 0));
    CLUSTER.gateway().reset();
  }

  private static List<Path> storedProxies() throws IOException {
    Path folder = CLUSTER.dir().resolve("store/proxies");
    try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      return files.filter(Files::isRegularFile).filter(f -> f.toFile().length() > 0).toList();
    }
  }

  private String explain(String query) throws SQLException {
    return sql.rows("EXPLAIN " + query).stream()
        .map(List::getFirst)
        .collect(Collectors.joining("\n"));
  }

  @Test
  void theOvernightJobKeepsItsPromiseThroughALostWorkerAndARerunIsFree() throws Exception {
    OvernightJob job =
        new OvernightJob(
            TICKETS,
            "tickets",
            OvernightJob.Extent.LAST_MONTH,
            new OvernightJob.Variant(true, 0.9, EASY, 0));
    sql.run("SUBMIT JOB night AS " + job.statement("digest"));
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> !storedProxies().isEmpty());
    CLUSTER.nodes().nodes(Role.WORKER).getFirst().kill();
    sql.run("WAIT FOR JOB night");
    CLUSTER.nodes().up();

    DigestCheck digest = DigestCheck.of(job, sql, "digest");
    assertThat(digest.rows()).isEqualTo(ROWS);
    assertThat(digest.differing()).isBetween(1L, digest.labels() / 10);
    assertThat(CLUSTER.gateway().stats().distinctInputs)
        .isLessThan(digest.distinctRequests() * 2 / 3);

    sql.run(job.statement("second"));
    CLUSTER.gateway().reset();
    sql.run(job.statement("third"));
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();
    assertThat(sql.rows("TABLE digest EXCEPT TABLE third")).isEmpty();
  }

  @Test
  void itsAnswersAreMarkedAndNeverStoredAsTheModels() throws Exception {
    sql.run(
        "CREATE TABLE marked AS SELECT body, %1$s AS label, ai_source(%1$s) AS source, ai_error(%1$s) AS error FROM tickets"
            .formatted(LABEL));
    assertThat(sql.number("SELECT count(error) FROM marked")).isZero();
    assertThat(sql.number("SELECT count(*) FROM marked WHERE source = 'proxy'"))
        .isGreaterThan(ROWS / 2);
    assertThat(
            sql.rows(
                "SELECT 1 FROM marked GROUP BY body HAVING count(DISTINCT label || source) > 1"))
        .isEmpty();

    assertThat(
            sql.rows(
                """
                SELECT proxy_id IS NOT NULL, proxy_answers, calls, audited_rows, audit_errors < 40, proxy_fallback
                FROM system.call_sites JOIN (SELECT query_id FROM system.queries WHERE sql LIKE 'CREATE TABLE marked%') q USING (query_id)"""))
        .containsExactly(
            Arrays.asList(
                "t",
                sql.rows("SELECT count(*) FROM marked WHERE source = 'proxy'")
                    .getFirst()
                    .getFirst(),
                "" + CLUSTER.gateway().stats().arrivals,
                "200",
                "t",
                null));

    String differing =
        "SELECT count(*) FROM marked WHERE source = '%s' AND label <> ai_classify(body, ARRAY['a', 'b', 'c'])";
    CLUSTER.gateway().reset();
    assertThat(sql.number(differing.formatted("model"))).isZero();
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();
    assertThat(sql.number(differing.formatted("proxy"))).isBetween(1.0, ROWS * 0.1);
  }

  /** The failing row has a gateway of its own, so that its probes are not counted as labels. */
  @ParameterizedTest
  @ValueSource(strings = {"POISON", "REFUSEDROW"})
  void aResumedJobAuditsTheRowsThatItsPassAskedAbout(String badText) throws Exception {
    try (FakeModel apart = FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "quota", 0))) {
      sql.run(
          """
          CREATE GATEWAY apart WITH (url = '%s', requests_per_second = 1000);
          CREATE MODEL apart WITH (gateway = 'apart', kind = 'chat', name = 'quill-small')"""
              .formatted(apart.url()));
      sql.run(
          """
          SUBMIT JOB resumed AS CREATE TABLE resumed AS
          SELECT body, ai_source(%s) AS source, CASE WHEN id = 7 THEN ai_summarize('%s', model => 'apart') END AS summary FROM tickets"""
              .formatted(LABEL, badText));
      assertThatThrownBy(() -> sql.run("WAIT FOR JOB resumed"))
          .hasMessageContaining("ai_summarize");
      sql.run("SET model_error_policy = 'null'");
      sql.run("RESUME JOB resumed");
      sql.run("WAIT FOR JOB resumed");

      assertThat((double) CLUSTER.gateway().stats().distinctAnswered)
          .isEqualTo(sql.number("SELECT count(DISTINCT body) FROM resumed WHERE source = 'model'"));
    } finally {
      sql.run("DROP JOB IF EXISTS resumed");
      sql.run(
          "DROP TABLE IF EXISTS resumed; DROP MODEL IF EXISTS apart; DROP GATEWAY IF EXISTS apart");
    }
  }

  @Test
  void answersThatCannotBeLearnedCostNothingMore() throws Exception {
    CLUSTER.gateway().configure(Map.of("difficulty", 0));
    String call = "ai_filter(body, 'late?', agreement => 0.9)";

    assertThat(sql.rows("SELECT DISTINCT ai_source(%s) FROM tickets".formatted(call)))
        .containsExactly(List.of("model"));
    assertThat((double) CLUSTER.gateway().stats().arrivals)
        .isEqualTo(sql.number("SELECT count(DISTINCT body) FROM tickets"));
    assertThat(
            sql.rows("SELECT proxy_fallback FROM system.call_sites WHERE function = 'ai_filter'"))
        .contains(List.of("its answers cannot be learned from the words of the texts"));
  }

  @Test
  void aRefutedProxyFailsAQueryAndRestartsAWrite() throws Exception {
    for (String statement :
        List.of(
            "SELECT count(%s) FROM tickets",
            "CREATE TABLE redone AS SELECT ai_source(%s) AS source FROM tickets")) {
      startAfresh();
      // This fails between its proxy and its audit, and then the model changes.
      assertThatThrownBy(() -> sql.run("SELECT %s, 1 / (id - 5) FROM tickets".formatted(LABEL)))
          .hasMessageContaining("division by zero");
      CLUSTER.gateway().configure(Map.of("share_drift", 1));
      String text = statement.formatted(LABEL);
      if (text.startsWith("SELECT")) {
        assertThatThrownBy(() -> sql.run(text)).hasMessageContaining("breaks its promise");
      } else {
        sql.run(text);
        assertThat(sql.rows("SELECT source, count(*) FROM redone GROUP BY 1"))
            .containsExactly(List.of("model", "" + ROWS));
      }
      assertThat(storedProxies()).isEmpty();
    }
  }

  @Test
  void aProxyBelongsToItsUserAndGoesWithTheAnswers() throws Exception {
    String query = "SELECT count(%s) FROM tickets".formatted(LABEL);
    assertThat(explain(query)).contains("a proxy will be learned");
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();
    sql.run(query);
    assertThat(explain(query)).contains("its stored proxy left");
    sql.run("SET model_cache = off");
    assertThat(explain(query)).contains("a proxy will be learned");
    sql.run("RESET model_cache");

    sql.run(
        "CREATE USER ana PASSWORD 'a long passphrase'; GRANT SELECT ON tickets TO ana; GRANT USAGE ON MODEL small TO ana");
    try (Sql ana =
        new Sql(
            DriverManager.getConnection(
                sql.connection().getMetaData().getURL(), "ana", "a long passphrase"))) {
      assertThat(ana.rows("EXPLAIN " + query).toString()).contains("a proxy will be learned");
    }

    Path file = storedProxies().getFirst();
    byte[] damaged = Files.readAllBytes(file);
    damaged[damaged.length / 2] ^= 1;
    Files.write(file, damaged);
    assertThat(sql.number(query)).isEqualTo(ROWS);
    assertThat(storedProxies()).hasSize(1).doesNotContain(file);

    sql.run("CLEAR MODEL CACHE");
    assertThat(storedProxies()).isEmpty();
  }

  @Test
  void aRevokeStopsTheSampleAndLeavesNoProxy() throws Exception {
    sql.run(
        "CREATE USER bo PASSWORD 'a long passphrase'; GRANT SELECT ON tickets TO bo; GRANT USAGE ON MODEL small TO bo");
    CLUSTER.gateway().configure(Map.of("stalled", true));
    try (Sql bo =
        new Sql(
            DriverManager.getConnection(
                sql.connection().getMetaData().getURL(), "bo", "a long passphrase"))) {
      var query = new FutureTask<>(() -> bo.rows("SELECT count(%s) FROM tickets".formatted(LABEL)));
      Thread.startVirtualThread(query);
      await().atMost(Duration.ofMinutes(1)).until(() -> CLUSTER.gateway().stats().inFlight > 0);
      sql.run("REVOKE SELECT ON tickets FROM bo");

      assertThatThrownBy(query::get).hasMessageContaining("permission denied");
    } finally {
      CLUSTER.gateway().configure(Map.of("stalled", false));
    }
    assertThat(storedProxies()).isEmpty();
  }

  @Test
  void aProxyOutlastsAClockThatStepsBackAndExpiresByOneThatStepsAhead() throws Exception {
    String query = "SELECT count(%s) FROM tickets".formatted(LABEL);
    sql.run(query);
    Path file = storedProxies().getFirst();

    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(Duration.ofDays(400))));
    CLUSTER.gateway().reset();
    assertThat(sql.number(query)).isEqualTo(ROWS);
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();

    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(400))));
    assertThat(explain(query)).contains("a proxy will be learned");
  }

  @Test
  void aBudgetCountsTheSample() throws Exception {
    sql.run("SET max_model_calls = 2500");
    assertThatThrownBy(() -> sql.run("SELECT count(%s) FROM tickets".formatted(LABEL)))
        .hasMessageContaining("max_model_calls");
    assertThat(CLUSTER.gateway().stats().arrivals).isBetween(1L, 2500L);
  }

  @Test
  void explainSaysWhyEveryRowMustBeAskedAbout() throws Exception {
    String query = "SELECT " + LABEL + " FROM tickets ";
    assertThat(explain(query + "LIMIT 5")).contains("a LIMIT");
    assertThat(
            explain(
                "SELECT " + LABEL + ", count(*) FROM tickets GROUP BY 1 ORDER BY 2 DESC LIMIT 2"))
        .contains("a proxy will be learned");
    assertThat(explain(query + "WHERE id < 500")).contains("fewer than 10,000 rows");
    assertThat(explain(query + "WHERE ai_filter(body, 'late?')"))
        .contains("a proxy will be learned");
    assertThat(explain(query + "WHERE random() < 0.9")).contains("may differ");
    assertThat(
            explain("SELECT ai_classify(body, ARRAY[status, 'b'], agreement => 0.9) FROM tickets"))
        .contains("do not share one list");
    assertThatThrownBy(() -> sql.run("SELECT ai_sentiment('a', agreement => 98)"))
        .hasMessageContaining("at most 1");
    assertThatThrownBy(() -> sql.run("SELECT ai_summarize('a', agreement => 0.9)"))
        .hasMessageContaining("no argument named");
  }

  private static final String PROXY_OF =
      "SELECT proxy_id FROM system.call_sites JOIN system.queries USING (query_id) WHERE sql LIKE '%%AS %s FROM%%' AND proxy_id IS NOT NULL";

  private String proxyUsed(String alias) throws SQLException {
    sql.run("SELECT count(%s) AS %s FROM tickets".formatted(LABEL, alias));
    return sql.rows(PROXY_OF.formatted(alias)).getFirst().getFirst();
  }

  @Test
  void itIsCalibratedAgainInAnotherTimeZone() throws Exception {
    String inUtc = proxyUsed("in_utc");
    sql.run("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(proxyUsed("in_tokyo")).isNotEqualTo(inUtc);
  }

  @Test
  void oneThatIsLearnedAfreshReplacesTheEarlierOnes() throws Exception {
    String old = proxyUsed("at_first");
    sql.run("SET model_cache = 'off'");
    String fresh = proxyUsed("afresh");
    sql.run("RESET model_cache");
    assertThat(proxyUsed("at_last")).isEqualTo(fresh).isNotEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH l AS (SELECT id, %s AS label FROM tickets) SELECT * FROM l WHERE id %% 4 = 0 EXCEPT TABLE l",
        "WITH l AS (SELECT id, %s AS label FROM (SELECT id, min(body) AS body FROM tickets GROUP BY id) g) SELECT * FROM l WHERE id %% 4 = 0 EXCEPT TABLE l",
        "SELECT id, %1$s FROM tickets WHERE id %% 4 = 0 EXCEPT SELECT id, %1$s FROM tickets",
        """
        SELECT id FROM (SELECT id, %s AS label FROM tickets) l
        WHERE (SELECT m FROM unnest(ARRAY['a', 'b', 'c']) m, generate_series(1, 3) tier
               WHERE m = l.label ORDER BY abs(tier - l.id %% 3) LIMIT 1) IS NULL
          AND label IS NOT NULL"""
      })
  void allUsesOfACallGiveARowOneLabel(String query) throws Exception {
    CLUSTER.gateway().configure(Map.of("difficulty", 0.15));

    assertThat(sql.rows(query.formatted(LABEL))).isEmpty();
  }

  @Test
  void usesWithTheSameRowsShareAProxyAndOtherColumnsKeepTheirs() throws Exception {
    String marked =
        "SELECT id, %1$s AS label, ai_source(%1$s) AS source FROM tickets".formatted(LABEL);
    assertThat(
            sql.rows(
                "SELECT DISTINCT (a.label, a.source) IS NOT DISTINCT FROM (b.label, b.source), a.source FROM (%1$s) a FULL JOIN (%1$s) b USING (id)"
                    .formatted(marked)))
        .contains(List.of("t", "proxy"))
        .noneMatch(row -> row.getFirst().equals("f"));

    sql.run("CREATE TEMP TABLE emails AS SELECT body FROM tickets");
    assertThat(
            explain("SELECT %1$s FROM tickets UNION ALL SELECT %1$s FROM emails".formatted(LABEL)))
        .doesNotContain("every row");
    for (String texts :
        List.of(
            "SELECT min(body) AS body FROM emails GROUP BY md5(body)",
            "SELECT unnest(ARRAY[body]) AS body FROM emails")) {
      assertThat(
              explain(
                  "SELECT %1$s FROM tickets UNION ALL SELECT %1$s FROM (%2$s) e"
                      .formatted(LABEL, texts)))
          .doesNotContain("more than one set of rows");
    }
  }
}
