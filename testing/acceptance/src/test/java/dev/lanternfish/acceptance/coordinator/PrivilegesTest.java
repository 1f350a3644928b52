package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.answers;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.inBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.coordinator.PrivilegeCases.Case;
import dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right;
import dev.lanternfish.cli.Main;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.Statement;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.Writer;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What each statement needs, and what happens to those who lose it. */
// A read from a socket ignores the interrupt with which a timeout would otherwise end a test.
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PrivilegesTest {
  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(1000);

  @AutoClose private Sql admin;

  @BeforeEach
  void connect() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    admin = cluster.connect();
  }

  /** Makes a user who may read numbers and call the model, and logs in on the other coordinator. */
  private Sql newUser(String name) throws Exception {
    admin.run(
        "CREATE USER # PASSWORD 'secret'; GRANT SELECT ON numbers TO #; GRANT USAGE ON MODEL small TO #"
            .replace("#", name));
    return logIn(name);
  }

  private static Sql logIn(String user) throws Exception {
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(1), user, "secret"));
  }

  private static void awaitEnd(Sql session) {
    await().until(() -> !session.connection().isValid(5));
  }

  @Test
  void theCasesCoverEveryKindOfStatement() {
    Set<Class<?>> covered =
        PrivilegeCases.ALL.stream()
            .flatMap(each -> SqlParser.parse(each.sql()).stream())
            .map(Object::getClass)
            .collect(Collectors.toSet());
    assertThat(kinds(Statement.class).filter(kind -> !covered.contains(kind)))
        .as("kinds of statement to add to PrivilegeCases")
        .isEmpty();
  }

  private static Stream<Class<?>> kinds(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(PrivilegesTest::kinds)
        : Stream.of(type);
  }

  @Test
  void eachStatementRunsWithItsRightsAndFailsWithoutAnyOne() throws Exception {
    for (Right right : Right.values()) {
      admin.run("CREATE ROLE " + right);
    }
    admin.run("CREATE USER subject PASSWORD 'secret'; ALTER ROLE owns_schema SUPERUSER");
    admin.run("ALTER ROLE owns_schema LOGIN PASSWORD 'secret'");
    try (Sql owner = logIn("owns_schema")) {
      owner.run("CREATE SCHEMA s");
    }
    admin.run("ALTER ROLE owns_schema NOSUPERUSER");
    for (String step : Splitter.on(";").split(filledIn(PrivilegeCases.SET_UP))) {
      admin.run(step);
    }
    String query =
        admin
            .rows(
                "SELECT min(query_id) FROM system.queries WHERE user_name = 'admin' AND job IS NULL")
            .getFirst()
            .getFirst();
    try (Sql subject = logIn("subject")) {
      for (Case each : PrivilegeCases.ALL) {
        String sql = filledIn(each.sql()).replace("QUERY_ID", query);
        for (Right missing : each.needs()) {
          give(Stream.of(Right.values()).filter(other -> !other.implies(missing)).toList());
          assertThatThrownBy(() -> tryOut(subject, sql))
              .as("%s without %s", sql, missing)
              .hasFieldOrPropertyWithValue("SQLState", "42501");
        }
        give(each.needs());
        assertThat(catchThrowable(() -> tryOut(subject, sql))).as(sql).isNull();
      }
    }
  }

  private static String filledIn(String sql) {
    return sql.replace("DIR", cluster.dir().toString())
        .replace("URL", cluster.gateway().url() + "/spare");
  }

  private void give(Collection<Right> rights) throws SQLException {
    admin.run(
        "REVOKE %s FROM subject; GRANT %s TO subject; ALTER USER subject %s"
            .formatted(
                Joiner.on(", ").join(Right.values()),
                Joiner.on(", ").join(Iterables.concat(rights, List.of(Right.ADMINISTERS))),
                rights.contains(Right.ADMINISTERS) ? "SUPERUSER" : "NOSUPERUSER"));
  }

  private static void tryOut(Sql session, String sql) throws Exception {
    var copies = session.connection().unwrap(PGConnection.class).getCopyAPI();
    // A statement that is wrongly let through may wait for ever, as WAIT FOR JOB can.
    session.run("BEGIN; SET LOCAL statement_timeout = '60s'");
    try {
      if (sql.endsWith("STDIN")) {
        copies.copyIn(sql, new StringReader("5\n"));
      } else if (sql.endsWith("STDOUT")) {
        copies.copyOut(sql, Writer.nullWriter());
      } else {
        session.run(sql);
      }
    } finally {
      session.run("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void aRevokeReachesAnOpenTransaction(String level) throws Exception {
    String user = "u_" + level.length();
    admin.run("CREATE TABLE # AS SELECT 1 AS id".replace("#", user));
    try (Sql session = newUser(user)) {
      Map<String, String> revokes =
          Map.of(
              "SELECT * FROM numbers LIMIT 1",
              "SELECT ON numbers",
              "SELECT ai_complete('x')",
              "USAGE ON MODEL small",
              "DELETE FROM " + user,
              "DELETE ON " + user);
      for (var each : revokes.entrySet()) {
        session.run("BEGIN ISOLATION LEVEL " + level + "; SELECT count(*) FROM pg_class");
        admin.run("GRANT " + each.getValue() + " TO " + user);
        session.run("SAVEPOINT a; " + each.getKey() + "; ROLLBACK TO a");
        admin.run("REVOKE " + each.getValue() + " FROM " + user);
        assertFails(session, each.getKey(), "42501");
        session.run("ROLLBACK");
      }

      admin.run("GRANT INSERT ON # TO #".replace("#", user));
      session.run("BEGIN ISOLATION LEVEL " + level + "; INSERT INTO " + user + " VALUES (2)");
      admin.run("REVOKE INSERT ON # FROM #".replace("#", user));
      assertFails(session, "COMMIT", "42501");

      admin.run("GRANT DELETE ON # TO #".replace("#", user));
      session.run("BEGIN ISOLATION LEVEL " + level + "; DELETE FROM " + user);
      admin.run("REVOKE DELETE ON # FROM #".replace("#", user));
      assertFails(session, "COMMIT", "42501");

      admin.run("ALTER USER " + user + " SUPERUSER");
      session.run("BEGIN ISOLATION LEVEL " + level + "; ALTER USER " + user + " SUPERUSER");
      admin.run("ALTER USER " + user + " NOSUPERUSER");
      assertFails(session, "COMMIT", "42501");
      assertThat(admin.number("SELECT sum(id) FROM " + user)).isEqualTo(1);
    }
  }

  @Test
  void aRevokeFailsTheNextFetchAndOutlivesTheTable() throws Exception {
    try (Sql session = newUser("fetcher")) {
      session.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM numbers; FETCH 1 FROM c");
      admin.run("REVOKE SELECT ON numbers FROM fetcher");
      assertFails(session, "FETCH 1 FROM c", "42501");
      session.run("ROLLBACK");

      admin.run("GRANT SELECT ON numbers TO fetcher");
      session.connection().setAutoCommit(false);
      try (var statement = session.connection().createStatement()) {
        statement.setFetchSize(1);
        ResultSet rows = statement.executeQuery("SELECT * FROM numbers");
        rows.next();
        admin.run("REVOKE SELECT ON numbers FROM fetcher");
        assertThatThrownBy(rows::next).hasFieldOrPropertyWithValue("SQLState", "42501");
      }
      session.connection().rollback();
      session.connection().setAutoCommit(true);

      for (String fate : List.of("DROP TABLE gone", "ALTER TABLE gone RENAME TO moved")) {
        admin.run("CREATE TABLE gone AS SELECT 1; GRANT SELECT ON gone TO fetcher");
        session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM gone");
        admin.run("REVOKE SELECT ON gone FROM fetcher; " + fate);
        assertFails(session, "SELECT * FROM gone", "42501");
        session.run("ROLLBACK");
      }
    }
  }

  @Test
  void aRevokeStopsARunningJobAndStatement() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql session = newUser("runner")) {
      session.run("SUBMIT JOB revoked AS CREATE TABLE revoked AS " + answers("revoked-job", 20));
      var query = inBackground(session, answers("revoked-query", 20));
      await().until(() -> inFlight("revoked-job") > 0 && inFlight("revoked-query") > 0);
      admin.run("REVOKE SELECT ON numbers FROM runner");
      assertThat(query.join()).hasFieldOrPropertyWithValue("SQLState", "42501");
      assertFails(session, "WAIT FOR JOB revoked", "42501");
      await().until(() -> inFlight("revoked-job") == 0);
      cluster.gateway().configure(Map.of("stalled", false));
      assertFails(session, "RESUME JOB revoked; WAIT FOR JOB revoked", "42501");
    }
  }

  private static long inFlight(String tag) {
    return cluster.gateway().stats().tag(tag).inFlight;
  }

  @Test
  void aLeaversSessionsAndJobsEndAndTheNextOfThatNameInheritsNothing() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql leaver = newUser("dana")) {
      leaver.run("SUBMIT JOB leavers AS CREATE TABLE leavers AS " + answers("leaver", 20));
      leaver.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 'private' FROM numbers LIMIT 1");
      leaver.run("CREATE TABLE orphan (id int)");
      admin.run("DROP OWNED BY dana; DROP USER dana; CREATE USER dana PASSWORD 'secret'");
      assertThatThrownBy(() -> leaver.run("COMMIT")).isInstanceOf(SQLException.class);
      awaitEnd(leaver);
    }
    assertFails(admin, "SELECT * FROM orphan", "42P01");
    assertFails(admin, "WAIT FOR JOB leavers", "57014");
    try (Sql newcomer = logIn("dana")) {
      assertThat(
              newcomer.rows("SELECT sql FROM system.queries UNION ALL SELECT sql FROM system.jobs"))
          .hasSize(1);
      assertFails(newcomer, "RESUME JOB leavers", "42501");
    }
  }

  @Test
  void noLoginEndsAnIdleSessionAndCancelsJobs() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql session = newUser("locked")) {
      session.run("SUBMIT JOB locked AS CREATE TABLE locked AS " + answers("locked", 20));
      String sessions = "SELECT state, client FROM system.sessions WHERE user_name = 'locked'";
      await().until(() -> admin.rows(sessions).equals(List.of(List.of("idle", "127.0.0.1"))));
      admin.run("ALTER USER locked NOLOGIN");
      await().until(() -> admin.rows(sessions).isEmpty());
      assertFails(admin, "WAIT FOR JOB locked", "57014");
    }
  }

  @Test
  void onlyAnAdministratorSeesOrEndsAnothersSession() throws Exception {
    try (Sql one = newUser("one");
        Sql two = newUser("two")) {
      String end =
          "SELECT pg_terminate_backend(%d)"
              .formatted(two.connection().unwrap(PGConnection.class).getBackendPID());
      assertThat(one.rows("SELECT user_name FROM system.sessions")).containsExactly(List.of("one"));
      assertThat(one.rows(end)).containsExactly(List.of("f"));
      assertThat(two.number("SELECT 1")).isEqualTo(1);
      assertThat(admin.rows(end)).containsExactly(List.of("t"));
      awaitEnd(two);
    }
  }

  @Test
  void reassignOwnedHandsOnTablesViewsAndARunningJob() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql leaver = newUser("old_hand");
        Sql heir = newUser("new_hand")) {
      leaver.run("CREATE SCHEMA old_hand; CREATE VIEW old_hand.v AS SELECT * FROM numbers");
      leaver.run("SUBMIT JOB handed AS CREATE TABLE public.handed AS " + answers("handed", 20));
      admin.run(
          "REASSIGN OWNED BY old_hand TO new_hand; DROP OWNED BY old_hand; DROP USER old_hand");
      cluster.gateway().configure(Map.of("stalled", false));
      heir.run("WAIT FOR JOB handed");
      assertThat(heir.number("SELECT count(*) FROM handed JOIN old_hand.v USING (id)"))
          .isEqualTo(20);
      heir.run("DROP TABLE handed; DROP SCHEMA old_hand CASCADE");
    }
  }

  @Test
  void aJobGoesOnWhenAnothersViewThatItReadsIsHandedOn() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run("CREATE USER next_lender");
    try (Sql lender = newUser("lender");
        Sql reader = newUser("borrower")) {
      lender.run("CREATE TABLE lent AS SELECT 1 AS id; CREATE VIEW lent_view AS TABLE lent");
      lender.run("GRANT SELECT ON lent_view TO borrower");
      reader.run(
          "SUBMIT JOB borrowing AS CREATE TABLE borrowed AS "
              + answers("borrowed", 1).replace("numbers", "lent_view"));
      reader.run("SUBMIT JOB witness AS CREATE TABLE witnessed AS " + answers("witness", 1));
      await().until(() -> inFlight("borrowed") > 0 && inFlight("witness") > 0);
      admin.run("REASSIGN OWNED BY lender TO next_lender");
      // The end of the other job shows that privileges have been checked since the hand-over.
      admin.run("REVOKE SELECT ON numbers FROM borrower");
      assertFails(reader, "WAIT FOR JOB witness", "42501");
      cluster.gateway().configure(Map.of("stalled", false));

      reader.run("WAIT FOR JOB borrowing");
      assertThat(reader.number("SELECT count(*) FROM borrowed")).isEqualTo(1);
    }
  }

  @Test
  void aRefreshThroughAViewResumesAfterItsFormerOwnerIsDropped() throws Exception {
    try (Sql leaver = newUser("old_keeper");
        Sql heir = newUser("new_keeper")) {
      leaver.run("CREATE TABLE kept AS SELECT 1 AS id; CREATE VIEW kept_view AS TABLE kept");
      leaver.run(
          "CREATE MATERIALIZED VIEW kept_answers AS"
              + " SELECT ai_complete('kept ' || id) FROM kept_view");
      leaver.run("INSERT INTO kept VALUES (2)");
      cluster.gateway().configure(Map.of("stalled", true));
      leaver.run("SUBMIT JOB keeping AS REFRESH MATERIALIZED VIEW kept_answers");
      leaver.run("CANCEL JOB keeping");
      cluster.gateway().configure(Map.of("stalled", false));
      admin.run("REASSIGN OWNED BY old_keeper TO new_keeper");
      admin.run("DROP OWNED BY old_keeper; DROP USER old_keeper");

      heir.run("RESUME JOB keeping");
      heir.run("WAIT FOR JOB keeping");
      assertThat(heir.number("SELECT count(*) FROM kept_answers")).isEqualTo(2);
    }
  }

  @Test
  void defaultsOfRolesReachNewTablesAndMembers() throws Exception {
    admin.run(
        """
        CREATE ROLE staff; CREATE ROLE team; GRANT staff TO team;
        CREATE USER member PASSWORD 'secret'; GRANT team TO member;
        ALTER ROLE staff SET max_model_calls = 1; ALTER ROLE staff SET max_model_cost = 2;
        ALTER ROLE team SET max_model_calls = 3; ALTER ROLE member SET max_model_calls = 4;
        ALTER ROLE member RESET max_model_calls;
        CREATE SCHEMA reports; GRANT USAGE ON SCHEMA reports TO staff;
        ALTER DEFAULT PRIVILEGES IN SCHEMA reports GRANT SELECT ON TABLES TO staff;
        CREATE TABLE reports.shared AS SELECT 1; CREATE TABLE unshared AS SELECT 1;
        ALTER DEFAULT PRIVILEGES IN SCHEMA reports REVOKE ALL ON TABLES FROM staff;
        CREATE TABLE reports.later AS SELECT 1""");
    try (Sql member = logIn("member")) {
      assertThat(member.number("SHOW max_model_calls")).isEqualTo(3);
      assertThat(member.number("SHOW max_model_cost")).isEqualTo(2);
      assertThat(member.number("SELECT * FROM reports.shared")).isEqualTo(1);
      assertFails(member, "SELECT * FROM unshared", "42501");
      assertFails(member, "SELECT * FROM reports.later", "42501");
    }
  }

  @Test
  void aSchemaThatCannotBeUsedIsNotShown() throws Exception {
    admin.run("CREATE SCHEMA vault; CREATE VIEW vault.v AS SELECT 'hidden' AS hidden");
    admin.run("COMMENT ON VIEW vault.v IS 'hidden'");
    String traces =
        """
        SELECT nspname FROM pg_namespace WHERE nspname = 'vault'
        UNION ALL SELECT definition FROM pg_views WHERE schemaname = 'vault'
        UNION ALL SELECT attname FROM pg_attribute WHERE attname = 'hidden'
        UNION ALL SELECT description FROM pg_description WHERE description = 'hidden'""";
    try (Sql outsider = newUser("outsider")) {
      assertThat(outsider.rows(traces)).isEmpty();
      admin.run("GRANT USAGE ON SCHEMA vault TO outsider");
      assertThat(outsider.rows(traces)).hasSize(4);
    }
  }

  @Test
  void sharingCanBeLeftToAdministrators() throws Exception {
    try (Sql analyst = newUser("sharer")) {
      analyst.run("CREATE VIEW leak AS SELECT 1 AS id; GRANT SELECT ON leak TO PUBLIC");
      admin.run("ALTER SYSTEM SET users_may_share = off");
      analyst.run("CREATE TABLE own_copy AS SELECT * FROM numbers LIMIT 1");
      assertFails(analyst, "GRANT SELECT ON own_copy TO PUBLIC", "42501");
      assertFails(analyst, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC", "42501");
      assertFails(analyst, "CREATE OR REPLACE VIEW leak AS SELECT id FROM numbers", "42501");
      analyst.run("REVOKE SELECT ON leak FROM PUBLIC");
    } finally {
      admin.run("ALTER SYSTEM RESET users_may_share");
    }
  }

  @Test
  void grantsFromBeforeSharingWasForbiddenCarryNoFurtherRows() throws Exception {
    try (Sql analyst = newUser("passer");
        Sql peer = newUser("peer");
        Sql stranger = newUser("stranger")) {
      admin.run("REVOKE SELECT ON numbers FROM stranger");
      admin.run(
          "CREATE VIEW approved AS SELECT id FROM numbers WHERE id = 1; GRANT SELECT ON approved TO PUBLIC");
      stranger.run("CREATE TABLE drop_box (id int); GRANT INSERT ON drop_box TO passer");
      analyst.run(
          """
          CREATE TABLE for_peer (id int); GRANT SELECT ON for_peer TO peer;
          CREATE VIEW unshared_view AS SELECT 1 AS id; CREATE TABLE staging (id int);
          ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
          CREATE VIEW shared_view AS SELECT * FROM unshared_view; CREATE TABLE board (id int);
          CREATE MATERIALIZED VIEW snapshot AS SELECT * FROM unshared_view""");
      admin.run("ALTER SYSTEM SET users_may_share = off");

      analyst.run("CREATE OR REPLACE VIEW unshared_view AS SELECT id FROM numbers");
      assertFails(stranger, "SELECT * FROM shared_view", "42501");
      for (String copy :
          List.of(
              "INSERT INTO board SELECT id FROM numbers",
              "INSERT INTO board VALUES ((SELECT max(id) FROM numbers))",
              "INSERT INTO board SELECT id FROM shared_view",
              "INSERT INTO drop_box SELECT id FROM numbers",
              "UPDATE board SET id = n.id FROM numbers n",
              "MERGE INTO board USING numbers n ON false WHEN NOT MATCHED THEN INSERT VALUES (n.id)",
              "CREATE TABLE by_default AS SELECT id FROM numbers",
              "CREATE MATERIALIZED VIEW by_default AS SELECT id FROM numbers",
              "SUBMIT JOB passing AS INSERT INTO board SELECT id FROM numbers",
              "INSERT INTO staging SELECT id FROM numbers; INSERT INTO board SELECT * FROM staging",
              "CREATE TEMP TABLE hop AS SELECT id FROM numbers; INSERT INTO board SELECT * FROM hop",
              "REFRESH MATERIALIZED VIEW snapshot")) {
        assertFails(analyst, copy, "42501").hasMessageContaining("users_may_share");
      }

      analyst.run("INSERT INTO for_peer SELECT id FROM numbers WHERE id <= 3");
      analyst.run("INSERT INTO board SELECT id FROM approved; UPDATE board SET id = id + 1");
      assertThat(peer.number("SELECT count(*) FROM for_peer")).isEqualTo(3);
      assertThat(stranger.number("SELECT sum(id) FROM (TABLE board UNION ALL TABLE approved) t"))
          .isEqualTo(3);
    } finally {
      admin.run("ALTER SYSTEM RESET users_may_share");
    }
  }

  @Test
  void anIdleTransactionEndsItsSessionAndFreesItsCursor() throws Exception {
    assertThat(admin.rows("SHOW idle_in_transaction_session_timeout"))
        .containsExactly(List.of("10min"));
    try (Sql idler = newUser("idler")) {
      idler.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM numbers ORDER BY -id; FETCH 5 FROM c");
      idler.run("SET idle_in_transaction_session_timeout = 50");
      await()
          .until(
              () ->
                  admin
                      .rows(
                          "SELECT FROM system.queries WHERE user_name = 'idler' AND ended_at IS NULL")
                      .isEmpty());
      assertFails(idler, "FETCH 5 FROM c", "25P03");
    }
  }

  @Test
  void theAuditSaysWhoSentWhatToWhichModel() throws Exception {
    admin.run("CREATE VIEW audited AS SELECT * FROM numbers");
    try (Sql user = newUser("watched")) {
      assertThatThrownBy(
              () -> DriverManager.getConnection(cluster.nodes().jdbcUrl(1), "watched", "x"))
          .hasFieldOrPropertyWithValue("SQLState", "28P01");
      assertFails(user, "SELECT * FROM audited", "42501");
      admin.run("GRANT SELECT ON audited TO watched");
      user.run("SET query_tag = 'emea'");
      user.run("SELECT ai_complete('audit ' || id) FROM audited WHERE id <= 3");
      user.run("SUBMIT JOB tagged AS CREATE TABLE tagged AS SELECT ai_complete('audit job')");
      user.run("WAIT FOR JOB tagged");
      assertThat(
              admin.rows(
                  """
                  SELECT concat_ws(' ', event, error_code, relations, models) FROM system.audit
                  WHERE user_name = 'watched' ORDER BY at LIMIT 4"""))
          .extracting(List::getFirst)
          .containsExactly(
              "login",
              "refusal 28P01",
              "refusal 42501 {public.audited} {}",
              "statement {public.audited,public.numbers} {small}");
      assertThat(
              admin.rows(
                  "SELECT sql FROM system.audit WHERE event = 'grant' AND sql LIKE '%watched%'"))
          .extracting(List::getFirst)
          .contains("CREATE USER watched PASSWORD '***'", "GRANT SELECT ON audited TO watched");
      assertThat(user.rows("SELECT DISTINCT user_name FROM system.audit"))
          .containsExactly(List.of("watched"));
      // It would divide by zero on another user's row.
      user.run("SELECT FROM system.audit WHERE 1 / (length(user_name) - length('admin')) = 9");
      assertFails(admin, "DELETE FROM system.audit", "0A000");
    }
    String history =
        "SELECT sum(calls) - sum(hedges) FROM system.query_history WHERE query_tag = 'emea' AND cost > 0";
    await().until(() -> admin.number(history) == 4);
    cluster.nodes().nodes().get(1).kill();
    assertThat(admin.number(history)).isEqualTo(4);
    cluster.nodes().up();
  }

  @Test
  void aLostAdministratorPasswordCanBeReset() throws Exception {
    var printed = new StringWriter();
    String store = "--store=" + cluster.dir().resolve("store");
    assertThat(
            Main.commandLine(new Main())
                .setOut(new PrintWriter(printed))
                .execute("reset-admin-password", store))
        .isZero();
    try {
      DriverManager.getConnection(cluster.nodes().jdbcUrl(1), "admin", printed.toString().strip())
          .close();
      assertThatThrownBy(cluster::connect).hasFieldOrPropertyWithValue("SQLState", "28P01");
    } finally {
      String password = cluster.nodes().clientEnvironment(0).get("PGPASSWORD");
      admin.run("ALTER USER admin PASSWORD " + Sql.literal(password));
    }
  }

  @Test
  void aColumnReachesOnlyItsModelsAndSoDoItsCopies() throws Exception {
    admin.run(
        """
        CREATE MODEL internal WITH (gateway = 'main', name = 'quill-small');
        CREATE TABLE notes AS SELECT 1 AS id, 'a' AS subject, 'b'::varchar(9) AS words;
        ALTER TABLE notes ALTER words SET (models = 'internal');
        ALTER TABLE notes ALTER words TYPE text;
        CREATE VIEW shouted AS SELECT id, upper(words) AS loud FROM notes;
        ALTER TABLE notes RENAME words TO body;
        CREATE TABLE made AS SELECT subject, ai_summarize(body, model => 'internal') AS x FROM notes;
        CREATE TABLE inserted (x text, y text); INSERT INTO inserted SELECT loud, 'y' FROM shouted;
        CREATE TABLE updated AS SELECT 1 AS id, '' AS x;
        UPDATE updated SET x = body FROM notes WHERE notes.id = updated.id;
        CREATE TABLE merged (id int, x text);
        MERGE INTO merged USING notes ON notes.id = merged.id WHEN NOT MATCHED AND body <> '' THEN INSERT VALUES (1, body)""");
    for (String refused :
        List.of(
            "SELECT ai_summarize(subject || body) FROM notes",
            "EXPLAIN SELECT ai_embed(loud) FROM shouted JOIN numbers USING (id)",
            "SELECT FROM notes WHERE ai_filter(to_jsonb(notes)::text, 'ok?')",
            "SELECT ai_complete((SELECT max(body) FROM notes))",
            "SELECT (SELECT ai_complete(body)) FROM notes",
            "SELECT ai_agg(body, 'sum up') FROM notes",
            "SELECT ai_complete(t) FROM (SELECT 'x' UNION SELECT lag(body) OVER () FROM notes) AS u (t)",
            "SELECT ai_complete(word) FROM notes, regexp_split_to_table(body, ' ') AS word",
            "WITH w AS MATERIALIZED (TABLE notes) SELECT ai_complete(a.body) FROM w a, w b",
            """
            WITH RECURSIVE r (n, a, b) AS (SELECT 1, body, '' FROM notes UNION ALL SELECT n + 1, '', a FROM r WHERE n < 2)
            SELECT ai_complete(b) FROM r""",
            "SELECT ai_complete(ai_summarize(body, model => 'internal')) FROM notes",
            "DELETE FROM notes WHERE ai_filter(body, 'ok?')",
            "SUBMIT JOB ruled AS CREATE TABLE ruled AS SELECT ai_complete(body) FROM notes",
            "SELECT ai_complete(x) FROM made",
            "SELECT ai_complete(x) FROM inserted",
            "SELECT ai_complete(x) FROM updated",
            "SELECT ai_complete(x) FROM merged")) {
      assertFails(admin, refused, "42501").hasMessageContaining("notes.words");
    }
    admin.run("SELECT ai_complete(subject), body FROM notes WHERE body <> '' ORDER BY body");
    admin.run("SELECT ai_complete(subject || y) FROM made, inserted; DELETE FROM made");
    assertThat(admin.rows("SELECT table_name || '.' || column_name FROM system.column_models"))
        .extracting(List::getFirst)
        .containsExactlyInAnyOrder("notes.body", "made.x", "inserted.x", "updated.x", "merged.x");
    admin.run("ALTER TABLE notes ALTER body SET (models = '')");
    assertFails(admin, "SELECT ai_complete(body, model => 'internal') FROM notes", "42501");
    admin.run("ALTER TABLE notes ALTER body RESET (models); SELECT ai_complete(body) FROM notes");
  }

  @Test
  void aColumnsRuleBindsWhatItHeldUnderAnEarlierType() throws Exception {
    admin.run("CREATE TABLE retyped AS SELECT 'b'::varchar(9) AS words");
    String ask = "SELECT ai_complete(words) FROM retyped";
    try (Sql earlier = cluster.connect()) {
      earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE retyped");
      admin.run(
          """
          BEGIN ISOLATION LEVEL REPEATABLE READ;
          ALTER TABLE retyped ALTER words TYPE varchar(20);
          ALTER TABLE retyped ALTER words TYPE text;
          ALTER TABLE retyped ALTER words SET (models = '');
          COMMIT""");
      assertFails(admin, ask, "42501");
      assertFails(earlier, ask, "42501");
    }
    admin.run("DROP TABLE retyped");
  }
}
