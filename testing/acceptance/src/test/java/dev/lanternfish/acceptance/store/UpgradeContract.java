package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Behavior;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.store.Minio;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** What today's cluster must find in every store that scripts/write-old-store made. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class UpgradeContract {
  @AutoClose Minio minio;
  @AutoClose FakeModel gateway;
  @AutoClose TestCluster cluster;

  /**
   * Another build on this machine may have the address, so a host is asked for until one is free.
   */
  void startGateway(Supplier<String> host, int port) {
    Behavior quick = new Behavior().with(Map.of("median", "5ms", "tail_share", 0, "quota", 0));
    gateway =
        await()
            .atMost(Duration.ofMinutes(3))
            .pollInterval(Duration.ofSeconds(1))
            .pollDelay(Duration.ZERO)
            .ignoreExceptions()
            .until(() -> FakeModel.start(host.get(), port, quick), _ -> true);
  }

  void startCluster(String archive, Path directory, Map<String, String> variables)
      throws Exception {
    minio = new Minio(directory);
    OldStore.upload(archive, minio, OldStore.LOCATION);
    beforeUpgrade();
    cluster = OldStore.clusterOn(minio, OldStore.LOCATION, variables);
  }

  /** Checks the store as the older release left it. */
  void beforeUpgrade() throws Exception {}

  Sql connect(String user) throws Exception {
    return connect(cluster, user);
  }

  static Sql connect(TestCluster cluster, String user) throws Exception {
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "old-" + user));
  }

  @Test
  void tablesAndViewsAreWholeAndCanBeWritten() throws Exception {
    assertTablesAndViewsAreWholeAndCanBeWritten(cluster);
  }

  static void assertTablesAndViewsAreWholeAndCanBeWritten(TestCluster cluster) throws Exception {
    try (Sql sql = connect(cluster, "admin")) {
      assertThat(sql.rows("SELECT count(*), sum(id), max(at), sum(price) FROM support.tickets"))
          .containsExactly(List.of("60", "1830", "2026-03-02 00:00:00", "90.00"));
      assertThat(sql.rows("SELECT * FROM recent WHERE id = 55"))
          .containsExactly(List.of("55", "ticket 55"));
      assertThat(sql.rows("SELECT obj_description('support.tickets'::regclass, 'pg_class')"))
          .containsExactly(List.of("What customers wrote"));

      sql.run("INSERT INTO copied VALUES (61); DELETE FROM copied WHERE id <= 10");

      assertThat(sql.rows("SELECT count(*), min(id), max(id) FROM copied"))
          .containsExactly(List.of("51", "11", "61"));
    }
  }

  @Test
  void usersKeepTheirPasswordsGrantsAndSettings() throws Exception {
    try (Sql ana = connect("ana")) {
      assertThat(ana.number("SELECT count(*) FROM support.tickets")).isEqualTo(60);
      assertThat(ana.number("SELECT daily_model_cost FROM system.users WHERE name = 'ana'"))
          .isEqualTo(50);
      for (String refused :
          List.of(
              "SELECT * FROM secrets",
              "DELETE FROM support.tickets",
              "SELECT ai_summarize('a', model => 'capped')")) {
        assertThatThrownBy(() -> ana.run(refused)).hasFieldOrPropertyWithValue("SQLState", "42501");
      }
      ana.run("ALTER TABLE source ADD COLUMN hers int");
    }
  }

  @Test
  void everyFunctionFindsItsStoredAnswers() throws Exception {
    assertEveryFunctionFindsItsStoredAnswers(cluster);
  }

  static void assertEveryFunctionFindsItsStoredAnswers(TestCluster cluster) throws Exception {
    try (Sql sql = connect(cluster, "admin")) {
      sql.run("SET max_model_calls = 0");

      assertThat(
              sql.rows(
                  """
                  SELECT id, ai_complete(body), ai_summarize(body),
                    ai_summarize(body, model => 'capped'), ai_classify(body, ARRAY['refund', 'other']),
                    ai_filter(body, 'Is it urgent?'), ai_sentiment(body), ai_translate(body, 'French'),
                    ai_extract(body, ARRAY['product', 'city'])::text, ai_embed(body)
                  FROM support.tickets WHERE id <= 5 ORDER BY id
                  """))
          .hasSize(5)
          .isEqualTo(sql.rows("SELECT * FROM answers ORDER BY id"));
      assertThat(
              sql.rows("SELECT ai_agg(body, 'List the themes.') FROM support.tickets WHERE id = 1"))
          .isEqualTo(sql.rows("SELECT * FROM gist"));
    }
  }

  @Test
  void aRunningJobGoesOnAndBuysOnlyWhatItLacks() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("WAIT FOR JOB running");

      assertThat(sql.rows("SELECT * FROM digest ORDER BY id")).isEqualTo(summaries("running"));
      assertThat(gateway.client().stats().tag("running").rowsAnswered).isEqualTo(20);
    }
  }

  @Test
  void aFailedJobResumesOnItsSourceAsItStood() throws Exception {
    try (Sql ana = connect("ana")) {
      ana.run("RESET max_model_calls; RESUME JOB failed; WAIT FOR JOB failed");

      assertThat(ana.rows("SELECT * FROM resumed ORDER BY id")).isEqualTo(summaries("failed"));
      assertThat(gateway.client().stats().tag("failed").rowsAnswered).isEqualTo(35);
    }
  }

  @Test
  void aCommittedJobKeepsItsReceipt() throws Exception {
    try (Sql sql = connect("admin")) {
      assertThat(sql.rows("WAIT FOR JOB finished"))
          .containsExactly(List.of("finished", "committed", "60"));
    }
  }

  static List<List<String>> summaries(String tag) {
    return IntStream.rangeClosed(1, 60)
        .mapToObj(id -> List.of("" + id, Answers.to("[tag:" + tag + "] ticket " + id).text()))
        .toList();
  }
}
