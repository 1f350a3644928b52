package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** ai_agg over groups that are too large to be one value. */
class LargeGroupsTest {
  private static final int TEXT_BYTES = 2_900;
  private static final int TEXTS_PER_REQUEST = 4;
  private static final int LARGE = 2_000;
  private static final String SMALL_ANSWER = Answers.to("one\n\ntwo").text();

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(10_000);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
          CREATE TABLE notes AS
          SELECT i AS id, 'large' AS team, rpad(i::text, %d, ' word') AS body FROM generate_series(1, %d) i
          UNION ALL VALUES (0, 'large', NULL), (-1, 'small', 'two'), (-2, 'small', 'one'), (-3, 'empty', NULL)"""
              .formatted(TEXT_BYTES, LARGE));
    }
  }

  @BeforeEach
  void startCold() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
    cluster.gateway().reset();
  }

  private long newRequests() throws Exception {
    return cluster.gateway().reset().arrivals;
  }

  @Test
  void aGroupLargerThanAStatementsMemoryIsReducedInAJob() throws Exception {
    int copies = 30;
    sql.run(
        """
        SUBMIT JOB gist AS CREATE TABLE gist AS
        SELECT count(*) AS n, ai_agg(copy || body, 'Themes?' ORDER BY id) AS themes
        FROM notes, generate_series(1, %d) copy WHERE id > 0"""
            .formatted(copies));
    sql.run("WAIT FOR JOB gist");

    assertThat(sql.rows("SELECT n, themes LIKE 'A%' FROM gist"))
        .containsExactly(List.of(String.valueOf(copies * LARGE), "t"));
    long chunks = copies * LARGE / TEXTS_PER_REQUEST;
    assertThat(cluster.gateway().stats().distinctInputs).isBetween(chunks, chunks + chunks / 50);
  }

  @Test
  void blankTextsAloneGiveNullAndFailNoGroup() throws Exception {
    assertThat(sql.rows("SELECT ai_agg(t, 'Themes?') IS NULL FROM (VALUES (''), ('  ')) v(t)"))
        .containsExactly(List.of("t"));
    String blanks =
        "SELECT ai_agg(CASE WHEN id = %d THEN body ELSE repeat(' ', length(body)) END, 'Themes?' ORDER BY id) IS NULL FROM notes";
    assertThat(sql.rows(blanks.formatted(-9))).containsExactly(List.of("t"));
    assertThat(newRequests()).isZero();
    assertThat(sql.rows(blanks.formatted(1))).containsExactly(List.of("f"));
  }

  @Test
  void everyTextCountsInItsPlaceAndSmallGroupsAreAskedAboutAsEver() throws Exception {
    String query =
        "SELECT team, count(*), ai_agg(%s, 'On ' || team %s) FROM %s GROUP BY 1 ORDER BY 1";
    var first = sql.rows(query.formatted("body", "ORDER BY id", "notes"));
    assertThat(first.get(0)).containsExactly("empty", "1", null);
    assertThat(first.get(1)).startsWith("large", String.valueOf(LARGE + 1)).doesNotContainNull();
    assertThat(first.get(2)).containsExactly("small", "2", SMALL_ANSWER);
    assertThat(newRequests()).isBetween(500L, 520L);

    String shuffled = "(TABLE notes ORDER BY random()) s";
    assertThat(sql.rows(query.formatted("body", "ORDER BY id", shuffled))).isEqualTo(first);
    assertThat(newRequests()).isZero();

    // The first text, the last, and those on each side of the end of the first part.
    for (int id : List.of(1, 260, 261, LARGE)) {
      String changed = "CASE id WHEN %d THEN upper(body) ELSE body END".formatted(id);
      assertThat(sql.rows(query.formatted(changed, "ORDER BY id", "notes")).get(1))
          .isNotEqualTo(first.get(1));
      assertThat(newRequests()).as("its chunk, its part and the group").isEqualTo(3);
    }
    assertThat(sql.rows(query.formatted("body", "ORDER BY id DESC", "notes")).get(1))
        .isNotEqualTo(first.get(1));
  }

  @Test
  void aWindowSortsItsTextsAsAGroupDoes() throws Exception {
    String query = "SELECT DISTINCT ai_agg(t, 'Themes?') %s FROM (VALUES %s) v(g, t)";
    for (String window : List.of("", "OVER (PARTITION BY g)", "OVER (PARTITION BY g ORDER BY g)")) {
      for (String rows : List.of("(1, 'one'), (1, 'two')", "(1, 'two'), (1, 'one')")) {
        assertThat(sql.rows(query.formatted(window, rows)))
            .as("%s of %s", window, rows)
            .containsExactly(List.of(SMALL_ANSWER));
      }
    }
    assertThat(newRequests()).isOne();
  }

  @Test
  void distinctAndFilterApplyBeforeTheParts() throws Exception {
    var once = sql.rows("SELECT ai_agg(body, 'Themes?') FROM notes WHERE id > 100");

    assertThat(
            sql.rows(
                "SELECT ai_agg(DISTINCT body, 'Themes?') FILTER (WHERE id > 100) FROM notes, generate_series(1, 2)"))
        .isEqualTo(once);
  }

  @Test
  void aLargeGroupThatIsNotNeededCostsNothing() throws Exception {
    for (String query :
        List.of(
            "SELECT ai_agg(body, 'Themes?') FROM notes GROUP BY team HAVING count(*) = 2",
            "SELECT ai_agg(body, 'Themes?') FROM notes GROUP BY team ORDER BY team DESC LIMIT 1",
            "SELECT a FROM (SELECT team, ai_agg(body, 'Themes?') a FROM notes GROUP BY 1) g JOIN (SELECT team FROM notes WHERE id = -1) n USING (team)",
            "SELECT max(a) FROM (SELECT CASE WHEN count(*) < 9 THEN ai_agg(body, 'Themes?') END a FROM notes GROUP BY team) g")) {
      assertThat(sql.rows(query)).as(query).containsExactly(List.of(SMALL_ANSWER));
      assertThat(newRequests()).as(query).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void oneFailedPartFailsItsGroupAlone() throws Exception {
    String query =
        "SELECT a, e IS NOT NULL FROM (SELECT team, ai_agg(b, 'Themes?') a, ai_error(ai_agg(b, 'Themes?')) e"
            + " FROM (SELECT team, CASE id WHEN 700 THEN 'REFUSEDROW' ELSE body END b FROM notes) n"
            + " WHERE team <> 'empty' GROUP BY 1) g ORDER BY team";
    sql.run("SET model_error_policy = 'null'");
    var rows = sql.rows(query);
    assertThat(rows.get(0)).containsExactly(null, "t");
    assertThat(rows.get(1)).containsExactly(SMALL_ANSWER, "f");

    sql.run("SET model_error_policy = 'error'");
    assertThatThrownBy(() -> sql.rows(query)).hasMessageContaining("refused");
  }

  @Test
  void explainCountsTheGroupOnce() throws Exception {
    assertThat(sql.rows("EXPLAIN SELECT ai_agg(body, 'Themes?') FROM notes").toString())
        .containsPattern("total: calls [45]\\d\\d,")
        .doesNotContain("#1");
  }
}
