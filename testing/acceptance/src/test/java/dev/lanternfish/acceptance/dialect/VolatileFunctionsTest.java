package dev.lanternfish.acceptance.dialect;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In PostgreSQL, a volatile function sees the rows that its own statement has written so far. */
class VolatileFunctionsTest {
  private static final String DEFINITIONS =
      """
      CREATE TABLE notes (id int, n int);
      CREATE TABLE other AS SELECT generate_series(1, 3) AS id;
      CREATE VIEW all_notes AS TABLE notes;
      CREATE FUNCTION next_id() RETURNS int LANGUAGE sql VOLATILE AS 'SELECT max(id) + 1 FROM notes';
      CREATE FUNCTION next_row() RETURNS int RETURN (SELECT count(*) + 1 FROM all_notes);
      CREATE FUNCTION last_id() RETURNS int STABLE RETURN (SELECT max(id) FROM notes);
      CREATE VIEW watermark AS SELECT next_id() AS mark;
      CREATE VIEW numbered AS SELECT next_id(), id FROM other;
      CREATE FUNCTION next_in(list int) RETURNS int RETURN (SELECT max(id) + 1 FROM notes WHERE n = list);
      CREATE FUNCTION before(note int) RETURNS int STABLE RETURN (SELECT id FROM notes WHERE id = note - 1);
      CREATE FUNCTION after_last(list int) RETURNS int RETURN (SELECT id + 1 FROM notes WHERE n = list ORDER BY id DESC LIMIT 1);
      CREATE FUNCTION others() RETURNS int RETURN (SELECT count(*) FROM other)""";
  private static final String FILL = "TRUNCATE notes; INSERT INTO notes VALUES (1, 0), (2, 0)";
  private static final String NOTES =
      "SELECT string_agg(id || ':' || n, ' ' ORDER BY id, n) FROM notes";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = CLUSTER.connect();

  VolatileFunctionsTest() throws Exception {}

