package dev.lanternfish.acceptance.job;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.BatchStats;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs with a deadline, judged at the provider and against the same statements run live. */
class DeadlinesTest {
  private static final String SUMMARIES = "SELECT id, ai_summarize(body) AS answer FROM tickets";
  private static final String LABELS =
      "SELECT id, ai_classify(body, ARRAY['a', 'b', 'c']) AS answer FROM tickets";
  private static final String USAGE = "SELECT coalesce(sum(cost), 0) FROM system.usage";
  private static final String SHORT_OF_TIME = "The rows are right, but time was short";
  private static final int DISTINCT_TEXTS = 400;
  private static final AtomicInteger JOBS = new AtomicInteger();

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1);

  @AutoClose
  private final FakeModel provider =
      FakeModel.start(
          Map.of(
              "median",
              "2ms",
              "sigma",
              0,
              "tail_share",
              0,
              "flex_delay",
              "20ms",
              "batch_median",
              "20ms",
              "batch_cancel_delay",
              "20ms"));

  @AutoClose private Sql sql;
  private final String job = "job" + JOBS.incrementAndGet();
  private final String gateway = job + "_gateway";

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          "CREATE TABLE tickets AS SELECT id, 'ticket ' || id % 400 AS body FROM generate_series(1, 600) AS id");
    }
  }

  @BeforeEach
  void defineModels() throws Exception {
    sql = CLUSTER.connect();
    sql.run(
        """
        CREATE GATEWAY %1$s WITH (url = '%2$s', requests_per_second = 10000, http = '2',
          batch = 'on', batch_poll = '50ms', batch_max_requests = 100);
        CREATE MODEL small WITH (gateway = '%1$s', kind = 'chat', name = 'quill', served_as = 'quill', input_price = 0.15, output_price = 0.6);
        CREATE MODEL vectors WITH (gateway = '%1$s', kind = 'embedding', name = 'embed', input_price = 0.15);
        SET model_hedging = off"""
            .formatted(gateway, provider.url()));
  }

  @AfterEach
  void dropModels() throws SQLException {
    sql.run("ALTER USER admin RESET daily_model_cost");
    sql.run("DROP MODEL small; DROP MODEL IF EXISTS vectors; DROP GATEWAY " + gateway);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, CASE WHEN id % 2 = 0 THEN ai_summarize(body) ELSE ai_classify(body, ARRAY['a', 'b']) END AS answer, ai_embed(body)::text AS vector FROM tickets",
        "SELECT id, ai_translate(ai_summarize(body), 'French') AS answer FROM tickets WHERE ai_filter(body, 'Urgent?')",
        "SELECT ai_summarize(label || count(*)) AS answer FROM (SELECT ai_classify(body, ARRAY['a', 'b']) AS label FROM tickets) t GROUP BY label",
        "SELECT ai_summarize(a.body || b.id) AS answer FROM tickets a JOIN tickets b ON a.id = 3 * b.id UNION ALL SELECT ai_sentiment(body) FROM tickets"
      })
  void batchesGiveTheLiveRowsForHalfTheBill(String query) throws SQLException {
    assertThat(run("1 hour", query)).isEmpty();
    Stats batched = stats();
    assertThat(batched.arrivals + batched.batches.filesLeft).isZero();
    assertBooksAgree();
    assertThat(column("late")).isEqualTo("f");
    Stats live = assertLiveRows(query);
    assertThat(batched.distinctAnswered).isEqualTo(live.distinctAnswered);
    assertThat(batched.bill).isLessThan(0.6 * live.bill);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_summarize(string_agg(body, ' ')) AS answer FROM scattered GROUP BY thread",
        "SELECT ai_summarize(any_value(body)) AS answer FROM scattered GROUP BY thread",
        "SELECT ai_summarize(body || row_number() OVER (PARTITION BY thread)) AS answer FROM scattered",
        "SELECT DISTINCT ON (thread) ai_summarize(body) AS answer FROM scattered"
      })
  void rowsInAnOpenOrderAreBoughtOnlyInBatches(String query) throws SQLException {
    sql.run(
        "CREATE TABLE IF NOT EXISTS scattered WITH (partitioning = 'part') AS SELECT n % 100 AS thread, n / 100 AS part, 'message ' || n AS body FROM generate_series(0, 599) n");
    sql.run("SET small_table_rows = 10");
    assertThat(run("1 hour", query)).isEmpty();
    assertThat(stats().arrivals).isZero();
  }

  @ParameterizedTest
  @CsvSource({"quill, quill, 0", "atlas, atlas, 0", "quill, pebble, 400", "atlas, pebble, 400"})
  void withoutServedAsABatchCountsOnlyUnderTheNameOfLiveProbes(
      String live, String batch, int boughtLive) throws SQLException {
    sql.run("ALTER MODEL small RESET (served_as)");
    configure(Map.of("served_model", live, "batch_served_model", batch));
    run("1 hour", SUMMARIES);
    assertThat(column("batched_calls")).isEqualTo("400");
    assertThat(column("calls - batched_calls")).isEqualTo(Integer.toString(boughtLive));
    assertThat(stats().arrivals - boughtLive).as("probes").isBetween(1L, 2 * 4L);
    assertLiveRows(SUMMARIES);
  }

  @Test
  void anthropicsBatchesKeepWithinTheQueue() throws SQLException {
    sql.run("DROP MODEL vectors");
    configure(Map.of("batch_queue_tokens", 12_000));
    alter("api = 'anthropic', batch_queue_tokens = 12000");
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    BatchStats batches = stats().batches;
    assertThat(batches.billedLines).isEqualTo(DISTINCT_TEXTS);
    assertThat(batches.refused + batches.filesLeft).isZero();
    assertThat(
            sql.rows(
                "SELECT state, sum(requests) FROM system.batches WHERE job = '%s' GROUP BY 1"
                    .formatted(job)))
        .containsExactly(List.of("ended", "400"));
    assertBooksAgree();
    assertLiveRows(SUMMARIES);
  }

  @Test
  void badLinesAndStalledBatchesAreBoughtLiveInTime() throws SQLException {
    assertBoughtLiveWithin("8 seconds");
  }

  @Test
  @KnownBug(value = "Z2021", failure = SHORT_OF_TIME, intermittent = true)
  void badLinesAndStalledBatchesAreBoughtLiveInTimeForAShortDeadline() throws Throwable {
    excuseLateness(() -> assertBoughtLiveWithin("6 seconds"), this::assertSummaries);
  }

  private void assertBoughtLiveWithin(String deadline) throws SQLException {
    configure(
        Map.of(
            "batch_stall_every",
            3,
            "share_done_at_cancel",
            0.5,
            "share_lines_failed",
            0.1,
            "share_lines_repeated",
            0.05));
    assertThat(run(deadline, SUMMARIES)).noneMatch(notice -> notice.contains("late"));
    assertThat(stats().batches.cancelled).isPositive();
    assertThat(stats().arrivals).isBetween(1L, 300L);
    await().until(() -> stats().batches.filesLeft == 0);
    assertBooksAgree();
    assertLiveRows(SUMMARIES);
  }

  @Test
  void inputsThatTheJobNeverBoughtLiveAreNotReportedAsPaidTwice() throws SQLException {
    configure(
        Map.of("batch_stall_every", 1, "share_done_at_cancel", 1, "batch_cancel_delay", "3s"));
    submit("6 seconds", SUMMARIES);
    await().until(() -> stats().batches.created > 0 || column("state").equals("committed"));
    // The job finds these stored, like the answers of a batch that is collected while it runs.
    sql.rows(SUMMARIES + " WHERE id <= 300");
    long reported =
        Pattern.compile("paid twice for (\\d+)")
            .matcher(notices("WAIT FOR JOB " + job).toString())
            .results()
            .mapToLong(match -> Long.parseLong(match.group(1)))
            .sum();
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(reported).isLessThanOrEqualTo(Long.parseLong(column("calls - batched_calls")));
  }

  @Test
  void aSlowCancelLosesToTheDeadlineAndWhatWasPaidTwiceIsReported() throws SQLException {
    assertPaidTwice("6 seconds", "3s");
  }

  @Test
  @KnownBug(value = "Z2021", failure = SHORT_OF_TIME, intermittent = true)
  void aSlowCancelLosesToAShortDeadline() throws Throwable {
    excuseLateness(() -> assertPaidTwice("3 seconds", "2s"), this::assertStoredLabels);
  }

  private void assertPaidTwice(String deadline, String cancelDelay) throws SQLException {
    configure(
        Map.of(
            "batch_stall_every",
            1,
            "share_done_at_cancel",
            1,
            "batch_cancel_delay",
            cancelDelay,
            "share_noise",
            1));
    assertThat(run(deadline, LABELS))
        .anyMatch(notice -> notice.contains("paid twice for 400 inputs"));
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(sql.number("SELECT sum(paid_twice) FROM system.batches WHERE job = '" + job + "'"))
        .isEqualTo(DISTINCT_TEXTS);
    assertBooksAgree();
    assertStoredLabels();
  }

  private void assertStoredLabels() throws SQLException {
    assertThat(sql.rows("TABLE " + job + " ORDER BY id"))
        .as("the late answers replace none")
        .isEqualTo(sql.rows(LABELS + " ORDER BY id"));
  }

  @Test
  void whatADroppedJobsBatchesHadFinishedIsStored() throws SQLException {
    configure(
        Map.of("batch_stall_every", 1, "share_done_at_cancel", 1, "batch_cancel_delay", "500ms"));
    submitAndAwaitBatches();
    assertThat(column("waiting_for")).startsWith("batches:");
    assertThat(
            sql.number("SELECT sum(buffered_bytes) FROM system.queries WHERE job = '" + job + "'"))
        .isZero();
    sql.run("CANCEL JOB " + job);
    sql.run("DROP JOB " + job);
    await()
        .until(() -> sql.rows("SELECT 1 FROM system.batches WHERE job = '" + job + "'").isEmpty());
    assertThat(recordedCost()).isCloseTo(stats().bill, within(1e-9));
    assertThat(sql.rows(SUMMARIES)).hasSize(600);
    assertThat(stats().arrivals + stats().batches.filesLeft).isZero();
  }

  @Test
  void aJobThatIsDroppedAndSubmittedAgainBuysNothingTwice() throws SQLException {
    configure(
        Map.of("batch_stall_every", 1, "share_done_at_cancel", 0.5, "batch_cancel_delay", "2s"));
    submitAndAwaitBatches();
    configure(Map.of("batch_stall_every", 0));
    sql.run("CANCEL JOB " + job);
    sql.run("DROP JOB " + job);

    assertThat(run("1 hour", SUMMARIES)).isEmpty();

    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(stats().batches.billedLines + stats().arrivals).isEqualTo(DISTINCT_TEXTS);
  }

  @Test
  void aNewDailyLimitStopsAJobsBatches() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 0));
    submitAndAwaitBatches();
    sql.run("ALTER USER admin SET daily_model_cost = 0.000001");
    try {
      await().until(() -> stats().batches.open == 0);
      assertThatThrownBy(() -> sql.run("WAIT FOR JOB " + job))
          .hasMessageContaining("daily_model_cost");
      assertThat(stats().bill).isZero();
    } finally {
      sql.run("ALTER USER admin RESET daily_model_cost");
    }
  }

  @Test
  void aDailyLimitWithRoomKeepsTheDiscount() throws SQLException {
    limitTodayTo(0.05);
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    assertThat(stats().billByTier).containsOnlyKeys("batch");
    assertBooksAgree();
  }

  @Test
  void theBatchesAndLiveCallsOfTwoJobsKeepWithinOneDailyLimit() throws SQLException {
    configure(Map.of("answer_tokens", 160));
    limitTodayTo(0.03);
    String others = "SELECT ai_summarize('other ' || id) FROM generate_series(1, 1000) AS id";
    sql.run("SUBMIT JOB rival DEADLINE '1 hour' AS CREATE TABLE rival AS " + others);
    submit("1 hour", others.replace("other", "own"));
    assertFails(sql, "WAIT FOR JOB rival", "53400");
    assertFails(sql, "WAIT FOR JOB " + job, "53400");
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(stats().billByTier.get("batch")).isGreaterThan(0.01);
    assertThat(stats().bill).isLessThanOrEqualTo(0.03);
  }

  @Test
  void liveCallsSpendOnlyWhatOpenBatchesLeaveOfADailyLimit() throws SQLException {
    configure(Map.of("answer_tokens", 160, "batch_stall_every", 1, "share_done_at_cancel", 1));
    limitTodayTo(0.03);
    submit("1 hour", SUMMARIES);
    await().until(() -> requestsAtProvider() > 0);
    assertThatThrownBy(() -> sql.rows("SELECT ai_summarize('live ' || id) FROM tickets"))
        .hasMessageContaining("open batches");
    assertThat(stats().bill).isGreaterThan(0.01);
    sql.run("CANCEL JOB " + job);
    sql.run("DROP JOB " + job);
    await()
        .until(() -> sql.rows("SELECT 1 FROM system.batches WHERE job = '" + job + "'").isEmpty());
    assertThat(sql.rows("SELECT ai_summarize('late ' || id) FROM tickets WHERE id <= 10"))
        .as("the rest of their reserve is free again")
        .hasSize(10);
    assertThat(stats().bill).isLessThanOrEqualTo(0.03);
  }

  @Test
  void theHistoryHasTheBillOfAJobsBatches() throws SQLException {
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    assertThat(recordedCost()).isCloseTo(stats().bill, within(1e-9));
  }

  @Test
  void theHistoryHasTheBillOfACancelledJobsBatches() throws SQLException {
    configure(
        Map.of("batch_stall_every", 1, "share_done_at_cancel", 1, "batch_cancel_delay", "2s"));
    submitAndAwaitBatches();
    sql.run("CANCEL JOB " + job);
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(recordedCost()).isCloseTo(stats().bill, within(1e-9));
  }

  @Test
  void callSitesHaveTheBillOfBatches() throws SQLException {
    run("1 hour", SUMMARIES);

    assertThat(
            sql.number(
                "SELECT coalesce(sum(cost), 0) FROM system.call_sites WHERE query_id = '%s'"
                    .formatted(column("query_id"))))
        .isCloseTo(stats().bill, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostWorkerMakesNoOtherListItsCallsAgain(boolean afterSomeRows) throws Exception {
    configure(Map.of("batch_stall_every", 1));
    try (FakeModel live =
        FakeModel.start(Map.of("stalled", true, "median", "2ms", "tail_share", 0))) {
      sql.run(
          "CREATE GATEWAY live WITH (url = '%s', requests_per_second = 1000)"
              .formatted(live.url()));
      sql.run("CREATE MODEL live WITH (gateway = 'live')");
      // The survey waits for the inner calls.
      submit(
          "1 hour",
          "SELECT ai_summarize(ai_summarize(body, model => 'live'), model => 'small') FROM tickets");
      await().atMost(Duration.ofMinutes(1)).until(() -> live.client().stats().arrivals > 0);
      if (afterSomeRows) {
        // Rows then trickle through the survey, which can no longer be replayed.
        live.client().configure(Map.of("stalled", false, "median", "1500ms"));
        await().atMost(Duration.ofMinutes(1)).until(() -> live.client().stats().answered > 40);
      }
      CLUSTER.nodes().nodes(Member.Role.WORKER).getFirst().kill();
      live.client().configure(Map.of("stalled", false));
      await().atMost(Duration.ofMinutes(1)).until(() -> requestsAtProvider() > 0);

      assertThat(
              new DirectoryStore(CLUSTER.dir().resolve("store"))
                  .list("jobs/" + column("query_id") + "/batch-"))
          .filteredOn(file -> file.key().endsWith("-keys"))
          .hasSize(
              (int) sql.number("SELECT count(*) FROM system.batches WHERE job = '" + job + "'"));
    } finally {
      sql.run("CANCEL JOB " + job);
      sql.run("DROP MODEL live; DROP GATEWAY live");
      CLUSTER.nodes().up();
      await().atMost(Duration.ofMinutes(1)).until(() -> stats().batches.filesLeft == 0);
    }
  }

  @Test
  void aSmallBudgetMakesNoTinyBatches() throws SQLException {
    sql.run("SET max_model_cost = 0.012");
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    assertThat(stats().batches.created).isBetween(1L, 10L);
  }

  @Test
  void usageKeepsTheBatchesThatWereBilledJustBeforeAKill() throws Exception {
    double before = sql.number(USAGE);
    configure(Map.of("batch_stall_every", 2, "share_done_at_cancel", 0));
    submitAndAwaitBatches();
    await().until(() -> !column("batched_calls").equals("0"));
    CLUSTER.nodes().kill();
    CLUSTER.nodes().up();
    sql = CLUSTER.connect();
    sql.run("CANCEL JOB " + job);
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(sql.number(USAGE) - before).isCloseTo(stats().bill, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "full"})
  void batchesGoToADearerGatewayWhenTheCheapestCannotTakeThem(String fault) throws SQLException {
    assertBatchedAtTheDearerGateway(fault, "40 seconds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "full"})
  @KnownBug(value = "Z2021", failure = SHORT_OF_TIME, intermittent = true)
  void batchesGoToADearerGatewayUnderAShortDeadline(String fault) throws Throwable {
    excuseLateness(
        () -> assertBatchedAtTheDearerGateway(fault, "15 seconds"), this::assertSummaries);
  }

  private void assertBatchedAtTheDearerGateway(String fault, String deadline) throws SQLException {
    FakeModel cheap = FakeModel.start(Map.of("batch_queue_tokens", 1));
    try (cheap) {
      sql.run(
          """
          CREATE GATEWAY %1$s_cheap WITH (url = '%2$s', requests_per_second = 1000, batch = 'on', batch_poll = '50ms');
          ALTER MODEL small ADD GATEWAY %1$s_cheap WITH (name = 'quill-west', input_price = 0.1)"""
              .formatted(job, cheap.url()));
      if (fault.equals("full")) {
        assertThat(run(deadline, SUMMARIES)).isEmpty();
        await().until(() -> cheap.client().stats().batches.filesLeft == 0);
      }
    }
    if (fault.equals("down")) {
      assertThat(run(deadline, SUMMARIES)).isEmpty();
    }
    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
    assertBooksAgree();
  }

  @Test
  void aJobSaysThatItWaitsForTheFlexTier() throws SQLException {
    configure(Map.of("share_no_capacity", 1));
    alter("flex = 'on', batch = 'off'");
    submit("1 hour", SUMMARIES);
    await().untilAsserted(() -> assertThat(column("waiting_for")).contains(gateway, "flex tier"));
    configure(Map.of("share_no_capacity", 0));
    sql.run("WAIT FOR JOB " + job);
    assertThat(stats().billByTier).containsOnlyKeys("flex");
  }

  @Test
  void answersThatComeAfterClearModelCacheAreBilledAndThrownAway() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 1));
    submitAndAwaitBatches();
    sql.run("CLEAR MODEL CACHE");
    await().until(() -> stats().batches.filesLeft == 0);
    assertBooksAgree();
    configure(Map.of("batch_stall_every", 0));
    sql.run("RESUME JOB " + job);
    sql.run("WAIT FOR JOB " + job);
    assertThat(stats().batches.billedLines).isEqualTo(2 * DISTINCT_TEXTS);
    assertBooksAgree();
  }

  @Test
  void batchesOutliveEveryNode() throws Exception {
    configure(Map.of("batch_median", "4s", "batch_sigma", 0));
    submitAndAwaitBatches();
    String deadline = column("deadline");
    CLUSTER.nodes().kill();
    CLUSTER.nodes().up();
    sql = CLUSTER.connect();
    sql.run("WAIT FOR JOB " + job);
    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
    assertThat(stats().arrivals + stats().batches.filesLeft).isZero();
    assertThat(column("deadline")).isEqualTo(deadline);
    assertBooksAgree();
  }

  @Test
  void batchesAndLiveCallsShareOneBudget() throws SQLException {
    sql.run("SET max_model_calls = 300");
    submit("1 hour", SUMMARIES);
    assertFails(sql, "WAIT FOR JOB " + job, "53400");
    assertThat(stats().batches.billedLines).isGreaterThan(200);
    assertThat(stats().batches.billedLines + stats().arrivals).isLessThanOrEqualTo(300);
  }

  @Test
  void aBilledFailureIsNotBoughtAgain() throws SQLException {
    sql.run("SET model_error_policy = 'null'");
    alter("batch_max_requests = 1000");
    assertThat(
            run(
                "1 hour",
                SUMMARIES.replace("(body)", "(CASE id WHEN 1 THEN 'REFUSEDROW' ELSE body END)")))
        .containsExactly("1 model call failed and gave NULL: 1 refused");
    assertThat(stats().arrivals).isZero();
  }

  @Test
  void aNightThatOnlyRetriesFailedRowsBuysEachOnceAndCommits() throws SQLException {
    String query =
        "SELECT ai_summarize(id || CASE WHEN id % 4 = 0 THEN ' REFUSEDROW' ELSE '' END) FROM tickets";
    sql.run("SET model_error_policy = 'null'");
    run("1 hour", query);
    sql.run("DROP JOB %1$s".formatted(job));
    sql.run("DROP TABLE %1$s".formatted(job));
    provider.client().reset();

    run("1 hour", query);
    assertThat(stats().batches.billedLines).isEqualTo(150);
    assertThat(stats().arrivals).isZero();
    sql.run("CREATE MATERIALIZED VIEW retried AS " + query);
    sql.run("DROP MATERIALIZED VIEW retried");
  }

  @Test
  void aLoneGatewaysBatchesWithNoValueFailNoRow() throws SQLException {
    // Only live calls get the 500s, which hold them off until the spell is over.
    configure(Map.of("share_cut_off", 1, "share_500", 1));
    sql.run("SET model_error_policy = 'null'");
    submit("1 hour", SUMMARIES);
    await().until(() -> stats().batches.billedLines == DISTINCT_TEXTS);
    configure(Map.of("share_cut_off", 0, "share_500", 0));
    sql.run("WAIT FOR JOB " + job);
    assertThat(sql.number("SELECT count(answer) FROM " + job)).isEqualTo(600);
  }

  @Test
  void aPoolsGatewayThatFailsLinesAtRandomChangesNoRow() throws SQLException {
    configure(Map.of("share_cut_off", 0.7));
    try (FakeModel sound = FakeModel.start(Map.of("median", "2ms", "tail_share", 0))) {
      sql.run(
          "CREATE GATEWAY %s_sound WITH (url = '%s', requests_per_second = 10000, http = '2')"
              .formatted(job, sound.url()));
      sql.run("ALTER MODEL small ADD GATEWAY %s_sound".formatted(job));
      run("1 hour", SUMMARIES);
      assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
      assertThat(sound.client().stats().arrivals).isPositive();
      assertLiveRows(SUMMARIES);
    }
  }

  @Test
  void aModelWithoutTheFlexTierIsAskedAtTheStandardOne() throws SQLException {
    configure(Map.of("no_flex", true));
    alter("batch = 'off', flex = 'on'");
    run("1 hour", SUMMARIES);
    assertLiveRows(SUMMARIES);
  }

  @Test
  void aModelThatRefusesTheFormOfTheFirstBatchesGetsOthers() throws SQLException {
    configure(Map.of("reject_parameter", "max_tokens"));
    run("1 hour", SUMMARIES);
    assertThat(stats().batches.billedLines).isGreaterThan(DISTINCT_TEXTS - 10);
    assertLiveRows(SUMMARIES);
  }

  @Test
  void aConditionIsNotTestedOnAnswersThatHaveYetToCome() throws SQLException {
    String query =
        "SELECT id FROM tickets WHERE 1000 / coalesce(length(ai_summarize(body)), 0) > 0";
    run("1 hour", query);
    assertLiveRows(query);
  }

  @Test
  void withTheCacheOffAJobUsesItsBatchesThoughOthersAskMeanwhile() throws Exception {
    configure(Map.of("batch_median", "3s", "batch_sigma", 0));
    sql.run("SET model_cache = 'off'");
    submitAndAwaitBatches();
    sql.rows(SUMMARIES);
    sql.run("WAIT FOR JOB " + job);
    assertThat(column("calls")).isEqualTo("400");
  }

  @Test
  void aNewRunSendsNoBatchesOfTheModelsFormerName() throws Exception {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 0));
    submitAndAwaitBatches();
    configure(Map.of("batch_stall_every", 0));
    sql.run("ALTER MODEL small SET (name = 'quill-2')");
    CLUSTER.nodes().kill();
    CLUSTER.nodes().up();
    sql = CLUSTER.connect();
    sql.run("WAIT FOR JOB " + job);
    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
  }

  @Test
  void noBatchOfTheModelsFormerNameLeavesBetweenTwoRuns() throws Exception {
    configure(Map.of("batch_median", "4s", "batch_sigma", 0));
    alter("batch_queue_tokens = 8000");
    submit("1 hour", SUMMARIES);
    await().atMost(Duration.ofMinutes(1)).until(() -> requestsAtProvider() > 0);
    sql.run("ALTER MODEL small SET (name = 'quill-2')");
    CLUSTER.nodes().nodes(Member.Role.COORDINATOR).getFirst().kill();
    long before;
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> stats().batches.open == 0);
      before = stats().batches.billedLines;
      configure(Map.of("batch_median", "1ms"));
    } finally {
      CLUSTER.nodes().up();
      sql = CLUSTER.connect();
    }
    sql.run("WAIT FOR JOB " + job);

    assertThat(stats().batches.billedLines).isEqualTo(before + DISTINCT_TEXTS);
  }

  @Test
  void aCancelledJobIsAuditedWithItsModelAndLeavesNoTextOnceItIsDropped() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "batch_cancel_delay", "2s"));
    submitAndAwaitBatches();
    String id = column("query_id");
    sql.run("CANCEL JOB " + job);
    sql.run("DROP JOB " + job);

    String models = "SELECT models FROM system.query_history WHERE query_id = '" + id + "'";
    await().untilAsserted(() -> assertThat(sql.rows(models)).contains(List.of("{small}")));
    var store = new DirectoryStore(CLUSTER.dir().resolve("store"));
    await().atMost(Duration.ofMinutes(1)).until(() -> store.list("jobs/" + id + "/").isEmpty());
  }

  @Test
  void aJoinToNoRowsSendsNoBatch() throws SQLException {
    sql.run("CREATE TABLE watched AS SELECT 'a' AS product UNION ALL SELECT 'z'");
    run(
        "1 hour",
        "SELECT id FROM tickets WHERE ai_summarize(body) IN (SELECT product FROM watched WHERE product LIKE '%m%')");
    assertThat(stats().batches.billedLines).isZero();
  }

  @Test
  void aJobDoesNotBuyWhatAnotherJobsBatchesAreAboutToAnswer() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 1));
    submitAndAwaitBatches();
    configure(Map.of("batch_stall_every", 0));
    sql.run("SUBMIT JOB twin DEADLINE '1 hour' AS CREATE TABLE twin AS " + SUMMARIES);
    await()
        .until(
            () ->
                sql.number(
                        "SELECT count(*) FROM system.jobs WHERE name = 'twin' AND (state = 'committed' OR waiting_for LIKE 'batches%')")
                    > 0);
    sql.run("CANCEL JOB " + job);
    sql.run("WAIT FOR JOB twin");
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
  }

  @Test
  void aJobOrdersForItselfWhatAnotherJobsBatchesLeave() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 0.5));
    submitAndAwaitBatches();
    configure(Map.of("batch_stall_every", 0));
    sql.run("SUBMIT JOB heir DEADLINE '1 hour' AS CREATE TABLE heir AS " + SUMMARIES);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                !sql.rows(
                        "SELECT 1 FROM system.jobs WHERE name = 'heir' AND waiting_for LIKE '%another job%'")
                    .isEmpty());
    sql.run("CANCEL JOB " + job);
    sql.run("DROP JOB " + job);
    sql.run("WAIT FOR JOB heir");

    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
    assertThat(stats().arrivals).isZero();
  }

  @Test
  void anUrgentJobWaitsForNoUnsentBatchOfALaterOne() throws SQLException {
    alter("batch_queue_tokens = 8000");
    assertThat(requestsOfASecondJob("10 minutes")).isPositive();
  }

  @Test
  @KnownBug(value = "Z2023", failure = "expected: 400.0 but was")
  void anUrgentJobAndTheUnsentBatchesOfALaterOneShareNoInput() throws SQLException {
    alter("batch_queue_tokens = 8000");
    assertThat(requestsOfASecondJob("10 minutes") + requestsOf(job)).isEqualTo(DISTINCT_TEXTS);
  }

  @Test
  void aJobCountsOnNoAnswersThatAreTooOldForIt() throws SQLException {
    sql.run("ALTER MODEL small SET (cache_ttl = '0s')");
    assertThat(requestsOfASecondJob("1 hour")).isEqualTo(DISTINCT_TEXTS);
  }

  /** Beside a job with the same texts, whose batches stall. */
  private double requestsOfASecondJob(String deadline) throws SQLException {
    String second = job + "_second";
    configure(Map.of("batch_stall_every", 1));
    submit("1 hour", SUMMARIES);
    await().atMost(Duration.ofMinutes(1)).until(() -> requestsAtProvider() > 0);
    sql.run(
        "SUBMIT JOB %1$s DEADLINE '%2$s' AS CREATE TABLE %1$s AS %3$s"
            .formatted(second, deadline, SUMMARIES));
    String waits =
        "SELECT 1 FROM system.jobs WHERE waiting_for LIKE 'batches%' AND name = '" + second + "'";
    await().atMost(Duration.ofMinutes(1)).until(() -> !sql.rows(waits).isEmpty());
    double requests = requestsOf(second);
    sql.run("CANCEL JOB " + second);
    sql.run("CANCEL JOB " + job);
    await().atMost(Duration.ofMinutes(1)).until(() -> stats().batches.filesLeft == 0);
    return requests;
  }

  private double requestsOf(String name) throws SQLException {
    return sql.number(
        "SELECT coalesce(sum(requests), 0) FROM system.batches WHERE job = '" + name + "'");
  }

  @Test
  void aQueueThatNeverHasRoomCostsOnlyTheDiscount() throws SQLException {
    configure(Map.of("batch_queue_tokens", 1));
    run("5 seconds", SUMMARIES);

    assertThat(List.of(stats().batches.billedLines, stats().arrivals)).containsExactly(0L, 400L);
    assertLiveRows(SUMMARIES);
  }

  @Test
  void packsGoInBatchesOnceTheirTrialHasPassed() throws SQLException {
    sql.run("ALTER MODEL small SET (pack_rows = 10)");
    String query =
        "SELECT id, ai_sentiment('text ' || id) AS answer FROM generate_series(1, 5000) AS id";
    assertThat(run("1 hour", query)).isEmpty();
    assertThat(stats().batches.billedLines).isBetween(350L, 500L);
    assertLiveRows(query);
  }

  @Test
  void stalledBatchesGiveWayToThoseThatWaitForTheQueue() throws SQLException {
    configure(Map.of("batch_stall_every", 2));
    alter("batch_queue_tokens = 8000");
    submit("30 seconds", SUMMARIES);
    await().atMost(Duration.ofSeconds(20)).until(() -> requestsAtProvider() == DISTINCT_TEXTS);
    assertThat(stats().batches.cancelled).isPositive();
    sql.run("CANCEL JOB " + job);
    await().until(() -> stats().batches.filesLeft == 0);
  }

  @Test
  void answeredBatchesCountAsProgressAndTheRestAsTheUsersNewGroups() throws SQLException {
    configure(Map.of("batch_stall_every", 2, "share_done_at_cancel", 1));
    submit("1 hour", SUMMARIES);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                requestsAtProvider() == DISTINCT_TEXTS
                    && Double.parseDouble(column("progress")) > 0.1);

    sql.run("CREATE RESOURCE GROUP later; ALTER USER admin SET resource_group = later");
    try {
      sql.run("CANCEL JOB " + job);
      await().atMost(Duration.ofMinutes(1)).until(() -> stats().batches.filesLeft == 0);

      assertThat(
              sql.number("SELECT cost_this_month FROM system.resource_groups WHERE name = 'later'"))
          .isPositive();
    } finally {
      sql.run("ALTER USER admin RESET resource_group");
    }
  }

  @Test
  void aLostReplyToACreationBuysNothingTwice() throws SQLException {
    sql.run("DROP MODEL vectors");
    configure(Map.of("share_creations_lost", 1, "batch_list_lag", "300ms"));
    alter("api = 'anthropic'");
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    assertThat(stats().batches.billedLines).isEqualTo(DISTINCT_TEXTS);
    assertThat(stats().arrivals + stats().batches.filesLeft).isZero();
  }

  @Test
  void aRefreshSendsOnlyItsNewRows() throws SQLException {
    sql.run("CREATE TABLE feed AS SELECT * FROM tickets WHERE id <= 100");
    sql.run("CREATE MATERIALIZED VIEW " + job + " AS " + SUMMARIES.replace("tickets", "feed"));
    sql.run("INSERT INTO feed SELECT * FROM tickets WHERE id > 100");
    provider.client().reset();
    sql.run("SUBMIT JOB %1$s DEADLINE '1 hour' AS REFRESH MATERIALIZED VIEW %1$s".formatted(job));
    sql.run("WAIT FOR JOB " + job);
    assertThat(sql.rows(SUMMARIES + " EXCEPT SELECT * FROM " + job)).isEmpty();
    assertThat(List.of(stats().batches.billedLines, stats().arrivals)).containsExactly(300L, 0L);
    sql.run("DROP MATERIALIZED VIEW " + job);
  }

  @Test
  void callsThatCannotGoInBatchesAreBoughtLiveWithANotice() throws SQLException {
    alter("flex = 'on'");
    assertThat(run("1 hour", SUMMARIES + " LIMIT 5"))
        .singleElement()
        .asString()
        .contains("did not send its calls in batches");
    assertThat(stats().billByTier).containsOnlyKeys("standard");
    assertThat(stats().arrivals).isEqualTo(5);
  }

  @Test
  void aDeadlineThatCanSaveNothingIsPointedOut() throws SQLException {
    alter("batch = 'off'");
    assertThat(run("1 hour", SUMMARIES)).singleElement().asString().contains("batch or flex on");
  }

  @Test
  void aGatewayWithoutBatchesIsNamed() throws SQLException {
    configure(Map.of("no_batches", true));
    assertThat(run("1 hour", SUMMARIES)).singleElement().asString().contains(gateway, "HTTP 404");
  }

  @Test
  void onlyAJobWithADeadlineUsesTheFlexTier() throws SQLException {
    configure(Map.of("share_no_capacity", 0.1));
    alter("flex = 'on', batch = 'off'");
    assertThat(run("1 hour", SUMMARIES)).isEmpty();
    assertThat(stats().billByTier).containsOnlyKeys("flex");
    assertBooksAgree();
    assertThat(assertLiveRows(SUMMARIES).billByTier).containsOnlyKeys("standard");
  }

  @Test
  void flexRequestsOutlastTheTimeoutUnhedgedUntilTheDeadlineNears() throws SQLException {
    assertFlexIsLeftBefore("4 seconds");
  }

  @Test
  @KnownBug(value = "Z2021", failure = SHORT_OF_TIME, intermittent = true)
  void flexRequestsAreLeftBeforeAShortDeadline() throws Throwable {
    excuseLateness(() -> assertFlexIsLeftBefore("3 seconds"), this::assertSummaries);
  }

  private void assertFlexIsLeftBefore(String deadline) throws SQLException {
    configure(Map.of("flex_delay", "600s"));
    alter("flex = 'on', batch = 'off', timeout = '500ms'");
    sql.run("SET model_hedging = on");
    run(deadline, SUMMARIES);
    assertThat(stats().billByTier).containsOnlyKeys("standard");
    assertThat(stats().arrivals).isEqualTo(2 * DISTINCT_TEXTS);
  }

  @Test
  void submitReportsBadDeadlinesAndALateJobSaysSo() throws SQLException {
    String submit =
        "SUBMIT JOB " + job + " DEADLINE '%s' AS CREATE TABLE " + job + " AS " + SUMMARIES;
    assertFails(sql, submit.formatted("soon"), "22007");
    assertFails(sql, submit.formatted("-1 hour"), "22023");
    assertFails(sql, "ALTER GATEWAY " + gateway + " SET (batch_poll = '0')", "22023");
    assertThat(sql.rows("EXPLAIN " + submit.formatted("8 hours")).toString())
        .contains("Without a deadline: cost", "time up to 8.0 h, by 1 round of batches");
    assertThat(notices(submit.formatted("1 ms")))
        .singleElement()
        .asString()
        .contains("may miss its deadline");
    assertThat(notices("WAIT FOR JOB " + job)).anyMatch(notice -> notice.contains("was late"));
    assertThat(column("late")).isEqualTo("t");
  }

  @Test
  void aBatchWhoseRequestsAreDamagedStillCountsInTheBill() throws SQLException {
    configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 1));
    submitAndAwaitBatches();
    var store = new DirectoryStore(CLUSTER.dir().resolve("store"));
    store
        .list("jobs/" + column("query_id") + "/batch-")
        .forEach(file -> store.replace(file.key(), new byte[1]));
    sql.run("CANCEL JOB " + job);
    await().atMost(Duration.ofMinutes(1)).until(() -> stats().batches.filesLeft == 0);

    assertBooksAgree();
  }

  private void submit(String deadline, String query) throws SQLException {
    sql.run(
        "SUBMIT JOB %1$s DEADLINE '%2$s' AS CREATE TABLE %1$s AS %3$s"
            .formatted(job, deadline, query));
  }

  /** Beyond what has been spent so far. */
  private void limitTodayTo(double more) throws SQLException {
    double spent = sql.number(USAGE + " WHERE day = (now() AT TIME ZONE 'UTC')::date");
    sql.run("ALTER USER admin SET daily_model_cost = " + (spent + more));
  }

  private double recordedCost() throws SQLException {
    return sql.number(
        "SELECT coalesce(sum(cost), 0) FROM system.query_history WHERE job = '" + job + "'");
  }

  private void submitAndAwaitBatches() throws SQLException {
    submit("1 hour", SUMMARIES);
    await().until(() -> requestsAtProvider() == DISTINCT_TEXTS);
  }

  private double requestsAtProvider() throws SQLException {
    return sql.number(
        "SELECT coalesce(sum(requests), 0) FROM system.batches WHERE provider_id IS NOT NULL AND job = '%s'"
            .formatted(job));
  }

  /** Returns what WAIT FOR JOB says. */
  private List<String> run(String deadline, String query) throws SQLException {
    submit(deadline, query);
    return notices("WAIT FOR JOB " + job);
  }

  private List<String> notices(String command) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(command);
      return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .filter(notice -> !notice.startsWith("progress"))
          .toList();
    }
  }

  /** Returns what running the query afresh took. */
  private Stats assertLiveRows(String query) throws SQLException {
    provider.client().reset();
    sql.run("SET model_cache = 'off'");
    assertThat(sql.rows("SELECT * FROM " + job + " ORDER BY 1"))
        .isNotEmpty()
        .isEqualTo(sql.rows(query + " ORDER BY 1"));
    return stats();
  }

  /** A busy machine can spoil what a job buys, and when. Nothing excuses its rows. */
  private static void excuseLateness(Executable purchases, Executable rows) throws Throwable {
    try {
      purchases.execute();
    } catch (AssertionError e) {
      throw new AssertionError(SHORT_OF_TIME + ": " + e.getMessage(), e);
    } finally {
      rows.execute();
    }
  }

  private void assertSummaries() throws SQLException {
    assertThat(sql.rows("TABLE " + job + " ORDER BY id"))
        .isEqualTo(
            IntStream.rangeClosed(1, 600)
                .mapToObj(
                    id -> List.of("" + id, Answers.to("ticket " + id % DISTINCT_TEXTS).text()))
                .toList());
  }

  private void assertBooksAgree() throws SQLException {
    Stats stats = stats();
    assertThat(Double.parseDouble(column("cost"))).isCloseTo(stats.bill, within(1e-9));
    assertThat(column("batched_calls")).isEqualTo(Long.toString(stats.batches.billedLines));
    assertThat(column("calls - batched_calls")).isEqualTo(Long.toString(stats.arrivals));
  }

  private String column(String name) throws SQLException {
    return sql.rows("SELECT %s FROM system.jobs WHERE name = '%s'".formatted(name, job))
        .getFirst()
        .getFirst();
  }

  private void alter(String options) throws SQLException {
    sql.run("ALTER GATEWAY %s SET (%s)".formatted(gateway, options));
  }

  private void configure(Map<String, ?> options) {
    provider.client().configure(options);
  }

  private Stats stats() {
    return provider.client().stats();
  }
}
