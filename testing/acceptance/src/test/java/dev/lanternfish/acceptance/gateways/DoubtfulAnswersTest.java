package dev.lanternfish.acceptance.gateways;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Media;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Models that mix packed rows up, and gateways that change the model behind a name. */
class DoubtfulAnswersTest {
  private static final int ROWS = 6000;
  private static final String CLASSIFY = "ai_classify('t' || i, ARRAY['a', 'b', 'c', 'd'])";
  private static final Function<Answers, String> LABEL =
      answers -> answers.choice(List.of("a", "b", "c", "d"));

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static int models;

  @AutoClose
  private final FakeModel gateway = FakeModel.start(Map.of("median", "2ms", "tail_share", 0));

  @AutoClose private final Sql sql = cluster.connect();

  DoubtfulAnswersTest() throws Exception {}

  @Test
  void aFaithfulModelPacksAfterATrial() throws Exception {
    define("pack_rows = 16");

    assertThat(askAll(CLASSIFY, LABEL)).doesNotContain("packed");
    assertThat(gateway.client().stats().arrivals).isBetween(ROWS / 16L + 64, ROWS / 5L);
  }

  @ParameterizedTest
  @CsvSource({"true,1,rows are now sent unpacked", "false,1,sent unpacked", "true,4,hold 4 rows"})
  void packsShrinkUntilNoRowGetsAnothersAnswer(boolean labels, int safeRows, String notice)
      throws Exception {
    gateway.client().configure(Map.of("share_swapped", 1, "safe_pack_rows", safeRows));
    define("pack_rows = 8");

    assertThat(labels ? askAll(CLASSIFY, LABEL) : askAll("ai_summarize('t' || i)", Answers::text))
        .contains(notice);
  }

  @Test
  void answersOfPacksThatLaterFailTheirCheckAreNotUsedAgain() throws Exception {
    defineAudited("pack_rows = 8");
    assertSwappedAnswersAreNotUsedAgain();
  }

  @Test
  void norAreThoseOfAStatementThatEndsBeforeItsAudits() throws Exception {
    define("pack_rows = 8");
    assertSwappedAnswersAreNotUsedAgain();
  }

  private void assertSwappedAnswersAreNotUsedAgain() throws Exception {
    sql.rows("SELECT count(%s) FROM generate_series(-2000, -1) i".formatted(CLASSIFY));
    gateway.client().configure(Map.of("share_swapped", 1, "safe_pack_rows", 1));
    sql.rows("SELECT count(%s) FROM generate_series(1, %d) i".formatted(CLASSIFY, ROWS));

    askAll(CLASSIFY, LABEL);
  }

  @Test
  void everyAnswerOfAFailedCheckIsTakenBack() throws Exception {
    defineAudited("pack_rows = 16");
    String earlier = "SELECT count(%s) FROM generate_series(-60000, -1) i".formatted(CLASSIFY);
    sql.rows(earlier);
    long requests = gateway.client().stats().arrivals;
    sql.run("SET model_cache = 'only'; SET model_error_policy = 'null'");
    assertThat(sql.rows(earlier)).containsExactly(List.of("60000"));

    gateway.client().configure(Map.of("share_swapped", 1, "safe_pack_rows", 8));
    sql.run("SET model_cache = 'on'");
    sql.rows("SELECT count(%s) FROM generate_series(1, 40000) i".formatted(CLASSIFY));

    sql.run("SET model_cache = 'only'");
    assertThat(Long.parseLong(sql.rows(earlier).getFirst().getFirst()))
        .as("answers that are left, each of which had a request to itself")
        .isLessThan(requests);
  }

  @ParameterizedTest
  @EnumSource(names = {"PNG", "PDF"})
  void aGatewayThatDropsAttachmentsIsToldFromOneThatCountsNone(MediaType type) throws Exception {
    define("temperature = 0");
    byte[] file = Media.sample(type, "an invoice");
    String query =
        "SELECT ai_summarize('t' || i, attachments => decode('%s', 'hex')) FROM generate_series(1, 20) i ORDER BY i"
            .formatted(HexFormat.of().formatHex(file));
    gateway.client().configure(Map.of("drop_media", true));
    sql.run("SET model_error_policy = 'null'");
    assertThatThrownBy(() -> sql.run(query)).hasMessageContaining("does not see");

    gateway.client().configure(Map.of("drop_media", false, "free_media", true));
    List<List<String>> uncounted = sql.rows(query);
    gateway.client().configure(Map.of("free_media", false));
    sql.run("SET model_cache = 'off'");
    assertThat(uncounted).isEqualTo(sql.rows(query));
  }

