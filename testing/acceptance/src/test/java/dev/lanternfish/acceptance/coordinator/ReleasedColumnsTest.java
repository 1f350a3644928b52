package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column's {@code released_by}. The default model is the one that its rule forbids. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedColumnsTest {
  private static final String ASK = "SELECT ai_summarize(scrub(body)) FROM tickets";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1).withModels(500);
  private static int schemas;

  @AutoClose private final Sql sql = CLUSTER.connect();
  private final String owner = "owner" + ++schemas;

  /** An expression, the ruled columns in its value, and whether it sends one where it may not. */
  private record Value(String sql, Set<String> holds, boolean leaks) {
    Value in(String template) {
      return new Value(template.replace("#", sql), holds, leaks);
    }

    Value without(String column) {
      return new Value(sql, Sets.difference(holds, Set.of(column)), leaks);
    }

    Value with(String template, Value other) {
      return new Value(
          template.formatted(sql, other.sql), Sets.union(holds, other.holds), leaks || other.leaks);
    }
  }

  ReleasedColumnsTest() throws Exception {
    CLUSTER.gateway().configure(Map.of("stalled", false));
    sql.run(
        """
        CREATE ROLE #; CREATE SCHEMA #; SET search_path = #;
        CREATE TABLE tickets AS SELECT 1 AS id, 'Ana is late' AS body, 'card' AS secret, 'late' AS subject;
        CREATE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS $$SELECT ai_redact(t, model => 'internal')$$;
        ALTER TABLE tickets OWNER TO #; ALTER FUNCTION scrub OWNER TO #;
        ALTER TABLE tickets ALTER body SET (models = 'internal', released_by = 'scrub');
        ALTER TABLE tickets ALTER secret SET (models = 'internal')"""
            .replace("#", owner));
  }

  @BeforeAll
  static void define() throws Exception {
    try (Sql admin = CLUSTER.connect()) {
      admin.run("CREATE MODEL internal WITH (gateway = 'main', name = 'quill-small')");
    }
  }

  /** The oracle follows the columns through each expression as it is made. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_redact(t, model => ''internal'')",
        "SELECT t",
        "SELECT string_agg(left(w, 1), '''') FROM regexp_split_to_table(t, '' '') w"
      })
  void onlyWhatHasPassedThroughTheFunctionIsFree(String body) throws Exception {
    sql.run(
        """
        CREATE OR REPLACE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS '%1$s';
        CREATE FUNCTION alike(t text) RETURNS text LANGUAGE sql AS '%1$s';
        CREATE FUNCTION outer_one(t text) RETURNS text STRICT LANGUAGE sql AS 'SELECT scrub(t)'"""
            .formatted(body));
    List<String> forms =
        List.of(
            "SELECT ai_summarize(#) FROM tickets",
            "SELECT ai_summarize(#), scrub(body) FROM tickets GROUP BY body, secret, subject",
            "SELECT ai_summarize(v), scrub(b) FROM (SELECT # AS v, body AS b FROM tickets) s",
            "WITH w AS MATERIALIZED (SELECT # AS v FROM tickets) SELECT ai_agg(a.v, 'sum up') FROM w a, w b",
            "SELECT ai_summarize(v) FROM (SELECT 'x' UNION SELECT # FROM tickets) u (v)");
    var random = new Random(Integer.getInteger("seed", 66) + body.hashCode());
    int free = 0;
    for (int round = 0; round < 100; round++) {
      Value value = value(random, 3);
      String query = forms.get(random.nextInt(forms.size())).replace("#", value.sql());
      boolean isFree = value.holds().isEmpty() && !value.leaks();
      assertThat(isRefused("EXPLAIN " + query)).as(query).isEqualTo(!isFree);
      free += isFree && value.sql().contains("body") ? 1 : 0;
    }
    assertThat(free).isGreaterThan(5);
  }

  private static Value value(Random random, int depth) {
    if (depth == 0) {
      String column =
          List.of("body", "body", "body", "body", "secret", "subject").get(random.nextInt(6));
      return new Value(column, column.equals("subject") ? Set.of() : Set.of(column), false);
    }
    Value inner = value(random, depth - 1);
    return switch (random.nextInt(9)) {
      case 0, 1 -> inner.in("scrub(#)").without("body");
      case 2 -> inner.in("outer_one(#)").without("body");
      case 3 -> inner.in("alike(#)");
      case 4 -> inner.in("ai_redact(#, model => 'internal')");
      case 5 ->
          new Value(
              "ai_complete(" + inner.sql() + ")",
              inner.holds(),
              inner.leaks() || !inner.holds().isEmpty());
      case 6 -> inner.with("(%s || %s)", value(random, depth - 1));
      case 7 -> inner.with("coalesce(%s, %s)", value(random, depth - 1));
      default -> inner.in("CASE WHEN body <> '' THEN upper(#) END");
    };
  }

  @Test
  void storedResultsStayFreeThroughEveryKindOfLoad() throws Exception {
    Path drop = Files.createDirectories(CLUSTER.dir().resolve("drop"));
    Files.writeString(drop.resolve("1.jsonl"), "{\"id\": 2, \"body\": \"Bo is late\"}\n");
    sql.run(
        """
        CREATE TABLE clean AS SELECT id, scrub(body) AS text FROM tickets;
        CREATE MATERIALIZED VIEW kept AS SELECT id, scrub(body) AS text FROM tickets;
        CREATE VIEW shown AS SELECT id, scrub(body) AS text FROM tickets;
        INSERT INTO tickets (id, body) SELECT id, body FROM read_json('%s/*.jsonl', only_new => true);
        REFRESH MATERIALIZED VIEW kept;
        INSERT INTO clean SELECT id, scrub(body) FROM tickets WHERE id = 2;
        INSERT INTO clean SELECT 3, scrub(max(body)) FROM tickets RETURNING id;
        UPDATE clean SET text = scrub(body) FROM tickets WHERE tickets.id = clean.id;
        MERGE INTO clean USING tickets t ON t.id = clean.id
          WHEN MATCHED THEN UPDATE SET text = scrub(body) WHEN NOT MATCHED THEN INSERT VALUES (t.id, scrub(body))"""
            .formatted(drop));
    sql.run("SUBMIT JOB cleaned AS INSERT INTO clean SELECT id, text FROM shown");
    sql.run("WAIT FOR JOB cleaned");
    assertThat(
            sql.rows(
                "SELECT ai_summarize(text) FROM (TABLE clean UNION ALL TABLE kept UNION ALL TABLE shown) s"))
        .hasSize(9);
    assertThat(rules())
        .containsExactly("tickets.body " + owner + ".scrub(text)", "tickets.secret -");

    sql.run("ALTER TABLE tickets ALTER body RESET (released_by); REFRESH MATERIALIZED VIEW kept");
    sql.run("SELECT ai_summarize(text) FROM clean");
    assertThat(isRefused("SELECT ai_summarize(text) FROM kept")).isTrue();
    assertThat(isRefused("SELECT ai_summarize(text) FROM shown")).isTrue();
  }

  @Test
  void theFunctionItselfMayAskOnlyTheColumnsModels() throws Exception {
    sql.run(
        "CREATE OR REPLACE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS 'SELECT ai_redact(t)'");
    assertThat(isRefused("SELECT scrub(body) FROM tickets")).isTrue();
  }

  @Test
  void aCopyIsReleasedUntilItHoldsAnotherColumnsValues() throws Exception {
    String ask = ASK.replace("tickets", "copied");
    sql.run("CREATE TABLE copied AS SELECT body FROM tickets");
    sql.run(
        "ALTER TABLE tickets RENAME body TO words; ALTER TABLE tickets ALTER words SET (models = 'internal')");
    assertThat(isRefused(ask)).isFalse();
    sql.run("ALTER TABLE tickets ALTER secret SET (released_by = 'scrub(text)')");
    sql.run("INSERT INTO copied SELECT secret FROM tickets");
    assertThat(isRefused(ask)).isFalse();

    sql.run("ALTER TABLE tickets ALTER secret RESET (released_by)");
    assertThat(isRefused(ask)).isTrue();
    sql.run("INSERT INTO tickets (words) SELECT secret FROM tickets");
    assertThat(isRefused(ASK.replace("body", "words"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tickets ALTER body RESET (released_by)",
        "ALTER TABLE tickets ALTER body RESET (models); ALTER TABLE tickets ALTER body SET (models = 'internal')",
        "DROP FUNCTION scrub; CREATE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS 'SELECT t'; ALTER FUNCTION scrub OWNER TO #",
        "ALTER FUNCTION scrub RENAME TO old; CREATE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS 'SELECT t'",
        "ALTER FUNCTION scrub OWNER TO admin; ALTER FUNCTION scrub OWNER TO #",
        "ALTER TABLE tickets OWNER TO admin; ALTER TABLE tickets OWNER TO #",
        "REASSIGN OWNED BY # TO admin"
      })
  void theReleaseEndsForTheColumnAndItsCopies(String change) throws Exception {
    sql.run("CREATE TABLE copied AS TABLE tickets; ALTER TABLE tickets OWNER TO " + owner);
    sql.run(ASK);
    sql.run(change.replace("#", owner));
    assertThat(isRefused(ASK)).isTrue();
    assertThat(isRefused(ASK.replace("tickets", "copied"))).isTrue();
  }

  @Test
  void aSnapshotNeitherKeepsAReleaseNorGetsOneForAnEarlierBody() throws Exception {
    try (Sql earlier = CLUSTER.connect()) {
      earlier.run("SET search_path = " + owner);
      earlier.run(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE clean AS SELECT scrub(body) FROM tickets");
      sql.run("ALTER TABLE tickets ALTER body RESET (released_by)");
      assertThatThrownBy(() -> earlier.run("COMMIT")).hasMessageContaining("no longer released");

      sql.run("CREATE OR REPLACE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS 'SELECT t'");
      earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE tickets");
      sql.run(
          """
          CREATE OR REPLACE FUNCTION scrub(t text) RETURNS text LANGUAGE sql AS 'SELECT md5(t)';
          ALTER TABLE tickets ALTER body SET (released_by = 'scrub')""");
      assertFails(earlier, ASK, "42501");
    }
  }

  @Test
  void itsEndStopsAJobThatNeedsIt() throws Exception {
    CLUSTER.gateway().configure(Map.of("stalled", true));
    long before = CLUSTER.gateway().stats().arrivals;
    sql.run("SET model_cache = 'off'");
    sql.run("SUBMIT JOB stopped AS CREATE TABLE summaries AS " + ASK);
    await().atMost(Duration.ofMinutes(2)).until(() -> CLUSTER.gateway().stats().arrivals > before);
    sql.run("ALTER TABLE tickets ALTER body RESET (released_by)");
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB stopped"))
        .hasMessageContaining("tickets.body may not be sent");
  }

  @Test
  void onlyTheOwnerDeclaresAFunctionOfTheirOwnForAColumnWithARule() throws Exception {
    String alter = "ALTER TABLE %s.tickets ALTER ".formatted(owner);
    sql.run("CREATE FUNCTION others(t text) RETURNS text LANGUAGE sql AS 'SELECT t'");
    assertFails(sql, alter + "body SET (released_by = 'others')", "42501");
    assertFails(sql, alter + "body SET (released_by = 'upper')", "42883");
    assertFails(sql, alter + "body SET (released_by = 'tickets')", "42883");
    assertFails(sql, alter + "body SET (released = 'scrub')", "22023");
    assertFails(sql, alter + "subject SET (released_by = 'scrub')", "55000");
    sql.run(alter + "subject SET (released_by = 'scrub', models = '')");
    sql.run(alter + "subject RESET (models, released_by)");
    sql.run(
        """
        CREATE USER reader PASSWORD 'secret'; GRANT USAGE ON SCHEMA %s TO reader; GRANT SELECT ON tickets TO reader;
        GRANT USAGE ON MODEL small TO reader; GRANT USAGE ON MODEL internal TO reader"""
            .formatted(owner));
    try (var reader =
        new Sql(DriverManager.getConnection(CLUSTER.nodes().jdbcUrl(0), "reader", "secret"))) {
      reader.run("SET search_path = " + owner);
      reader.run(ASK);
      assertFails(reader, alter + "secret SET (released_by = 'scrub')", "42501");
    }
  }

  @Test
  @KnownBug(value = "Z6020", failure = "Expecting code to raise a throwable")
  void aReaderCannotFreeTheirCopyOfAColumn() throws Exception {
    sql.run(
        """
        CREATE USER copier PASSWORD 'secret'; GRANT ALL ON SCHEMA %s TO copier;
        GRANT SELECT ON tickets TO copier; GRANT USAGE ON MODEL small TO copier"""
            .formatted(owner));
    try (var copier =
        new Sql(DriverManager.getConnection(CLUSTER.nodes().jdbcUrl(0), "copier", "secret"))) {
      copier.run("SET search_path = " + owner);
      copier.run("CREATE TABLE copied AS SELECT secret FROM tickets");
      var _ = catchThrowable(() -> copier.run("ALTER TABLE copied ALTER secret RESET (models)"));

      assertFails(copier, "EXPLAIN SELECT ai_summarize(secret) FROM copied", "42501");
    }
  }

  private List<String> rules() throws SQLException {
    return sql
        .rows(
            "SELECT table_name || '.' || column_name || ' ' || coalesce(released_by, '-') FROM system.column_models WHERE schema_name = '%s' ORDER BY 1"
                .formatted(owner))
        .stream()
        .map(List::getFirst)
        .toList();
  }

  private boolean isRefused(String statement) {
    try {
      sql.run(statement);
      return false;
    } catch (SQLException e) {
      assertThat((Throwable) e)
          .as(statement)
          .hasMessageContaining("may not be sent")
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      return true;
    }
  }
}
