package dev.lanternfish.acceptance.planning;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the planner puts a call changes no result, and asks about no row that is not needed. */
@Timeout(120)
class MovedCallsTest {
  /** What {@code LIMIT 10} may ask about when every row passes, with the default slack. */
  private static final long LIMIT_BOUND = 42;

  private static final String SEARCH =
      "EXISTS (SELECT FROM notes WHERE ticket = t.id AND ai_filter('[tag:search] ' || t.id, 'Is it?') AND ai_filter(body, 'Is it?'))";

  private static final String LABELLED =
      "(SELECT id, ai_classify(body, '{bug,billing}') AS label FROM tickets) l";

  private static final String FALLIBLE_COUNT = "(SELECT count(*) FROM teams WHERE 50 / id > t.id)";

  private static final String LATEST =
      "(SELECT id FROM many WHERE ai_filter(body, 'Is it?') ORDER BY id DESC LIMIT 5000) latest";

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(10_000);

  @AutoClose private Sql sql;

  @BeforeAll
  static void createTables() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
      sql.run(Scripts.read("numbered-tickets.sql"));
      sql.run(
          "CREATE TABLE many AS SELECT id, 'text ' || id AS body FROM generate_series(1, 6000) id");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = CLUSTER.connect();
    sql.run("SET model_cache = 'off'; SET model_hedging = 'off'; SET statement_timeout = '60s'");
    CLUSTER.gateway().configure(Map.of("true_percent", 100));
    CLUSTER.gateway().reset();
  }

  private static long calls() {
    return CLUSTER.gateway().stats().rows;
  }

  /** The model rejects every row, so nothing may be computed from any. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT generate_series(1, body::int) FROM tickets WHERE ai_filter(body, 'A number?')",
        "SELECT t.id FROM (SELECT * FROM tickets WHERE ai_filter(body, 'A number?')) t JOIN teams ON body::int = teams.id",
        "SELECT (SELECT id FROM notes WHERE ticket = t.id) FROM tickets t WHERE ai_filter(body, 'One note?')"
      })
  @KnownBug(value = "K21", failure = "invalid input syntax|more than one row")
  void aRowThatAModelRejectsRaisesNoError(String statement) throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 0));

    assertThat(sql.rows(statement)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM tickets WHERE ai_filter(body, 'A number?') ORDER BY body::int LIMIT 2",
        "SELECT to_date(body, 'YYYY-MM-DD') FROM tickets WHERE ai_filter(body, 'A date?')",
        "SELECT d FROM (SELECT id, make_date(1, id, 1) AS d FROM tickets WHERE ai_filter(body, 'A month?')) t JOIN teams USING (id) ORDER BY id LIMIT 2",
        "SELECT id FROM tickets t WHERE ai_filter(body, 'One note?') AND EXISTS (SELECT FROM teams WHERE id = (SELECT id FROM notes WHERE ticket = t.id))",
        "INSERT INTO teams (id) SELECT id * 2000000000 FROM tickets WHERE ai_filter(body, 'Small?') RETURNING id",
        "UPDATE tickets SET team = id * 2000000000 WHERE ai_filter(body, 'Small?') RETURNING id"
      })
  void aResultIsNotComputedForARowThatAModelRejects(String statement) throws Exception {
    aRowThatAModelRejectsRaisesNoError(statement);
  }

  @Test
  void aSortKeyStillFailsForARowThatAModelAccepts() {
    assertThatThrownBy(
            () ->
                sql.run(
                    "SELECT id FROM tickets WHERE ai_filter(body, 'Is it?') ORDER BY 1000 / (id - 50) LIMIT 2"))
        .hasMessageContaining("division by zero");
  }

  /** Two runs of a call can differ, as they do once its stored answers are cleared. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM "
            + LABELLED
            + ", LATERAL (SELECT name FROM teams WHERE topic = label ORDER BY abs(id - l.id) LIMIT 1) t",
        "SELECT (SELECT count(*) FROM teams WHERE topic < label) FROM " + LABELLED,
        "SELECT (SELECT count(*) FROM teams WHERE topic < first) FROM (SELECT min(label) AS first FROM "
            + LABELLED
            + " GROUP BY id % 7) g"
      })
  void anAnswerThatASubqueryUsesIsComputedOnce(String query) throws Exception {
    assertThat(sql.rows("EXPLAIN " + query))
        .filteredOn(line -> line.getFirst().contains("ModelCall"))
        .hasSize(1);
  }

  /** Were it rejected only in the run that feeds the subquery, a row would get no partners. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, "
            + FALLIBLE_COUNT
            + " FROM tickets t WHERE ai_filter(body, 'Is it?') ORDER BY 1",
        "SELECT id, EXISTS (SELECT FROM teams WHERE 90 / id > t.id), "
            + FALLIBLE_COUNT
            + " FROM tickets t WHERE ai_filter(body, 'Is it?')",
        "UPDATE tickets t SET team = " + FALLIBLE_COUNT + " WHERE ai_filter(body, 'Is it?')"
      })
  void aPredicateOnTheRowsOfASubqueryIsComputedOnce(String query) throws Exception {
    anAnswerThatASubqueryUsesIsComputedOnce(query);
  }

  /** It runs twice. A row that passed only the second time would have a count of 0. */
  @Test
  void aPredicateHasOneOutcomeWhereItsSubqueryDropsRows() throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 50, "share_noise", 1));
    try {
      assertThat(
              sql.rows(
                  "SELECT id FROM tickets t WHERE ai_filter(body || id, 'Is it?') AND (SELECT count(*) FROM teams WHERE 9000000 / id > t.id) = 0"))
          .isEmpty();
      assertThat(calls())
          .isPositive()
          .isLessThanOrEqualTo((long) sql.number("SELECT count(*) FROM tickets"));
    } finally {
      CLUSTER.gateway().configure(Map.of("share_noise", 0));
    }
  }

  @Test
  void aJobsPredicateBesideASubqueryWaitsForAJoinAboveItsGroups() throws Exception {
    sql.run(
        """
        SUBMIT JOB narrowed AS CREATE TABLE narrowed AS
        SELECT * FROM (SELECT id, count(*) FROM tickets t WHERE ai_filter(body, 'Is it?') AND %s = 0 GROUP BY id) g
        WHERE id IN (SELECT id FROM teams)"""
            .formatted(FALLIBLE_COUNT));
    sql.run("WAIT FOR JOB narrowed");
    sql.run("DROP JOB narrowed");
    sql.run("DROP TABLE narrowed");

    assertThat(calls()).isLessThanOrEqualTo((long) sql.number("SELECT count(*) FROM teams"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE l.id IN (SELECT id FROM teams)", "JOIN teams ON teams.id = l.id"})
  void anAnswerThatASubqueryUsesWaitsForPlainJoins(String rest) throws Exception {
    sql.run(
        "SELECT * FROM "
            + LABELLED
            + " CROSS JOIN LATERAL (SELECT name FROM teams WHERE topic = label ORDER BY id LIMIT 1) t "
            + rest);

    assertThat(calls()).isEqualTo(3);
  }

  @Test
  @KnownBug(value = "Z613", failure = "to be less than or equal to: 3L")
  void aPredicateBelowTwoSubqueriesThatCanFailWaitsForAJoin() throws Exception {
    sql.run(
        "SELECT x.* FROM (SELECT id, %1$s FROM tickets t WHERE ai_filter(body, 'Is it?') AND %1$s < 9) x JOIN teams USING (id)"
            .formatted(FALLIBLE_COUNT));

    assertThat(calls()).isLessThanOrEqualTo((long) sql.number("SELECT count(*) FROM teams"));
  }

  @Test
  void threeGroupedPartsAskOnlyAboutTheGroupsThatAllHave() throws Exception {
    String part =
        "(SELECT team, max(ai_complete(body || %d)) AS v%1$d FROM tickets WHERE %s GROUP BY 1) s%1$d";

    assertThat(
            sql.rows(
                "SELECT * FROM %s JOIN %s USING (team) JOIN %s USING (team)"
                    .formatted(
                        part.formatted(0, "id = 1"),
                        part.formatted(1, true),
                        part.formatted(2, true))))
        .hasSize(1);

    assertThat(calls()).isEqualTo(1 + 10 + 10);
  }

  @Test
  void aLargeWithQueryThatIsReadTwiceAsksOnlyAboutTheRowsThatAreRead() throws Exception {
    String months =
        IntStream.range(0, 8)
            .mapToObj(
                i ->
                    "SELECT id + %d AS id, ai_complete(body || %1$d) FROM tickets"
                        .formatted(100 * i))
            .collect(joining(" UNION ALL "));

    sql.run("WITH w AS (" + months + ") SELECT * FROM w WHERE id = (SELECT max(id) FROM w)");

    assertThat(calls()).isEqualTo(1);
  }

  @Test
  void theOtherCallsOfAUnionWaitThoughASubqueryUsesAnAnswer() throws Exception {
    sql.run(
        """
       SELECT summary FROM (SELECT id, ai_complete(body) AS summary, ai_sentiment(subject) AS tone FROM tickets
         UNION ALL SELECT id, ai_complete(body), 'none' FROM notes) u,
         LATERAL (SELECT count(*) AS n FROM teams WHERE topic < tone) c
       ORDER BY n, id LIMIT 2
       """);

    assertThat(calls()).isEqualTo(5 + 2);
  }

  @Test
  void aSubqueryInALeftJoinAsksOnlyAboutRowsThatItsOtherConditionsKeep() throws Exception {
    sql.run(
        """
       SELECT n.id FROM tickets t LEFT JOIN notes n
         ON n.id = t.id AND status = 'open' AND EXISTS (SELECT FROM teams WHERE name = ai_complete(t.body))
       """);

    assertThat(calls()).isEqualTo(25);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT unnest(('{' || team || '}')::int[]) AS e FROM tickets WHERE ai_filter(body, 'Is it?')) t WHERE e = 1",
        "SELECT count(*) FROM tickets WHERE ai_filter(body, 'Is it?') GROUP BY ROLLUP (team::text::int) HAVING team::text::int = 1",
        "SELECT id FROM tickets t WHERE ai_filter(body, 'Is it?') AND EXISTS (SELECT FROM teams WHERE id = t.team AND 2 / id = 2)"
      })
  void whatCanFailStillComesBeforeAModelPredicate(String query) throws Exception {
    sql.run(query);

    // Ten tickets are of team 1.
    assertThat(calls()).isEqualTo(10);
  }

  /** Three tickets have the id of a team. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT flag FROM (SELECT id, "
            + SEARCH
            + " AS flag FROM tickets t) flagged JOIN teams USING (id)",
        "SELECT flag FROM (SELECT id, NOT "
            + SEARCH
            + " AS flag FROM tickets t) flagged WHERE id NOT IN (SELECT id FROM many WHERE id > 3)",
        "SELECT n FROM teams LEFT JOIN (SELECT id, (SELECT count(*) FROM notes WHERE ticket = t.id AND ai_filter('[tag:search] ' || t.id, 'Is it?')) AS n FROM tickets t) counted USING (id)",
        "SELECT t.id FROM teams LEFT JOIN tickets t ON t.id = teams.id AND " + SEARCH
      })
  void aSubqueryAsksOnlyAboutRowsThatAPlainJoinKeeps(String query) throws Exception {
    assertThat(sql.rows(query)).hasSize(3);

    assertThat(CLUSTER.gateway().stats().tag("search").rows).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE team IN (SELECT id %s)",
        "JOIN (SELECT id, count(*) %s GROUP BY id) counted ON id = team"
      })
  void groupsThatAPlainFilterExcludesAreNotAskedAbout(String join) throws Exception {
    sql.run(
        "SELECT * FROM (SELECT team, max(ai_complete(body)) FROM tickets GROUP BY team) g "
            + join.formatted("FROM teams WHERE name = 'core' AND ai_filter(topic, 'Is it?')"));

    assertThat(calls()).isEqualTo(10 + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "LIMIT (SELECT 10), 1, 10",
    "LIMIT 3 OFFSET (SELECT count(*) FROM teams), 4, 3",
    "LIMIT (SELECT 0) OFFSET 2, 1, 0"
  })
  void aLimitWhoseCountIsASubqueryStopsCalls(String limit, int first, int count) throws Exception {
    assertThat(sql.rows("SELECT id FROM many WHERE ai_filter(body, 'Is it?') ORDER BY id " + limit))
        .extracting(row -> Integer.valueOf(row.getFirst()))
        .isEqualTo(IntStream.range(first, first + count).boxed().toList());

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  @KnownBug(value = "Z264", failure = "to be greater than: 42L")
  void aLargeComputedLimitAsksAboutManyRowsAtOnce() throws Exception {
    CLUSTER.gateway().configure(Map.of("tail_min", "5s", "tail_max", "5s"));
    sql.run("SET statement_timeout = '3s'");

    assertThatThrownBy(
            () ->
                sql.run(
                    "SELECT id FROM many WHERE ai_filter('SLOWROW' || body, 'Is it?') LIMIT (SELECT 5000)"))
        .hasMessageContaining("timeout");

    assertThat(CLUSTER.gateway().stats().arrivals).isGreaterThan(LIMIT_BOUND);
  }

  @Test
  void aLimitWhoseCountIsAColumnStopsCalls() throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT * FROM (VALUES (4), (6)) c (n), LATERAL (SELECT id FROM many WHERE ai_filter(body, 'Is it?') LIMIT n) m");
  }

  @ParameterizedTest
  @CsvSource({
    "17800, LIMIT CASE WHEN c.id > 100 THEN 3 ELSE 1 END",
    "6000, LIMIT c.id % 3",
    "6000, LIMIT 1 OFFSET c.id"
  })
  void aCountMadeOfManyOuterValuesDoesNotSortTheRowsForEach(long rows, String limit)
      throws Exception {
    sql.run("SET statement_timeout = '10s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM many c, LATERAL (SELECT n FROM topics WHERE n <= 20000 AND ai_filter('word ' || n % 70, 'Is it?') ORDER BY n "
                    + limit
                    + ") o"))
        .isEqualTo(rows);
  }

  @Test
  void aCountMadeOfManyOuterValuesStopsCalls() throws Exception {
    sql.run(
        "SELECT count(*) FROM many c, LATERAL (SELECT id FROM many WHERE ai_filter(body, 'Is it?') ORDER BY id LIMIT c.id % 3) o");

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  void aCountThatASubqueryLooksUpForEachRowStopsCalls() throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT * FROM (VALUES (4), (6)) c (n), LATERAL (SELECT id FROM many WHERE ai_filter(body, 'Is it?') LIMIT (SELECT max(id) FROM tickets WHERE id <= n)) m");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM many WHERE ai_filter(body, 'Is it?') LIMIT (SELECT 10)",
        "SELECT id FROM many WHERE ai_filter(body, 'Is it?') ORDER BY (id - 1) / 5 FETCH FIRST (SELECT 7) ROWS WITH TIES",
        "SELECT id FROM many WHERE ai_filter(body, 'Is it?') EXCEPT SELECT id FROM teams LIMIT 10",
        "SELECT id FROM many WHERE ai_filter(body, 'Is it?') INTERSECT SELECT n FROM topics LIMIT 10",
        "SELECT id / 2, count(*) FROM many WHERE ai_filter(body, 'Is it?') GROUP BY 1 LIMIT 10",
        "SELECT count(*) OVER (PARTITION BY id / 2) FROM many WHERE ai_filter(body, 'Is it?') LIMIT 10",
        "SELECT id FROM many WHERE ai_filter(body, 'Is it?') GROUP BY ROLLUP (id) LIMIT 10",
        "SELECT id FROM (SELECT id FROM notes WHERE ai_filter(body, 'Is it?')) a FULL JOIN (SELECT id FROM notes WHERE ai_filter(body, 'Or?')) b USING (id) ORDER BY id LIMIT 10",
        "SELECT id FROM teams FULL JOIN (SELECT id FROM many WHERE ai_filter(body, 'Is it?')) m USING (id) LIMIT 10",
        "SELECT id, count(*) FROM many WHERE ai_filter(body, 'Is it?') GROUP BY id UNION ALL SELECT id, 0 FROM teams ORDER BY 1 LIMIT 10"
      })
  void aLimitStopsCallsThroughGroupsAndSets(String query) throws Exception {
    assertThat(sql.rows(query)).hasSize(10);

    assertThat(calls()).isLessThanOrEqualTo(2 * LIMIT_BOUND);
  }

  @Test
  void aCountOfEachRowStopsCallsUnderAnotherLimit() throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT * FROM (VALUES (4), (6)) c (n), LATERAL (SELECT id FROM notes WHERE ai_filter(body, 'Is it?') LIMIT n) m LIMIT 20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (VALUES (4), (6)) c (n), LATERAL (SELECT id FROM many m WHERE id <= 300 AND EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?')) LIMIT n) m",
        "SELECT * FROM (VALUES (0), (1)) c (n), LATERAL (SELECT id FROM many m WHERE id / 3000 = n AND EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?')) LIMIT 5) m"
      })
  void aCountOfEachRowStopsCallsInAnySubquery(String query) throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM many WHERE id IN (SELECT id FROM notes WHERE ai_filter(body, 'Is it?', model => 'warm')) ORDER BY body LIMIT 10",
        "SELECT m.id, n.id FROM many m LEFT JOIN (SELECT id FROM notes WHERE ai_filter(body, 'Is it?', model => 'warm')) n USING (id) ORDER BY 1, 2 LIMIT 10",
        "SELECT m.id, answer FROM many m JOIN (SELECT id, ai_complete(body, model => 'warm') AS answer FROM many) n ON n.id = m.id / 3 ORDER BY 1 DESC LIMIT 10",
        "WITH w AS (SELECT id FROM many WHERE ai_filter(body, 'Is it?', model => 'warm')) SELECT * FROM w a JOIN w b USING (id) ORDER BY 1 LIMIT 10"
      })
  void aLimitStopsRandomAnswersThatAJoinHolds(String query) throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (SELECT id FROM many m WHERE id <= 300 AND EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?')) ORDER BY id OFFSET 3) s ORDER BY id DESC LIMIT 10",
        "SELECT id FROM (SELECT id FROM many m WHERE id <= 300 AND EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?')) UNION ALL SELECT 0) u JOIN notes USING (id) ORDER BY id LIMIT 10",
        "SELECT id FROM many m WHERE id <= 300 AND EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?')) EXCEPT SELECT 0 LIMIT 10"
      })
  void aLimitStopsCallsWhereNoCountOfRowsIsSureToBeEnough(String query) throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(query);
  }

  @Test
  void aViewsLimitStopsRandomAnswersThatAJoinHolds() throws Exception {
    sql.run(
        "CREATE MATERIALIZED VIEW drawn_view AS SELECT id FROM many WHERE id IN (SELECT id FROM notes WHERE ai_filter(body, 'Is it?', model => 'warm')) ORDER BY body LIMIT 10");

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  void aJobsLimitStopsRandomAnswersThatAJoinHolds() throws Exception {
    sql.run(
        "SUBMIT JOB drawn AS CREATE TABLE drawn AS SELECT id FROM many WHERE id IN (SELECT id FROM notes WHERE ai_filter(body, 'Is it?', model => 'warm')) ORDER BY body LIMIT 10");
    sql.run("WAIT FOR JOB drawn");

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM notes WHERE ai_filter(body, 'Is it?') EXCEPT SELECT id FROM notes WHERE id < 200 ORDER BY 1 LIMIT (SELECT 10)",
        "SELECT id FROM notes, generate_series(id, id) WHERE ai_filter(body, 'Is it?') EXCEPT SELECT id FROM notes WHERE id < 200 ORDER BY 1 LIMIT 10",
        "SELECT nth_value(ai_complete(body), 2) OVER (ORDER BY id ROWS 2 PRECEDING) FROM notes ORDER BY id DESC LIMIT 10"
      })
  @KnownBug(value = "Z3581", failure = "to be less than or equal to: 84L")
  void aLimitStopsCallsInAnyPlan(String query) throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY id DESC"})
  void aLimitStopsAPredicateThatIsAlsoInItsNotInList(String order) throws Exception {
    assertThat(
            sql.rows(
                "WITH w AS (SELECT id, id + 9000 AS later FROM many WHERE ai_filter(body, 'Is it?')) SELECT id FROM w WHERE id NOT IN (SELECT later FROM w) "
                    + order
                    + " LIMIT 10"))
        .hasSize(10);
    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  @KnownBug(value = "Z3803", failure = "to be less than or equal to: 42L")
  void aSubqueryOnAPlainListSparesOtherGroupsUnderALimit() throws Exception {
    assertThat(
            sql.rows(
                "SELECT * FROM (SELECT ticket, array_agg(id) AS ids, array_agg(ai_summarize(body)) FROM notes GROUP BY 1) g WHERE (SELECT max(id) FROM notes) = ANY (ids) ORDER BY 1 LIMIT 1"))
        .hasSize(1);
    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  @KnownBug(value = "Z3582", failure = "to be less than or equal to: 84L")
  void aLimitOverManyGroupsAsksNothingAfterItsLast() throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT n, count(*) FROM topics WHERE ai_filter(topic, 'Is it?') = (n <= 10 OR n > 400) GROUP BY 1 ORDER BY 1 LIMIT 10");
  }

  @Test
  void aLimitStopsTheCallsOfASlidingFrameInAnotherOrder() throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT max(ai_complete(body)) OVER (ORDER BY id ROWS 2 PRECEDING) FROM many ORDER BY id DESC LIMIT 10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "ai_filter(body, 'Is it?')"})
  void theListsOfAGroupUnderALimitHaveOneOrder(String condition) throws Exception {
    String groups =
        "SELECT array_agg(id) AS ids, array_agg(md5(body) || ai_complete(body)) AS answers FROM tickets WHERE %s GROUP BY team ORDER BY team LIMIT 3";

    assertThat(
            sql.rows(
                "SELECT starts_with(answer, md5('ticket ' || id)) FROM (%s) g, unnest(ids, answers) u (id, answer)"
                    .formatted(groups.formatted(condition))))
        .hasSize(30)
        .containsOnly(List.of("t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "id * 2"})
  void aMaximumUnderALimitAsksOnlyAboutTheHighestRows(String value) throws Exception {
    aLimitStopsCallsThroughGroupsAndSets(
        "SELECT max(%s) FROM many WHERE ai_filter(body, 'Is it?') = (id > 5900) GROUP BY id %% 20 ORDER BY id %% 20 LIMIT 10"
            .formatted(value));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void largeGroupsUnderALimitAreNotTriedRowByRow(int count) throws Exception {
    String query =
        "EXPLAIN SELECT count(*), sum(n), avg(n) FROM topics WHERE ai_filter('word ' || n / 4000, 'Is it?') GROUP BY n / 10000 ORDER BY n / 10000 LIMIT ";

    assertThat(sql.rows(query + count).toString()).doesNotContain("Try candidates");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY n"})
  void aWindowUnderALimitTakesNoQuadraticTimeInOneLargePartition(String order) throws Exception {
    assertThat(
            sql.rows(
                "SELECT count(*) OVER (PARTITION BY n %% 2 * n %s) FROM topics WHERE n <= 30000 AND ai_filter('word ' || n %% 70, 'Is it?') ORDER BY n LIMIT 20000"
                    .formatted(order)))
        .hasSize(20_000)
        .endsWith(List.of(order.isEmpty() ? "15000" : "10000"));
  }

  @Test
  void aRejectedRowDoesNotEmptyItsPartitionsTotal() throws Exception {
    assertThat(
            sql.rows(
                "SELECT id, count(*) OVER (PARTITION BY id % 5) FROM tickets WHERE ai_filter(body, 'Is it?') = (id % 2 = 1) ORDER BY id DESC, 2 LIMIT 2"))
        .containsExactly(List.of("99", "10"), List.of("97", "10"));
    assertThat(
            sql.rows(
                "SELECT n FROM (SELECT id, count(*) OVER (PARTITION BY id % 5) n FROM tickets WHERE ai_filter(body, 'Is it?') = (id > 50)) w WHERE n > 1 ORDER BY id LIMIT 4"))
        .hasSize(4)
        .containsOnly(List.of("10"));
  }

  @Test
  void theFirstRowsOfGroupsCanBeJoinedUnderALimit() throws Exception {
    assertThat(
            sql.rows(
                """
                SELECT r.id, l.id FROM (
                  SELECT *, row_number() OVER (PARTITION BY team ORDER BY id) n FROM tickets WHERE ai_filter(body, 'Is it?')) r
                LEFT JOIN (SELECT * FROM tickets WHERE ai_filter(body, 'And this?')) l ON l.id = r.id
                WHERE n = 1 ORDER BY 1 LIMIT 500"""))
        .hasSize(10);
  }

  @Test
  void aTestOfAPlainListSparesOtherGroupsUnderALimit() throws Exception {
    sql.run(
        "SELECT string_agg(ai_complete(body), ',') FROM notes GROUP BY ticket HAVING 200 = ANY (array_agg(id)) ORDER BY ticket LIMIT 5");

    assertThat(calls()).isEqualTo(3);
  }

  @Test
  void aRowThatIsTriedManyTimesHasOneRandomAnswer() throws Exception {
    assertThat(
            sql.rows(
                "SELECT id FROM many m WHERE EXISTS (SELECT FROM notes WHERE id = 1 + m.id % 7 AND ai_filter('one text', 'Is it?', model => 'warm') = (id > 0)) ORDER BY body LIMIT 900"))
        .hasSize(900);

    assertThat(calls()).isEqualTo(7);
  }

  @Test
  void aLargeCountOfEachRowTakesNoQuadraticTime() throws Exception {
    assertThat(
            sql.rows(
                "SELECT FROM (VALUES (3000)) c (most), LATERAL (SELECT FROM topics WHERE ai_filter(topic, 'Is it?') LIMIT most) t LIMIT 5000"))
        .hasSize(3000);

    assertThat(calls()).isLessThanOrEqualTo(3000 + LIMIT_BOUND);
  }

  @Test
  void groupsAreSortedThoughTheKeyOfARejectedRowFails() throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 0));

    assertThat(
            sql.rows(
                "SELECT id * 2000000000, count(*) FROM tickets WHERE ai_filter(body, 'Small?') GROUP BY 1 LIMIT 2"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM " + LATEST + " ORDER BY id DESC LIMIT 10",
        "SELECT id FROM " + LATEST + " WHERE id % 7 > 0 LIMIT 10",
        "SELECT id FROM " + LATEST + " JOIN topics ON n = id ORDER BY id DESC, topic LIMIT 10",
        "SELECT id FROM (SELECT id FROM many WHERE ai_filter(body, 'Is it?') ORDER BY id OFFSET 3) rest WHERE id > 0 ORDER BY id LIMIT 10"
      })
  void aLimitStopsCallsThroughAnotherLimit(String query) throws Exception {
    assertThat(sql.rows(query)).hasSize(10);

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @Test
  void aLimitStopsTheSamplesOfASubquery() throws Exception {
    assertThat(
            sql.rows(
                "SELECT id FROM many m WHERE EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?', model => 'warm')) LIMIT 10"))
        .hasSize(10);

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, ai_summarize(body) FROM many ORDER BY 1, 2",
        "SELECT row_number() OVER (ORDER BY id) FROM many WHERE ai_filter(body, 'Is it?')",
        "SELECT id, count(*) FROM many WHERE ai_filter(body, 'Is it?') GROUP BY id",
        "SELECT DISTINCT id FROM many WHERE ai_filter(body, 'Is it?')",
        "SELECT id FROM many m WHERE EXISTS (SELECT FROM many WHERE id = m.id AND ai_filter(body, 'Is it?'))",
        "SELECT id, unnest(ARRAY[ai_summarize(body)]) FROM many",
        "SELECT id, string_agg(ai_summarize(body), ',') FROM many GROUP BY id ORDER BY id DESC"
      })
  void aFetchBoundsCallsAsALimitDoes(String query) throws Exception {
    sql.run("BEGIN; DECLARE page CURSOR FOR " + query);

    assertThat(sql.rows("FETCH 10 FROM page")).hasSize(10);
    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);

    for (int fetch = 0; fetch < 10; fetch++) {
      assertThat(sql.rows("FETCH 1 FROM page")).hasSize(1);
    }
    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND + 10);

    assertThat(sql.rows("FETCH ALL FROM page")).hasSize(6000 - 20);
  }

  @Test
  void aFetchBoundsCallsBelowALargerLimit() throws Exception {
    sql.run(
        "BEGIN; DECLARE page CURSOR FOR SELECT id, ai_summarize(body) FROM many ORDER BY 1, 2 LIMIT 5000");

    assertThat(sql.rows("FETCH 10 FROM page")).hasSize(10);

    assertThat(calls()).isLessThanOrEqualTo(LIMIT_BOUND);
    assertThat(sql.rows("FETCH ALL FROM page")).hasSize(5000 - 10);
  }

  @Test
  void aFailedRowBeyondTheLimitDoesNoHarmInAnExists() throws Exception {
    CLUSTER.gateway().configure(Map.of("tail_min", "1s", "tail_max", "1s"));

    assertThat(
            sql.rows(
                """
                SELECT id FROM tickets t WHERE EXISTS (
                  SELECT FROM notes WHERE ticket = t.id
                    AND ai_filter(CASE WHEN t.id > 4 THEN 'REFUSEDROW' WHEN t.id = 4 THEN 'SLOWROW' ELSE '' END || body, 'Is it?'))
                ORDER BY id LIMIT 4
                """))
        .extracting(List::getFirst)
        .containsExactly("1", "2", "3", "4");
  }

  /**
   * Each gives one row for a ticket. The second argument is a note of the fifth that is refused.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT t.id, n.id FROM tickets t, LATERAL (SELECT id FROM notes n WHERE ticket = t.id AND %s ORDER BY id LIMIT 1) n ORDER BY 1, 2 | min
          SELECT * FROM (SELECT id, (SELECT sum(id) FROM notes n WHERE ticket = t.id AND %s) AS total FROM tickets t) s WHERE total > 0 ORDER BY 1 | min
          SELECT * FROM (SELECT id, (SELECT sum(id) FROM notes n WHERE ticket = t.id AND %s) AS total FROM tickets t) s WHERE total > 0 ORDER BY 1 | max
          SELECT t.id, count(n.id) FROM tickets t LEFT JOIN notes n ON ticket = t.id AND %s GROUP BY 1 ORDER BY 1, 2 | min
          SELECT ticket, count(*) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | min
          SELECT ticket, count(*) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | max
          SELECT DISTINCT ticket, count(*) OVER (PARTITION BY ticket) FROM notes n WHERE %s ORDER BY 1 | min
          SELECT ticket, count(*) FROM notes n WHERE EXISTS (SELECT FROM many m WHERE m.id = n.id AND %s = (m.id > 0)) GROUP BY 1 ORDER BY 1 | min
          SELECT ticket * 2, count(*) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | min
          SELECT ticket * 2, count(*) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | max
          SELECT ticket, max(ai_summarize(body)) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | min
          SELECT ticket, max(ai_summarize(body)) FROM notes n WHERE %s GROUP BY 1 ORDER BY 1 | max
          SELECT ticket, count(*) FROM notes n JOIN teams ON teams.id = (%s)::int GROUP BY 1 ORDER BY 1 | min
          SELECT ticket, count(*) FROM notes n, generate_series(0, (%s)::int) GROUP BY 1 ORDER BY 1 | min
          """)
  void aFailedRowFailsALimitOnlyIfItsGroupIsWanted(String query, String note) throws Exception {
    long refused = (long) sql.number("SELECT " + note + "(id) FROM notes WHERE ticket = 5");
    String failing =
        query.formatted(
            "ai_filter(CASE WHEN n.id = %d THEN 'REFUSEDROW' ELSE '' END || n.body, 'Is it?')"
                .formatted(refused));

    assertThat(sql.rows(failing + " LIMIT 4"))
        .hasSize(4)
        .isEqualTo(sql.rows(query.formatted("true") + " LIMIT 4"));
    assertThatThrownBy(() -> sql.rows(failing + " LIMIT 5"))
        .hasFieldOrPropertyWithValue("SQLState", "38000");
  }

  /** The series keeps each from listing its candidates first. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT ticket, count(*) AS found FROM notes n, generate_series(id, id) WHERE %s GROUP BY 1) g WHERE EXISTS (SELECT FROM tickets WHERE id = ticket AND ai_filter(found || body, 'Is it?')) ORDER BY 1",
        "SELECT ticket, count(*) FROM (SELECT ticket FROM notes n, generate_series(id, id) WHERE %s ORDER BY ticket, id LIMIT 200) l GROUP BY 1 ORDER BY 1"
      })
  void aFailedRowJustAfterTheLimitDoesNoHarmToAStream(String query) throws Exception {
    aFailedRowFailsALimitOnlyIfItsGroupIsWanted(query, "min");
  }

  @Test
  void aFailedRowJustAfterTheLimitDoesNoHarmBelowAGate() throws Exception {
    aFailedRowFailsALimitOnlyIfItsGroupIsWanted(
        """
        SELECT * FROM (SELECT ticket, count(*) AS found FROM notes n WHERE %s GROUP BY 1) g
        WHERE EXISTS (SELECT FROM tickets WHERE id = ticket AND ai_filter(found || body, 'Is it?')) ORDER BY 1""",
        "min");
  }

  @Test
  void aNegativeCountFailsThoughItsSubqueryHasNoRows() {
    String query =
        "SELECT n FROM (VALUES (-1), (1)) c (n), LATERAL (SELECT FROM many WHERE id = n LIMIT n) s";

    assertThatThrownBy(() -> sql.rows(query)).hasFieldOrPropertyWithValue("SQLState", "2201W");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM %s, LATERAL (%s) s WHERE n > 0",
        "SELECT n FROM %s JOIN teams ON n = teams.id, LATERAL (%s) s",
        "SELECT n FROM %s, LATERAL (%s) s WHERE n IN (SELECT id FROM teams)",
        "SELECT n FROM teams, %s, LATERAL (%s) s WHERE n = teams.id",
        "SELECT n FROM %s, LATERAL (%s) s, teams WHERE n = teams.id",
        "SELECT max(CASE WHEN n > 0 THEN (%2$s) END) FROM %1$s"
      })
  void aNegativeCountDoesNoHarmInARowThatIsLeftOut(String query) throws Exception {
    assertThat(
            sql.rows(
                query.formatted(
                    "(VALUES (-1), (1)) c (n)", "SELECT id FROM many WHERE id = n LIMIT n")))
        .containsExactly(List.of("1"));
  }

  @Test
  void aNegativeCountOfARowThatAModelAcceptsFailsOnlyIfItsSubqueryHasRows() throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 100));
    String query =
        "SELECT n FROM (VALUES (-1)) c (n), LATERAL (SELECT FROM many WHERE id = %s LIMIT n) s WHERE ai_filter('row ' || n, 'Is it?')";

    assertThat(sql.rows(query.formatted("n"))).isEmpty();
    assertThatThrownBy(() -> sql.rows(query.formatted("-n")))
        .hasFieldOrPropertyWithValue("SQLState", "2201W");
  }

  @Test
  void aNegativeCountThatIsLookedUpFailsThoughThereAreNoRows() {
    assertThatThrownBy(
            () ->
                sql.rows(
                    "SELECT count(*) FROM (SELECT FROM many WHERE id < 0 OFFSET (SELECT -1)) s"))
        .hasFieldOrPropertyWithValue("SQLState", "2201X");
    assertThatThrownBy(
            () -> sql.rows("SELECT FROM many WHERE id < 0 LIMIT (SELECT -min(id) FROM teams)"))
        .hasFieldOrPropertyWithValue("SQLState", "2201W");
  }

  @Test
  void aFailedRowJustAfterTheLimitDoesNoHarmInALateralSubquery() throws Exception {
    assertThat(
            sql.rows(
                """
                SELECT t.id FROM tickets t, LATERAL (
                  SELECT FROM notes WHERE ticket = t.id AND ai_filter(CASE WHEN t.id = 5 THEN 'REFUSEDROW' ELSE '' END || body, 'Is it?') ORDER BY id LIMIT 1) n
                ORDER BY t.id LIMIT 4
                """))
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM tickets t WHERE EXISTS (SELECT FROM notes WHERE ticket = t.id AND %s) ORDER BY id",
        "SELECT t.id FROM tickets t, LATERAL (SELECT id FROM notes WHERE ticket = t.id AND %s ORDER BY id LIMIT 1) n ORDER BY t.id"
      })
  void aFailedRowWithinTheLimitFailsTheStatement(String query) throws Exception {
    String failing =
        query.formatted(
            "ai_filter(CASE WHEN t.id = 5 THEN 'REFUSEDROW' ELSE '' END || body, 'Is it?')");

    for (String limit : List.of(" LIMIT 5", " LIMIT 50", "")) {
      assertThatThrownBy(() -> sql.rows(failing + limit))
          .hasFieldOrPropertyWithValue("SQLState", "38000");
    }
    sql.run("BEGIN; DECLARE page CURSOR FOR " + failing);
    assertThatThrownBy(
            () -> {
              sql.rows("FETCH 3 FROM page");
              sql.rows("FETCH ALL FROM page");
            })
        .hasFieldOrPropertyWithValue("SQLState", "38000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          10 | SELECT summary, (SELECT count(*) FROM teams WHERE name < summary) FROM (%s) t
          10 | SELECT summary FROM (%s) t, LATERAL (SELECT name FROM teams WHERE name < coalesce(summary, 'z') ORDER BY 1 LIMIT 1) n
          10 | WITH t AS (%s) SELECT a.summary, b.summary FROM t a JOIN t b USING (id)
          11 | WITH t AS (%s) SELECT summary FROM t WHERE id < 30 UNION ALL SELECT summary FROM t WHERE id > 10
          10 | WITH t AS (%s) SELECT summary FROM t WHERE id < 30 UNION ALL SELECT summary FROM t WHERE id >= 30
          20 | %s UNION ALL %1$s
          20 | WITH t AS (SELECT concat('REFUSEDROW ', body) AS b FROM tickets WHERE team = 0) SELECT ai_summarize(b) FROM t UNION ALL SELECT ai_summarize(b) FROM t
          """)
  void aFailedRowIsCountedOnceThoughASubqueryUsesItsAnswer(int failed, String query)
      throws Exception {
    sql.run("SET model_error_policy = 'null'");

    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(
          query.formatted(
              "SELECT id, ai_summarize(CASE team WHEN 0 THEN 'REFUSEDROW ' ELSE '' END || body) AS summary FROM tickets"));

      assertThat(statement.getWarnings().getMessage()).startsWith(failed + " ");
    }
  }

  @Test
  void aFailedRowIsCountedOnceBesideAnotherCallOfItsFunction() throws Exception {
    aFailedRowIsCountedOnceThoughASubqueryUsesItsAnswer(
        10,
        "WITH t AS (%s) SELECT a.summary, b.summary, ai_summarize('row ' || id) FROM t a JOIN t b USING (id)");
  }

  @Test
  void failedRowsThatTwoReadersDivideAllCount() throws Exception {
    double expected = sql.number("SELECT count(*) FROM tickets WHERE team = 0");

    aFailedRowIsCountedOnceThoughASubqueryUsesItsAnswer(
        (int) expected,
        "WITH t AS (SELECT id, ai_summarize('REFUSEDROW ' || subject) AS summary FROM tickets WHERE team = 0) SELECT summary FROM t WHERE id < 30 UNION ALL SELECT summary FROM t WHERE id >= 30");
  }

  @Test
  void eachSubqueryWithACallAddsAFewScansAtMost() throws Exception {
    String report =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    "JOIN (SELECT team AS id, max(ai_complete(body || %d)) AS v%1$d FROM tickets GROUP BY 1) s%1$d USING (id)"
                        .formatted(i))
            .collect(joining(" ", "EXPLAIN SELECT * FROM teams ", ""));

    assertThat(sql.rows(report).stream().filter(line -> line.getFirst().contains("Scan ")).count())
        .isBetween(2L, 30L);
  }

  @Test
  void anInWithACallUnderAnOrIsStillHashed() throws Exception {
    sql.run("SET statement_timeout = '8s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics WHERE n = 1 OR n IN (SELECT 2 * n FROM topics WHERE ai_filter('word ' || n % 70, 'Is it?'))"))
        .isEqualTo(100_001);
  }

  @Test
  void aJoinOnAlternativesWithACallIsStillHashed() throws Exception {
    sql.run("SET statement_timeout = '8s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics a WHERE EXISTS (SELECT FROM topics b WHERE (b.n = 2 * a.n OR b.n = 3 * a.n) AND ai_filter('word ' || b.n % 70, 'Is it?'))"))
        .isEqualTo(100_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          199999 | 1 | WHERE n > ANY (SELECT n FROM topics WHERE ai_filter(%s, 'Is it?'))
          1 | 1 | a WHERE NOT EXISTS (SELECT FROM topics WHERE n > a.n AND ai_filter(%s, 'Is it?'))
          1 | 70 | WHERE n >= ALL (SELECT n FROM topics WHERE ai_filter(%s, 'Is it?'))
          100000 | 70 | WHERE (n, n > 0) NOT IN (SELECT 2 * n, ai_filter(%s, 'Is it?') FROM topics)
          100000 | 70 | WHERE (n, ai_filter(%s, 'Is it?')) NOT IN (SELECT 2 * n, n > 0 FROM topics)
          0 | 98 | WHERE n < 100 AND n > ANY (SELECT n FROM topics WHERE NOT ai_filter(topic, 'Is it?'))
          """)
  void aComparisonWithAnswersDoesNotTryEveryPair(long rows, long calls, String rest)
      throws Exception {
    sql.run("SET statement_timeout = '20s'");

    assertThat(sql.number("SELECT count(*) FROM topics " + rest.replace("%s", "'word ' || n % 70")))
        .isEqualTo(rows);

    assertThat(calls()).isEqualTo(calls);
  }

  @Test
  void aComparisonWithAllOfAFilteredListNeedsOnlyItsExtremes() throws Exception {
    sql.run("SET statement_timeout = '3s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics WHERE n > ANY (SELECT n FROM topics WHERE ai_filter('word ' || n % 70, 'Is it?'))"))
        .isEqualTo(199_999);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (SELECT FROM topics WHERE n < o.day - 7 AND ai_filter(%s, 'Is it?'))",
        "day + 7 > ANY (SELECT n FROM topics WHERE n > 14 AND ai_filter(%s, 'Is it?'))",
        "ref::int > ANY (SELECT n FROM topics WHERE n > 7 AND ai_filter(%s, 'Is it?'))"
      })
  void aComparisonWithAValueComputedFromFewOuterValuesMakesNoPairs(String test) throws Exception {
    sql.run(
        "CREATE TEMP TABLE orders AS SELECT n % 10 AS day, (n % 10)::text AS ref FROM topics; SET statement_timeout = '10s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM orders o WHERE " + test.replace("%s", "'word ' || n % 70")))
        .isEqualTo(20_000);
  }

  @Test
  void aComparisonWithAValueComputedFromManyOuterValuesMakesNoPairs() throws Exception {
    sql.run("SET statement_timeout = '3s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics WHERE n - 100000 > ANY (SELECT n FROM topics WHERE ai_filter('word ' || n % 70, 'Is it?'))"))
        .isEqualTo(99_999);
  }

  @Test
  void aComparisonWithAListOfComputedValuesMakesNoPairs() throws Exception {
    sql.run("SET statement_timeout = '3s'");

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics WHERE n > ANY (SELECT n + 1 FROM topics WHERE ai_filter('word ' || n % 70, 'Is it?'))"))
        .isEqualTo(199_998);
  }

  @Test
  void suchAValueFailsOnlyIfItIsCompared() throws Exception {
    String query =
        "SELECT count(*) FROM topics WHERE -2147400000 - n > ANY (SELECT n FROM topics WHERE %s AND ai_filter('word ' || n %% 70, 'Is it?'))";

    assertThat(sql.number(query.formatted("n + 0 <> n"))).isZero();
    assertThatThrownBy(() -> sql.rows(query.formatted("true")))
        .hasFieldOrPropertyWithValue("SQLState", "22003");
  }

  @Test
  void aDifferenceFromAnyOfAFilteredListMakesNoPairs() throws Exception {

    assertThat(
            sql.number(
                "SELECT count(*) FROM topics WHERE n <> ANY (SELECT n FROM topics WHERE ai_filter('word ' || n % 70, 'Is it?'))"))
        .isEqualTo(200_000);
  }

  @Test
  void aJoinOnAnAnswerBesideAKeyWithFewValuesMakesNoPairs() throws Exception {
    sql.run(
        "CREATE TEMP TABLE tenants AS SELECT n % 10 AS tenant, 'word ' || n % 70 AS word FROM topics; SET statement_timeout = '20s'");

    assertThat(
            sql.rows(
                "SELECT FROM tenants a JOIN tenants b ON a.tenant = b.tenant AND b.tenant % 2 = 0 AND b.word = ai_complete(a.word)"))
        .isEmpty();

    assertThat(calls()).isEqualTo(35);
  }

  @Test
  void aKeyThatLooksUpARowIsHashedBesideACall() throws Exception {
    assertThat(
            sql.number(
                "SELECT count(*) FROM topics a WHERE ai_filter('word ' || n % 70, 'Is it?') AND EXISTS (SELECT FROM topics WHERE n = a.n + (SELECT team FROM tickets WHERE id = 10 + a.n % 2 * 10))"))
        .isEqualTo(200_000);
  }

  @Test
  void eachStepThatReadsTheLastTwiceAddsAFewScansAtMost() throws Exception {
    String steps =
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    "s%d AS (SELECT * FROM s%d a WHERE body >= (SELECT min(ai_complete(body || %2$d)) FROM s%2$d WHERE team = a.team))"
                        .formatted(i + 1, i))
            .collect(joining(", ", "EXPLAIN WITH s0 AS (TABLE tickets), ", " TABLE s3"));

    assertThat(sql.rows(steps).stream().filter(line -> line.getFirst().contains("Scan ")).count())
        .isBetween(2L, 60L);
  }

  @Test
  @Timeout(300)
  void aLargeGroupOfAiAggMayBeReadTwice() throws Exception {
    sql.run("RESET statement_timeout");
    sql.run(
        "CREATE TEMP TABLE long AS SELECT 1 AS k, repeat(md5(i::text), 32) AS body FROM generate_series(1, 300000) i");

    assertThat(
            sql.rows(
                "WITH x AS (SELECT k, ai_agg(body, 'Sum up.') FROM long GROUP BY k) SELECT * FROM x JOIN x y USING (k)"))
        .hasSize(1);
  }

  @Test
  @Timeout(300)
  void aLargeGroupOfAiAggMayBeSharedThroughTwoQueriesBesideSmallOnes() throws Exception {
    sql.run("RESET statement_timeout");
    sql.run(
        "CREATE TEMP TABLE mixed AS SELECT least(i, 4) AS k, repeat(md5((i % 9)::text), 32) AS body FROM generate_series(1, 200000) i");
    String groups = "SELECT k, ai_agg(body, 'Sum up ' || k) AS gist FROM mixed GROUP BY k";

    assertThat(
            sql.rows(
                """
                WITH x AS (%s), y AS (SELECT x.* FROM x JOIN x other USING (k) ORDER BY k LIMIT 9)
                SELECT k, a.gist FROM y a JOIN y b USING (k) WHERE a.gist = b.gist ORDER BY k
                """
                    .formatted(groups)))
        .isEqualTo(sql.rows(groups + " ORDER BY k"));
  }
}