  @Test
  void aFailedCheckOfPacksLeavesAViewTheAnswersOfEarlierRefreshes() throws Exception {
    define("pack_rows = 8");
    sql.run("CREATE TABLE packed AS SELECT i, 0 AS n FROM generate_series(1, 2000) i");
    sql.run("CREATE MATERIALIZED VIEW labels AS SELECT n, %s FROM packed".formatted(CLASSIFY));
    gateway.client().configure(Map.of("share_swapped", 1, "safe_pack_rows", 1));
    sql.run("INSERT INTO packed SELECT i, 0 FROM generate_series(2001, 6000) i");
    sql.run("REFRESH MATERIALIZED VIEW labels");
    long before = gateway.client().stats().arrivals;

    sql.run("UPDATE packed SET n = 1 WHERE i <= 2000");
    sql.run("REFRESH MATERIALIZED VIEW labels");
    sql.run("DROP TABLE packed CASCADE");

    assertThat(gateway.client().stats().arrivals).isEqualTo(before);
  }

  @Test
  void aBudgetOfOneCallARowIsEnoughWhereOnlyTextIsCounted() throws Exception {
    define("temperature = 0");
    gateway.client().configure(Map.of("free_media", true));
    sql.run("SET max_model_calls = 20");
    assertThat(sql.rows(aboutPictures(20))).hasSize(20);
  }

