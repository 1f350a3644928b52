package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.Json;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a file keeps the columns that it first meant, by their names. */
@Timeout(120)
class ViewColumnsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);

  @AutoClose private final Sql sql = cluster.connect();
  private final Path file = cluster.dir().resolve("people.csv");

  ViewColumnsTest() throws Exception {
    Files.writeString(file, "first,last\nAna,Smith\n");
    sql.run(
        """
        DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
        CREATE MATERIALIZED VIEW stored AS SELECT * FROM @;
        CREATE VIEW named (given, family) AS SELECT * FROM @;
        CREATE VIEW joined AS SELECT 'Bo' AS first, 'Li' AS last UNION ALL SELECT * FROM @;
        CREATE VIEW narrow AS SELECT first FROM @"""
            .replace("@", "read_csv(" + Sql.literal(file) + ", header => true)"));
  }

  @Test
  void columnsThatChangePlacesKeepTheirValues() throws Exception {
    Files.writeString(file, "last,first\nJones,Eva\n");
    sql.run("REFRESH MATERIALIZED VIEW stored");
    assertThat(sql.rows("TABLE stored UNION TABLE named")).containsExactly(List.of("Eva", "Jones"));
  }

  /** Bars stand for line breaks. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          5|100,   5|100|07,    ERROR
          5|100,   5|100|a|b|c, ERROR
          5|100,   5|100.5,     100.5
          5|100,   '',          none
          007|100, 5|100,       5
          '',      5|100,       100
          """)
  void aColumnKeepsItsKindOfType(String first, String later, String greatest) throws Exception {
    Files.writeString(file, ("n|" + first).replace('|', '\n'));
    sql.run("CREATE VIEW typed AS SELECT n FROM read_csv(" + Sql.literal(file) + ")");
    Files.writeString(file, ("n|" + later).replace('|', '\n'));
    String query = "SELECT coalesce(max(n)::text, 'none') FROM typed";

    if (greatest.equals("ERROR")) {
      assertFails(sql, query, "22P02").hasMessageContaining("column \"n\"");
    } else {
      assertThat(sql.rows(query)).containsExactly(List.of(greatest));
    }
  }

  @Test
  void aParquetColumnOfNumbersDoesNotBecomeText() throws Exception {
    String path = Sql.literal(cluster.dir().resolve("typed.parquet"));
    String export = "COPY (SELECT 5::%s AS n) TO " + path + " WITH (FORMAT parquet)";
    sql.run(export.formatted("int"));
    sql.run("CREATE VIEW typed AS SELECT n FROM read_parquet(" + path + ")");
    sql.run(export.formatted("float8"));
    assertThat(sql.number("TABLE typed")).isEqualTo(5);

    sql.run(export.formatted("text"));

    assertFails(sql, "TABLE typed", "42804");
  }

  @Test
  void columnsThatMoveOrAreAddedChangeNothing() throws Exception {
    Files.writeString(file, "last,city,first\nJones,Oslo,Eva\n");
    sql.run("REFRESH MATERIALIZED VIEW stored");
    assertThat(sql.rows("TABLE stored")).containsExactly(List.of("Eva", "Jones"));
    assertThat(sql.rows("TABLE named")).containsExactly(List.of("Eva", "Jones"));
    assertThat(sql.rows("TABLE joined"))
        .containsExactlyInAnyOrder(List.of("Bo", "Li"), List.of("Eva", "Jones"));
  }

  @Test
  void aViewFromBeforeFoldersGaveColumnsGainsNone() throws Exception {
    Path folder = Files.createDirectories(cluster.dir().resolve("in/day=mon"));
    Files.writeString(folder.resolve("a.csv"), "id,body\n1,hello\n");
    sql.run(
        "CREATE VIEW labelled (id, body, label) AS SELECT *, upper(body) FROM read_csv(%s)"
            .formatted(Sql.literal(folder.getParent())));

    upgrade(ViewColumnsTest::asReleased);

    try (Sql later = cluster.connect()) {
      assertThat(later.rows("TABLE s.labelled")).containsExactly(List.of("1", "hello", "HELLO"));
    }
  }

  @Test
  void aScheduleFromBeforeFoldersGaveColumnsGainsNone() throws Exception {
    Path drop = Files.createDirectories(cluster.dir().resolve("drop"));
    Path plain = Files.createDirectories(drop.resolve("mon"));
    Files.writeString(plain.resolve("a.csv"), "id,body\n1,hello\n");
    sql.run("CREATE TABLE t (id int, body text, label text, note text)");
    sql.run(
        "SUBMIT JOB old SCHEDULE '0 0 1 1 *' AS INSERT INTO t SELECT *, upper(body) FROM read_csv(%s)"
            .formatted(Sql.literal(drop)));
    Files.move(plain, drop.resolve("day=mon"));

    var catalog = new Catalog(new DirectoryStore(cluster.dir().resolve("store")));
    String key = "schedule/old";
    ObjectNode overdue = catalog.snapshot().get(key, ObjectNode.class).orElseThrow().deepCopy();
    overdue.set("next", Json.MAPPER.valueToTree(Instant.EPOCH));
    overdue.withObject("/template").set("now", overdue.get("next"));
    var earlier = new Catalog(new InMemoryStore());
    earlier.commit(_ -> Change.NONE.put(key, overdue));
    ObjectNode upgraded =
        earlier.commit(Upgrade.STEPS::changeOf).get(key, ObjectNode.class).orElseThrow();
    catalog.commit(_ -> Change.NONE.put(key, upgraded));
    sql.run("WAIT FOR JOB old");
    sql.run("DROP JOB old");

    assertThat(sql.rows("SELECT label FROM t")).containsExactly(List.of("HELLO"));
  }

  @Test
  void anUpgradeRecordsWhichArrayHasAViewsRows() throws Exception {
    sql.run("CREATE VIEW counted AS " + exportTickets(20));
    var name = new QualifiedName("", "");
    Dependency without = Dependency.on(name, name, List.of());

    upgrade(
        entry -> {
          RelationEntry.View view = entry.query().orElseThrow();
          return entry.withQuery(
              view.withDependencies(
                  view.dependencies().stream()
                      .map(on -> on.withInterpretationOf(without))
                      .toList()));
        });

    var _ = exportTickets(2);
    try (Sql later = cluster.connect()) {
      assertThat(later.rows("TABLE s.counted")).containsExactly(List.of("open", "2"));
    }
  }

  /** Stores the views as an earlier release did, and has a coordinator take the last steps. */
  private static void upgrade(UnaryOperator<RelationEntry> asStored) throws Exception {
    var catalog = new Catalog(new DirectoryStore(cluster.dir().resolve("store")));
    Edit forget =
        draft ->
            draft
                .list(Keyspace.RELATIONS)
                .forEach(
                    entry -> draft.put(Keyspace.RELATIONS, entry.key(), asStored.apply(entry)));
    catalog.commit(latest -> forget.changeOf(latest).put(Upgrade.UNFINISHED, true));
    cluster.nodes().down();
    cluster.nodes().up();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !catalog.snapshot().contains(Upgrade.UNFINISHED));
  }

  @Test
  void anEarlierReleasesViewsKeepWhatTheyMeantAtTheUpgrade() throws Exception {
    sql.run(
        """
        CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE FUNCTION f(text) RETURNS int RETURN 2;
        CREATE FUNCTION twice(n int) RETURNS int RETURN f(n) + f('a');
        CREATE VIEW calling AS SELECT f(1), f('a') AS other""");
    var catalog = new Catalog(new DirectoryStore(cluster.dir().resolve("store")));
    List<RelationEntry> recorded = new CatalogView(catalog.snapshot()).list(Keyspace.RELATIONS);
    upgrade(ViewColumnsTest::asReleased);

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(new CatalogView(catalog.snapshot()).list(Keyspace.RELATIONS))
                    .isEqualTo(recorded));
    Files.writeString(file, "last,first\nJones,Eva\n");
    try (Sql later = cluster.connect()) {
      assertThat(later.rows("TABLE s.named")).containsExactly(List.of("Eva", "Jones"));
    }
  }

  private static RelationEntry asReleased(RelationEntry entry) {
    RelationEntry.View view = entry.query().orElseThrow();
    return entry.withQuery(
        view.withDependencies(
            view.dependencies().stream()
                .filter(on -> !on.isFiles())
                .map(on -> on.withCalls(List.of()))
                .toList()));
  }

  @Test
  void aColumnThatIsGoneFailsOnlyTheViewsThatUseIt() throws Exception {
    Files.writeString(file, "first,city\nEva,Oslo\n");
    assertFails(sql, "REFRESH MATERIALIZED VIEW stored", "42703").hasMessageContaining("\"last\"");
    assertFails(sql, "TABLE named", "42703");
    assertThat(sql.rows("TABLE narrow")).containsExactly(List.of("Eva"));
  }

  @Test
  void aWholeRowOfAStoredTableHasItsPresentColumns() throws Exception {
    sql.run(
        """
        CREATE TABLE t AS SELECT 1 AS id, 'x' AS body;
        CREATE VIEW whole AS SELECT *, to_jsonb(a)::text AS doc, a::text AS line FROM t a (n) WHERE body = 'x';
        CREATE MATERIALIZED VIEW kept AS SELECT to_jsonb(t)::text FROM t;
        CREATE FUNCTION all_rows() RETURNS text RETURN (SELECT jsonb_agg(t)::text FROM t);
        ALTER TABLE t ADD COLUMN gone int;
        ALTER TABLE t RENAME body TO words;
        ALTER TABLE t ADD COLUMN body text DEFAULT 'new';
        ALTER TABLE t DROP COLUMN gone;
        REFRESH MATERIALIZED VIEW kept""");

    String doc = "{\"id\": 1, \"body\": \"new\", \"words\": \"x\"}";
    assertThat(sql.rows("SELECT *, all_rows() FROM whole, kept"))
        .containsExactly(List.of("1", "x", doc, "(1,x,new)", doc, "[" + doc + "]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT to_jsonb(t)::text FROM t",
        "SELECT *, a::text FROM t a (n) WHERE body = 'x'",
        "SELECT t.*, to_jsonb(t.*)::text, label FROM t, (SELECT 'other' AS label) o",
        "SELECT *, t::text FROM t JOIN (SELECT 1 AS k) o ON k = id"
      })
  void theShownDefinitionOfAWholeRowHasThePresentColumns(String query) throws Exception {
    assertThat(sql.rows(shownAfterChanges(query))).isEqualTo(sql.rows("TABLE whole"));
  }

  @Test
  void aDefinitionThatCannotKeepItsMeaningIsShownAsAComment() throws Exception {
    assertThat(shownAfterChanges("SELECT (t).*,\nt::text FROM t").lines())
        .allMatch(line -> line.startsWith("-- "))
        .endsWith("-- t::text FROM t");
  }

  @Test
  void theRowOfAJoinIsNotShownWithAnAddedColumn() throws Exception {
    assertThat(
            shownAfterChanges("SELECT j::text FROM (t JOIN (SELECT 1 AS id) o USING (id)) j")
                .lines())
        .allMatch(line -> line.startsWith("-- "));
  }

  @Test
  void theShownDefinitionOfAColumnThatNamesItsSchemaRuns() throws Exception {
    String schema = sql.rows("SELECT current_schema").getFirst().getFirst();

    assertThat(sql.rows(shownAfterChanges("SELECT " + schema + ".t.body FROM t")))
        .isEqualTo(sql.rows("TABLE whole"));
  }

  private String shownAfterChanges(String query) throws Exception {
    sql.run(
        """
        CREATE TABLE t AS SELECT 1 AS id, 'x' AS body;
        CREATE VIEW whole AS %s;
        ALTER TABLE t RENAME body TO words;
        ALTER TABLE t ADD COLUMN label text DEFAULT 'new'"""
            .formatted(query));
    return sql.rows("SELECT pg_get_viewdef('whole')").getFirst().getFirst();
  }

  @Test
  void aRowThatIsTakenApartKeepsItsColumns() throws Exception {
    sql.run(
        """
        CREATE TABLE t AS SELECT 1 AS id, 'x' AS a;
        CREATE VIEW parts AS SELECT (t).*, (t).a AS again, t::text AS line FROM t;
        CREATE VIEW grouped AS SELECT t::text FROM t GROUP BY id, a;
        ALTER TABLE t RENAME a TO old_a;
        ALTER TABLE t ADD a text DEFAULT 'secret'""");

    assertThat(sql.rows("TABLE parts")).containsExactly(List.of("1", "x", "x", "(1,x,secret)"));
    assertThatThrownBy(() -> sql.rows("TABLE grouped")).hasMessageContaining("GROUP BY");
  }

  @Test
  void longNamesThatBeginAlikeKeepTheirValues() throws Exception {
    String question = "q".repeat(70);
    Files.writeString(file, "id,@ price,@ speed\n1,cheap,slow\n".replace("@", question));
    sql.run("CREATE VIEW survey AS SELECT * FROM read_csv(" + Sql.literal(file) + ")");

    Files.writeString(file, "id,@ speed,@ new,@ price\n1,slow,x,cheap\n".replace("@", question));
    assertThat(sql.rows("TABLE survey")).containsExactly(List.of("1", "cheap", "slow"));
    Files.writeString(file, "id,@ speed,@ new\n1,slow,x\n".replace("@", question));
    assertFails(sql, "TABLE survey", "42703");
  }

  /** Twenty tickets are too many for the object to be one row. */
  private String exportTickets(int count) throws Exception {
    String ticket = "{\"status\": \"open\", \"body\": \"" + "x".repeat(1 << 20) + "\"}";
    Path export = cluster.dir().resolve("export.json");
    Files.writeString(
        export, "{\"status\": \"ok\", \"tickets\": " + Collections.nCopies(count, ticket) + "}");
    return "SELECT status, count(*) FROM read_json(" + Sql.literal(export) + ") GROUP BY 1";
  }

  @Test
  void theRowsOfALargeObjectsArrayStayTheRowsWhenItShrinks() throws Exception {
    String query = exportTickets(20);
    sql.run("CREATE VIEW counted AS " + query + "; CREATE MATERIALIZED VIEW kept AS " + query);

    query = exportTickets(2);
    sql.run("REFRESH MATERIALIZED VIEW kept");

    assertThat(sql.rows(query + " UNION ALL TABLE counted UNION ALL TABLE kept ORDER BY 1"))
        .containsExactly(List.of("ok", "1"), List.of("open", "2"), List.of("open", "2"));
  }

  @Test
  void anObjectThatWasOneRowIsNotTakenApartWhenItGrows() throws Exception {
    sql.run("CREATE VIEW counted AS " + exportTickets(2));

    assertThat(sql.rows(exportTickets(20))).containsExactly(List.of("open", "20"));
    assertFails(sql, "TABLE counted", "54000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s.t.body AS t FROM t",
        "SELECT s.t.body FROM t UNION ALL SELECT s.t.body || t.body FROM s.t ORDER BY 1",
        "SELECT s.t.body, public.t.body AS other FROM t JOIN public.t ON s.t.id < public.t.id ORDER BY s.t.id",
        "SELECT s.t.* FROM t, public.t",
        "SELECT (SELECT s.t.body || t.body FROM (SELECT 'z' AS body) t) || t.body AS v FROM t ORDER BY t.id",
        "SELECT (SELECT s.t.body || t.v FROM (SELECT t.body AS v) t) AS v FROM t",
        "SELECT (SELECT s.t.body || t.t FROM generate_series(1, t.id) t) AS v FROM t",
        "SELECT t.body, l.v FROM t, LATERAL (SELECT s.t.body || t.body AS v FROM public.t) l",
        "(SELECT (WITH t AS (SELECT 5 AS n) SELECT s.t.body || t.n FROM t) AS v FROM t) ORDER BY t.id",
        "SELECT s.t.*, t IS NULL AS gone FROM t"
      })
  void theShownDefinitionRunsThoughAnAliasRepeatsItsTablesName(String query) throws Exception {
    sql.run("CREATE TABLE public.t AS SELECT 2 AS id, 'y' AS body");
    try {
      assertThat(sql.rows(shownAfterChanges(query))).isEqualTo(sql.rows("TABLE whole"));
    } finally {
      sql.run("DROP TABLE public.t CASCADE");
    }
  }
}