  @BeforeAll
  static void define() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(DEFINITIONS);
    }
  }

  @BeforeEach
  void fill() throws Exception {
    sql.run(FILL);
  }

  private List<List<String>> notes() throws Exception {
    return sql.rows(NOTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes VALUES (next_id(), 1), (next_id(), 2)",
        "INSERT INTO notes SELECT next_id(), id FROM other RETURNING id",
        "INSERT INTO notes SELECT next_row(), id FROM other",
        "INSERT INTO notes SELECT next_row(), id FROM other WHERE id > (SELECT min(n) FROM all_notes)",
        "WITH new AS (SELECT next_id(), id FROM other) INSERT INTO notes TABLE new",
        "UPDATE notes SET id = next_id()",
        "INSERT INTO notes SELECT id + 5, 0 FROM other WHERE next_row() < 5",
        "INSERT INTO notes SELECT id + 5, 0 FROM other WHERE id < next_in(id / 9)",
        "DELETE FROM notes USING (VALUES (2)) limits (keep) WHERE next_row() > keep",
        "INSERT INTO notes SELECT id, 0 FROM other, (VALUES (5)) limits (cap) WHERE next_row() < cap",
        "DELETE FROM notes WHERE next_row() > 2",
        "MERGE INTO notes t USING other s ON t.id = s.id WHEN MATCHED AND s.id < next_id() THEN UPDATE SET n = 7 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)",
        "INSERT INTO notes SELECT id + 5, 1 FROM other, next_in(id / 9) mark WHERE id < mark",
        "DELETE FROM notes WHERE next_row() > 2 RETURNING id",
        "INSERT INTO notes SELECT n, 0 FROM other, generate_series(next_id(), next_id() + id) n",
        "INSERT INTO notes SELECT n, 0 FROM other, jsonb_to_record(jsonb_build_object('n', next_id(), 'm', id)) r (n int)",
        "WITH free AS (SELECT next_id() AS n) INSERT INTO notes VALUES (9, 0) RETURNING (TABLE free)",
        "WITH a AS (SELECT next_id()), b AS (TABLE a) DELETE FROM notes WHERE id = 2 RETURNING (TABLE b)",
        "INSERT INTO notes VALUES (9, 0) RETURNING next_id()",
        "UPDATE notes SET id = 9 WHERE id = 1 RETURNING next_id()",
        "INSERT INTO notes SELECT first_value(next_id()) OVER (PARTITION BY id), id FROM other",
        "UPDATE notes SET (id, n) = (SELECT next_id(), n + 1)",
        "INSERT INTO notes SELECT next_id(), count(*) FROM other GROUP BY id",
        "INSERT INTO notes SELECT next_id(), rank() OVER (ORDER BY id) FROM other ORDER BY 2 LIMIT 2",
        "INSERT INTO notes SELECT coalesce(next_id(), 1), generate_series(1, 2) FROM other",
        "INSERT INTO notes SELECT next_in(id / 9), id / 9 FROM other",
        "MERGE INTO notes USING other ON false WHEN NOT MATCHED THEN INSERT VALUES (next_id(), 1)",
        "MERGE INTO notes USING other ON notes.id = other.id WHEN MATCHED THEN UPDATE SET id = next_id()"
      })
  void aWriteOfSeveralRowsThatItWouldHaveSeenIsRefused(String write) throws Exception {
    assertThatThrownBy(() -> sql.run(write))
        .hasMessageContaining("STABLE")
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    assertThat(notes()).containsExactly(List.of("1:0 2:0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO notes VALUES (next_id(), 1); INSERT INTO notes VALUES (next_id(), 2) | 1:0 2:0 3:1 4:2
          INSERT INTO notes SELECT next_id(), id FROM other WHERE id = 2 | 1:0 2:0 3:2
          INSERT INTO notes SELECT last_id() + id, others() FROM other | 1:0 2:0 3:3 4:3 5:3
          INSERT INTO notes SELECT id + 5, 0 FROM other WHERE id < next_id() - 1 | 1:0 2:0 6:0
          INSERT INTO notes SELECT id + 5, 0 FROM other WHERE id < (SELECT next_id()) | 1:0 2:0 6:0 7:0
          INSERT INTO notes SELECT id + 5, 0 FROM other WHERE id < (SELECT next_id() FROM other LIMIT 1) | 1:0 2:0 6:0 7:0
          INSERT INTO notes SELECT id + 5, 0 FROM other, watermark WHERE id < mark | 1:0 2:0 6:0 7:0
          INSERT INTO notes SELECT id + mark, 0 FROM other, (SELECT next_id() AS mark) w | 1:0 2:0 4:0 5:0 6:0
          WITH w (mark) AS (VALUES (next_id())) INSERT INTO notes SELECT id + mark, 0 FROM other, w | 1:0 2:0 4:0 5:0 6:0
          INSERT INTO notes SELECT id + mark, 0 FROM other, next_id() mark | 1:0 2:0 4:0 5:0 6:0
          INSERT INTO notes SELECT next_id(), 1 UNION ALL SELECT 9, 2 | 1:0 2:0 3:1 9:2
          WITH w AS (SELECT next_id() AS mark) INSERT INTO notes SELECT mark, 1 FROM w UNION ALL SELECT mark + 1, 2 FROM w | 1:0 2:0 3:1 4:2
          MERGE INTO notes t USING other s ON t.id = s.id WHEN MATCHED AND s.id <= last_id() THEN UPDATE SET n = 7 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1) | 1:7 2:7 3:1
          INSERT INTO notes SELECT id + 5, 0 FROM other WHERE id > 0 AND id < (SELECT next_row()) | 1:0 2:0 6:0 7:0
          UPDATE notes SET id = id + (SELECT next_id()) | 4:0 5:0
          WITH free AS (SELECT next_id() AS n) INSERT INTO notes SELECT n, 1 FROM free RETURNING (TABLE free) | 1:0 2:0 3:1
          INSERT INTO notes SELECT id + 5, before(id) FROM other WHERE id > 1 | 1:0 2:0 7:1 8:2
          UPDATE notes SET id = next_id() WHERE id = 1 | 2:0 3:0
          UPDATE notes SET n = next_id() + others() | 1:6 2:6
          MERGE INTO notes USING other ON notes.id = other.id WHEN NOT MATCHED THEN INSERT VALUES (next_id(), 1) | 1:0 2:0 3:1
          """)
  void otherWritesGoThrough(String write, String rows) throws Exception {
    sql.run(write);

    assertThat(notes()).containsExactly(List.of(rows));
  }

  @Test
  void everyWriteThatGoesThroughAgreesWithPostgres() throws Exception {
    List<String> values =
        List.of(
            "next_id()",
            "(SELECT next_id())",
            "(SELECT next_id() + id - id)",
            "(SELECT max(next_id()) FROM other)",
            "(SELECT mark FROM watermark)",
            "CASE WHEN id = 1 THEN 7 ELSE (SELECT next_id()) END",
            "through_stable()");
    List<String> writes =
        List.of(
            "INSERT INTO notes SELECT %s, id FROM other",
            "INSERT INTO notes SELECT 7, 0 UNION ALL SELECT %s, id FROM other",
            "INSERT INTO notes SELECT %s, generate_series(1, 2) FROM (SELECT 2 AS id) one",
            "INSERT INTO notes SELECT v, o.id FROM other o, LATERAL (SELECT %s AS v) l",
            "INSERT INTO notes SELECT v, id FROM other, (SELECT %s AS v FROM other LIMIT 1) l",
            "WITH w AS (SELECT %s, id FROM other) INSERT INTO notes TABLE w UNION ALL TABLE w",
            "INSERT INTO notes SELECT v, id FROM other, unnest(ARRAY[%s, id]) v",
            "INSERT INTO notes SELECT v, id FROM other JOIN abs(%s + id * 0) v ON true",
            "INSERT INTO notes SELECT v, id FROM other, generate_series(%s, id + 3) v",
            "UPDATE notes SET id = %s",
            "MERGE INTO notes USING other ON false WHEN NOT MATCHED THEN INSERT VALUES (%s, id)");
    String wrapper =
        "CREATE FUNCTION through_stable() RETURNS int STABLE RETURN (SELECT next_id())";
    sql.run(wrapper);
    int agreed = 0;
    try (Postgres postgres = Postgres.start();
        Connection connection = postgres.connect();
        Statement reference = connection.createStatement()) {
      reference.execute(DEFINITIONS + ";" + wrapper + ";" + FILL);
      for (List<String> pair : Lists.cartesianProduct(writes, values)) {
        String write = "BEGIN; " + pair.getFirst().formatted(pair.getLast());
        reference.execute(write);
        ResultSet expected = reference.executeQuery(NOTES);
        expected.next();
        try {
          sql.run(write);
          assertThat(notes()).as(write).containsExactly(List.of(expected.getString(1)));
          agreed++;
        } catch (SQLException e) {
          assertThat(e.getMessage()).as(write).contains("STABLE");
        }
        sql.run("ROLLBACK");
        reference.execute("ROLLBACK");
      }
    }
    assertThat(agreed).isGreaterThanOrEqualTo(10);
  }

  @Test
  void aColumnIsKnownUnderItsNewName() throws Exception {
    sql.run(
        """
        CREATE TABLE renamed AS SELECT 0 AS gone, id, 0 AS n FROM other;
        CREATE FUNCTION next_key() RETURNS int RETURN (SELECT max(id) + 1 FROM renamed);
        ALTER TABLE renamed DROP gone;
        ALTER TABLE renamed RENAME id TO key;
        ALTER TABLE renamed RENAME n TO id;
        UPDATE renamed SET id = next_key()""");

    assertThatThrownBy(() -> sql.run("UPDATE renamed SET key = next_key()"))
        .hasMessageContaining("STABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes TABLE numbered",
        "INSERT INTO notes SELECT next_id(), 1 UNION ALL SELECT next_id(), 2"
      })
  void aWriteThroughAViewOrAUnionIsRefused(String write) {
    assertThatThrownBy(() -> sql.run(write)).hasMessageContaining("STABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes SELECT (SELECT next_in(id / 9)), 0 FROM other",
        "INSERT INTO notes SELECT (SELECT next_id() + id * 0), 0 FROM other",
        "INSERT INTO notes SELECT * FROM (VALUES (next_id(), 1), (next_id(), 2)) v",
        "INSERT INTO notes SELECT number, 0 FROM other, LATERAL (SELECT next_in(id / 9) AS number) l",
        "INSERT INTO notes SELECT number, 0 FROM other, next_in(id / 9) number"
      })
  void aWriteThroughACorrelatedSubqueryOrFromIsRefused(String write) {
    assertThatThrownBy(() -> sql.run(write)).hasMessageContaining("STABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes SELECT (SELECT max(next_id()) FROM other x WHERE x.id = other.id), 0 FROM other",
        "INSERT INTO notes WITH a AS (SELECT next_id(), 1), b AS (SELECT next_id(), 2) TABLE a UNION ALL TABLE b",
        "INSERT INTO notes SELECT mark, 1 FROM watermark UNION ALL SELECT mark, 2 FROM watermark"
      })
  void aWriteThroughAnAggregateOrAViewThatIsReadTwiceIsRefused(String write) {
    assertThatThrownBy(() -> sql.run(write)).hasMessageContaining("STABLE");
  }

  @Test
  void aFunctionThatFindsItsGroupsLastRowBySortingIsRefused() {
    assertThatThrownBy(() -> sql.run("INSERT INTO notes SELECT after_last(id / 9), 0 FROM other"))
        .hasMessageContaining("STABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cardinality(ARRAY(SELECT id FROM notes))",
        "coalesce((SELECT 9 FROM notes OFFSET 3 LIMIT 1), 0)",
        "CASE WHEN EXISTS (SELECT FROM notes WHERE n = 7) THEN 9 ELSE 0 END",
        "CASE WHEN 7 IN (SELECT n FROM notes) THEN 9 ELSE 0 END"
      })
  void aCountWithNoAggregateIsNoWatermark(String count) throws Exception {
    sql.run("BEGIN; CREATE FUNCTION so_far() RETURNS bigint RETURN " + count);

    assertThatThrownBy(
            () ->
                sql.run(
                    "INSERT INTO notes SELECT id, 7 FROM other, (VALUES (4)) limits (cap) WHERE so_far() < cap"))
        .hasMessageContaining("STABLE");
  }

  @Test
  void aLimitThatIsMadeOfMaxAndMinIsRefused() throws Exception {
    sql.run(
        "BEGIN; CREATE FUNCTION span() RETURNS int RETURN (SELECT max(id) - min(id) FROM notes)");

    assertThatThrownBy(
            () ->
                sql.run(
                    "INSERT INTO notes SELECT id + 2, 7 FROM other, (VALUES (3)) limits (cap) WHERE span() < cap"))
        .hasMessageContaining("STABLE");
  }

  @Test
  void aConditionIsRefusedUnlessPostgresCallsItsFunctionOnce() throws Exception {
    String functions =
        """
        CREATE TABLE arrivals AS SELECT * FROM (VALUES (3, 3), (3, 3), (4, 3), (5, 3)) v (id, cap);
        CREATE FUNCTION spread() RETURNS int RETURN (SELECT max(id) - min(id) FROM notes);
        CREATE FUNCTION highest() RETURNS int RETURN (SELECT max(id) FROM notes);
        CREATE FUNCTION latest() RETURNS int RETURN (SELECT id FROM notes ORDER BY id DESC LIMIT 1);
        CREATE FUNCTION known() RETURNS int RETURN (SELECT max(id) FROM other WHERE id IN (SELECT id FROM notes))""";
    List<String> conditions =
        List.of(
            "(%s spread()) < cap",
            "(%s highest()) < cap",
            "(%s known()) < cap",
            "id > (%s highest())",
            "id > coalesce((%s latest()), 0)");
    sql.run(functions);
    try (Postgres postgres = Postgres.start();
        Connection connection = postgres.connect();
        Statement reference = connection.createStatement()) {
      reference.execute(DEFINITIONS + ";" + functions);
      for (String condition : conditions) {
        String write = "INSERT INTO notes SELECT id, 7 FROM arrivals WHERE " + condition;
        String forEachRow = write.formatted("");
        String once = write.formatted("SELECT");
        String expected = notesAfter(reference, once);
        assertThat(notesAfter(reference, forEachRow)).as(forEachRow).isNotEqualTo(expected);

        fill();
        assertThatThrownBy(() -> sql.run(forEachRow), forEachRow).hasMessageContaining("STABLE");
        sql.run(once);
        assertThat(notes()).as(once).containsExactly(List.of(expected));
      }
    }
  }

  private static String notesAfter(Statement reference, String write) throws SQLException {
    reference.execute(FILL + ";" + write);
    try (ResultSet notes = reference.executeQuery(NOTES)) {
      notes.next();
      return notes.getString(1);
    }
  }

  @Test
  void aWatermarkMayChooseItsRowsWithASubquery() throws Exception {
    otherWritesGoThrough(
        """
        CREATE FUNCTION last_known() RETURNS int RETURN (SELECT max(id) FROM notes WHERE id IN (TABLE other));
        INSERT INTO notes SELECT id, 0 FROM generate_series(1, 4) id WHERE id > (SELECT last_known())""",
        "1:0 2:0 3:0 4:0");
  }

  @Test
  void aWatermarkFromAQueryOfOneRowGoesThrough() throws Exception {
    otherWritesGoThrough(
        "INSERT INTO notes SELECT id + mark, 0 FROM other, (SELECT next_id() AS mark LIMIT 1) w",
        "1:0 2:0 4:0 5:0 6:0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      max(id) + 1 FROM notes | SELECT old(0), id FROM other
      max(id) FROM notes | SELECT old(0) + 1, id FROM other
      count(*) FROM notes | SELECT id, 0 FROM other WHERE old(0) < 3
      max(id) FROM notes WHERE id = x | SELECT 7, 0 FROM other WHERE old(7 + id / 9) IS NULL
      """)
  void anUpgradedFunctionThatMayBeVolatileMustBeDeclaredAgain(String body, String rows)
      throws Exception {
    defineOld(body);
    upgradeOld();

    assertFails(sql, "INSERT INTO notes " + rows, "0A000").hasMessageContaining("earlier release");
    sql.run("SUBMIT JOB nightly AS INSERT INTO notes " + rows);
    assertFails(sql, "WAIT FOR JOB nightly", "0A000");

    defineOld(body);
    sql.run("RESUME JOB nightly");
    sql.run("WAIT FOR JOB nightly");
    sql.run("DROP JOB nightly");
    assertThat(sql.number("SELECT count(*) FROM notes")).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"coalesce(max(id), 0) FROM notes", "id FROM notes WHERE n = x ORDER BY id DESC"})
  void anUpgradedWatermarkStaysStable(String body) throws Exception {
    defineOld(body);
    upgradeOld();

    sql.run("INSERT INTO notes SELECT id + 1, 1 FROM other WHERE id + 1 > old(0)");

    assertThat(notes()).containsExactly(List.of("1:0 2:0 3:1 4:1"));
  }

  @Test
  void anUpgradedWatermarkMayBeWrapped() throws Exception {
    defineOld("max(id) FROM notes");
    sql.run("CREATE FUNCTION old_cutoff() RETURNS int STABLE RETURN coalesce(old(0), 0)");
    upgradeOld();

    sql.run("INSERT INTO notes SELECT id + 1, 1 FROM other WHERE id + 1 > old_cutoff()");

    assertThat(notes()).containsExactly(List.of("1:0 2:0 3:1 4:1"));
    assertFails(sql, "INSERT INTO notes SELECT old_cutoff() + 1, id FROM other", "0A000")
        .hasMessageContaining("old and old_cutoff");
  }

  private void defineOld(String body) throws SQLException {
    sql.run(
        "CREATE OR REPLACE FUNCTION old(x int) RETURNS int STABLE LANGUAGE sql AS 'SELECT %s'"
            .formatted(body));
  }

  private static void upgradeOld() {
    var catalog = new Catalog(new DirectoryStore(CLUSTER.dir().resolve("store")));
    String prefix = Keyspace.RELATIONS.key("");
    for (var entry : catalog.snapshot().list(prefix, ObjectNode.class).entrySet()) {
      if (entry.getValue().path("name").asText().startsWith("old")) {
        String key = prefix + entry.getKey();
        var earlier = new Catalog(new InMemoryStore());
        earlier.commit(_ -> Change.NONE.put(key, entry.getValue()));
        ObjectNode upgraded =
            earlier.commit(Upgrade.STEPS::changeOf).get(key, ObjectNode.class).orElseThrow();
        catalog.commit(_ -> Change.NONE.put(key, upgraded));
      }
    }
  }
}