  @Test
  void aBlindGatewayWithADearTemplateIsFoundUnderALimit() throws Exception {
    var rows = new AtomicInteger();
    try (var blind =
        new ScriptedGateway(
            request -> {
              rows.addAndGet(request.body().toString().contains("Read the text") ? 1 : 0);
              var usage = Map.of("prompt_tokens", 1000, "completion_tokens", 2);
              return new Reply(200, Map.of("choices", choices("NONE"), "usage", usage));
            })) {
      defineAt(blind);
      String query = aboutPictures(5) + " LIMIT 1";
      assertFails(sql, query, "39000").hasMessageContaining("does not see");
      assertThat(rows).hasValue(0);

      sql.run("ALTER MODEL m%d SET (vouch_for = 'audio, image')".formatted(models));
      assertThat(sql.rows(query)).containsExactly(List.of("NONE"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "max_model_calls = 20,''",
    "max_model_tokens = 9000000,''",
    "model_hedging = off,LIMIT 20"
  })
  void aProofOfSightIsInTheDaysUsageAndNotUnderABudgetOrALimit(String setting, String limit)
      throws Exception {
    String model = define("temperature = 0");
    sql.run("SET " + setting);
    assertThat(sql.rows(aboutPictures(limit.isEmpty() ? 20 : 50) + " " + limit)).hasSize(20);

    long arrivals = gateway.client().stats().arrivals;
    assertThat(arrivals)
        .as("20 rows, and a probe from each worker that had any")
        .isBetween(21L, 22L);
    String usage = "SELECT coalesce(sum(calls), 0) FROM system.usage WHERE model = '%s'";
    await().until(() -> sql.number(usage.formatted(model)) == arrivals);
  }

  @Test
  void aThoughtIsCutOnlyWhereItsEndIsDeclared() throws Exception {
    String reply = "<ponder>Hm.</ponder> It is late.";
    try (var thinker = new ScriptedGateway(_ -> Reply.answer(reply, 9))) {
      defineAt(thinker);
      String declare = "ALTER MODEL m" + models + " SET (thought_end = '%s')";
      assertFails(sql, "SELECT ai_summarize('a')", "38000")
          .hasMessageContainingAll("off_schema", "thought_end");

      sql.run(declare.formatted("</ponder>"));
      assertThat(sql.rows("SELECT ai_summarize('a')")).containsExactly(List.of("It is late."));
      sql.run(declare.formatted("none"));
      assertThat(sql.rows("SELECT ai_summarize('a'), ai_summarize('b')"))
          .containsExactly(List.of("It is late.", reply));

      assertFails(sql, declare.formatted(" "), "22023");
      assertFails(sql, "ALTER MODEL m%d SET (vouch_for = 'video')".formatted(models), "22023");
    }
  }

  @Test
  void aCallHasOneOutcomeThoughOtherRowsGiveItsTextALargerCap() throws Exception {
    gateway.client().configure(Map.of("answer_tokens", 100));
    define("temperature = 0");
    sql.run("SET model_error_policy = 'null'");
    assertThat(
            sql.rows(
                """
                SELECT DISTINCT cap, ai_summarize('one text', max_tokens => cap) FROM (
                  SELECT CASE WHEN i > 20000 AND i % 10 = 0 THEN 500 ELSE 20 END AS cap
                  FROM generate_series(1, 60000) i) t"""))
        .hasSize(2);
  }

  @Test
  void theFirstReplyThatNamesAModelFixesWhoseVectorsTheyAre() throws Exception {
    define("kind = 'embedding'");
    for (String name : List.of("router/", "first")) {
      gateway.client().configure(Map.of("served_model", name));
      sql.run("SELECT ai_embed('%s')".formatted(name));
    }
    gateway.client().configure(Map.of("served_model", "second"));
    assertThatThrownBy(() -> sql.run("SELECT ai_embed('new')"))
        .hasMessageContaining("from \"first\"");
  }

  @Test
  void halfOfASurrogatePairStopsNoCalls() throws Exception {
    define("parameters = '{\"user\": \"\\ud83d\"}'");
    assertThatThrownBy(
            () ->
                sql.run(
                    "SELECT ai_extract('a', schema => '{\"properties\": {\"mood\": {\"type\": \"string\", \"description\": \"\\ud83d\"}}}')"))
        .hasMessageContaining("surrogate");
    assertThat(sql.rows("SELECT ai_summarize('a')"))
        .containsExactly(List.of(Answers.to("a").text()));
  }

  @Test
  void aRenamedModelsJobDoesNotGoBackToAGatewayThatItHasLeft() throws Exception {
    String model = define("temperature = 0");
    try (FakeModel next = FakeModel.start(Map.of("median", "2ms", "tail_share", 0))) {
      sql.run("ALTER GATEWAY %s SET (requests_per_second = 5)".formatted(model));
      sql.run(
          "CREATE GATEWAY next WITH (url = '%s', requests_per_second = 5)".formatted(next.url()));
      sql.run(
          "SUBMIT JOB moved AS CREATE TABLE moved AS SELECT %s FROM generate_series(1, 2000) i"
              .formatted(CLASSIFY));
      await().until(() -> gateway.client().stats().arrivals > 0);
      sql.run("ALTER MODEL %s SET (gateway = 'next')".formatted(model));
      await().until(() -> next.client().stats().arrivals > 0);

      sql.run("ALTER MODEL %s SET (name = 'another')".formatted(model));
      for (String each : List.of(model, "next")) {
        sql.run("ALTER GATEWAY %s SET (requests_per_second = 1000)".formatted(each));
      }
      sql.run("WAIT FOR JOB moved");
      assertThat(next.client().stats().arrivals).isGreaterThan(1700);
    }
  }

  @Test
  void aLimitPaysForNoTrial() throws Exception {
    define("pack_rows = 16");

    sql.rows("SELECT %s FROM generate_series(1, 5000) i LIMIT 100".formatted(CLASSIFY));

    assertThat(gateway.client().stats().rows).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"served_model,other,from \"other\"", "dimensions,8,vectors of 8"})
  void vectorsOfAnotherModelAreRefusedAndNotStored(String option, String value, String message)
      throws Exception {
    String model = define("kind = 'embedding'");
    sql.run("SET model_error_policy = 'null'; SELECT ai_embed('my parcel')");
    gateway.client().configure(Map.of(option, value));

    for (String text : List.of("a", "b", "c", "d", "a")) {
      assertThatThrownBy(() -> sql.run("SELECT ai_embed('%s')".formatted(text)))
          .hasMessageContaining(message);
    }

    sql.run("CLEAR MODEL CACHE FOR MODEL " + model);
    assertThat(sql.number("SELECT ai_similarity('a', 'my parcel')")).isNotZero();
  }

  @Test
  void aViewCopiesNoStoredVectorOfAnotherModel() throws Exception {
    String model = define("kind = 'embedding'");
    sql.run("CREATE TABLE texts AS SELECT 'my parcel' AS body");
    sql.run("CREATE MATERIALIZED VIEW vectors AS SELECT ai_embed(body) FROM texts");
    gateway.client().configure(Map.of("served_model", "other"));
    sql.run("CLEAR MODEL CACHE FOR MODEL " + model);
    sql.run("INSERT INTO texts VALUES ('a'); SELECT ai_embed('a')");

    assertThatThrownBy(() -> sql.run("REFRESH MATERIALIZED VIEW vectors"))
        .hasMessageContaining("from \"other\"");
    sql.run("DROP TABLE texts CASCADE");
  }

  @Test
  void aTranslationIsAskedAgainWhereOnlyItsCapOverflows() throws Exception {
    gateway.client().configure(Map.of("context_tokens", 4096, "cap_takes_context", true));
    define("temperature = 0");
    sql.run("SET model_error_policy = 'null'");

    assertThat(
            sql.rows(
                "SELECT left(ai_error(ai_translate(repeat('x', n), 'Hindi')), 14)"
                    + " FROM unnest(ARRAY[5600, 15000]) n ORDER BY n"))
        .hasToString("[[null], [input_too_long]]");
  }

  @Test
  void aLongTextIsSummarizedInPartsOnRequest() throws Exception {
    gateway.client().configure(Map.of("context_tokens", 1000));
    define("temperature = 0");
    String query = "SELECT ai_summarize(repeat('a', 3000) || repeat('b', 3000)%s)";
    assertThatThrownBy(() -> sql.run(query.formatted(""))).hasMessageContaining("input_too_long");

    String parts =
        Answers.to("a".repeat(3000)).text() + "\n\n" + Answers.to("b".repeat(3000)).text();
    assertThat(sql.rows(query.formatted(", on_overflow => 'split'")))
        .containsExactly(List.of(Answers.to(parts).text()));
  }

  private String define(String options) throws SQLException {
    String name = "m" + ++models;
    sql.run(
        "CREATE GATEWAY %s WITH (url = '%s', http = '2', requests_per_second = 10000)"
            .formatted(name, gateway.url()));
    sql.run("CREATE MODEL %1$s WITH (gateway = '%1$s', %2$s)".formatted(name, options));
    sql.run("ALTER MODEL %s SET DEFAULT; SET model_hedging = 'off'".formatted(name));
    return name;
  }

  /**
   * If all packs were answered before the first audit, an odd one could bring no further audits.
   */
  private void defineAudited(String options) throws SQLException {
    sql.run("ALTER GATEWAY %s SET (max_in_flight = 16)".formatted(define(options)));
  }

  private void defineAt(ScriptedGateway scripted) throws SQLException {
    sql.run("SET statement_timeout = '90s'");
    sql.run(
        "ALTER GATEWAY %s SET (url = '%s', http = '1.1')"
            .formatted(define("temperature = 0"), scripted.url()));
  }

  private static String aboutPictures(int rows) {
    return "SELECT ai_complete('Read the text of picture ' || i, attachments => decode('%s', 'hex')) FROM generate_series(1, %d) i"
        .formatted(HexFormat.of().formatHex(Media.sample(MediaType.PNG, "a scan")), rows);
  }

  private static List<?> choices(String answer) {
    return List.of(Map.of("message", Map.of("content", answer), "finish_reason", "stop"));
  }

  /** Checks every row, and returns the notices. */
  private String askAll(String call, Function<Answers, String> expected) throws SQLException {
    try (Statement statement = sql.connection().createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT i, %s FROM generate_series(1, %d) i".formatted(call, ROWS))) {
      int count = 0;
      for (; rows.next(); count++) {
        assertThat(rows.getString(2)).isEqualTo(expected.apply(Answers.to("t" + rows.getInt(1))));
      }
      assertThat(count).isEqualTo(ROWS);
      StringBuilder notices = new StringBuilder();
      for (var each = statement.getWarnings(); each != null; each = each.getNextWarning()) {
        notices.append(each.getMessage());
      }
      return notices.toString();
    }
  }
}
