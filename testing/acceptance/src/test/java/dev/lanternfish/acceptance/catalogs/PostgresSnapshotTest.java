package dev.lanternfish.acceptance.catalogs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.postgres.ExportedSnapshot;
import dev.lanternfish.tables.postgres.PostgresRead;
import dev.lanternfish.tables.postgres.PostgresScanner;
import dev.lanternfish.tables.postgres.PostgresSchema;
import dev.lanternfish.tables.postgres.PostgresServer;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whenever the server's tables change, a read gives the rows of one snapshot or an error. */
class PostgresSnapshotTest {
  private static final int ROWS = 2_100;

  /** A row fills a page, so that these make two parts. */
  private static final String FILLED =
      " WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT id, repeat('x', 500) AS pad FROM generate_series(1, %d) id;"
          .formatted(ROWS);

  private static final String PLAIN = "CREATE TABLE live.t" + FILLED;
  private static final String PARTITIONED =
      "CREATE TABLE live.t (id int, pad text) PARTITION BY RANGE (id); CREATE TABLE live.main"
          + FILLED
          + "ALTER TABLE live.t ATTACH PARTITION live.main FOR VALUES FROM (1) TO (9999);";
  private static final String WITH_HIDDEN_ROWS =
      PLAIN
          + """
          INSERT INTO live.t VALUES (-1); CREATE TABLE live.list AS SELECT -1 AS id;
          CREATE FUNCTION live.hidden() RETURNS int[] LANGUAGE plpgsql
            AS 'BEGIN RETURN ARRAY(TABLE live.list); END';""";
  private static final String IS_SHOWN = "(id <> ALL ((SELECT live.hidden())::int[]))";
  private static final String SWAP =
      "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live";
  private static final String RELOAD = "TRUNCATE live.list; INSERT INTO live.list VALUES (-1)";
  private static final String STAGED = "CREATE TABLE live.late AS SELECT 0 AS id, '' AS pad;";
  private static final String ATTACH =
      "ALTER TABLE live.t ATTACH PARTITION live.late FOR VALUES FROM (0) TO (1); DELETE FROM recent";

  /** Before and after each change, live.t and recent together have each id from 0 to ROWS once. */
  enum Change {
    SWAP_SCHEMAS(PLAIN, "CREATE SCHEMA next; CREATE TABLE next.t AS TABLE live.t;" + SWAP),
    SWAP_TABLES(PLAIN, "ALTER TABLE live.t RENAME TO old; CREATE TABLE live.t AS TABLE live.old"),
    REWRITE(PLAIN, "ALTER TABLE live.t ALTER pad TYPE varchar(600)"),
    RELOAD_POLICYS_LIST(
        WITH_HIDDEN_ROWS
            + "ALTER TABLE live.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON live.t USING "
            + IS_SHOWN,
        RELOAD),
    RELOAD_VIEWS_LIST(
        WITH_HIDDEN_ROWS
            + "ALTER TABLE live.t RENAME TO base; CREATE VIEW live.t AS SELECT * FROM live.base WHERE "
            + IS_SHOWN,
        RELOAD),
    MOVE_TO_NEW_PARTITION(PARTITIONED, STAGED + ATTACH),
    ATTACH_FILLED_TABLE(PARTITIONED + STAGED, ATTACH),
    ADD_FILLED_CHILD(PLAIN + STAGED, "ALTER TABLE live.late INHERIT live.t; DELETE FROM recent");

    final String setUp;
    final String sql;

    Change(String setUp, String sql) {
      this.setUp = setUp;
      this.sql = sql;
    }
  }

  @AutoClose private static Postgres postgres;
  @AutoClose private static Sql owner;
  @AutoClose private static PostgresRelay relay;

  private final PostgresScanner scanner = new PostgresScanner(_ -> "secret");

  @BeforeAll
  static void start() throws Exception {
    postgres = Postgres.start();
    owner = new Sql(postgres.connect());
    owner.run(
        "CREATE USER reader PASSWORD 'secret' IN ROLE pg_read_all_data; CREATE TABLE recent (id int)");
    relay = new PostgresRelay(Integer.parseInt(postgres.clientEnvironment().get("PGPORT")));
  }

  @ParameterizedTest
  @EnumSource
  void aChangeBeforeAnyOneQueryLosesAndAddsNoRow(Change change) throws Exception {
    int succeeded = 0;
    var queries = new AtomicInteger(1);
    var changed = new AtomicBoolean(true);
    for (int at = 0; at < queries.get(); at++) {
      if (changed.getAndSet(false)) {
        owner.run(
            "DROP SCHEMA IF EXISTS live, old CASCADE; CREATE SCHEMA live; DELETE FROM recent; INSERT INTO recent VALUES (0);"
                + change.setUp);
      }
      int chosen = at;
      queries.set(0);
      relay.beforeQuery =
          () -> {
            if (queries.getAndIncrement() == chosen) {
              changed.set(runUnlessLocked(change.sql));
            }
          };
      try {
        assertThat(ids(table("live", "t"), table("public", "recent")).summaryStatistics())
            .as("changed before query %d", at)
            .hasToString(IntStream.rangeClosed(0, ROWS).summaryStatistics().toString());
        succeeded += changed.get() ? 1 : 0;
      } catch (SqlException e) {
        assertThat(e).hasMessageFindingMatch("replaced|after the snapshot");
        assertThat(changed).isTrue();
        queries.set(at + 2);
      } finally {
        relay.beforeQuery = () -> {};
      }
    }
    assertThat(succeeded).isPositive();
  }

  @Test
  void aLabelThatIsRenamedAfterTheSnapshotFailsTheRead() throws Exception {
    owner.run("CREATE TYPE grade AS ENUM ('a'); CREATE TABLE graded AS SELECT 'a'::grade");
    var read = new PostgresRead(table("public", "graded"), List.of(0), "true", Limit.ALL);
    try (ExportedSnapshot snapshot = scanner.snapshotOf(server(), null)) {
      var scan = new Scan(snapshot.take(List.of(read), 1).join().getFirst(), List.of(0), null);
      owner.run("ALTER TYPE grade RENAME VALUE 'a' TO 'b'");

      try (PageSource pages = scanner.open(scan, scanner.splits(scan).getFirst())) {
        assertThatThrownBy(pages::next).hasMessageContaining("after the snapshot");
      }
    }
  }

  @Test
  void aChangeThatWasRolledBackCostsNoQuery() throws Exception {
    owner.run("CREATE VIEW constant AS SELECT 1");
    owner.run("VACUUM FREEZE pg_class, pg_namespace, pg_enum");
    ScanSource.Remote view = table("public", "constant");
    var queries = new AtomicInteger();
    relay.beforeQuery = queries::incrementAndGet;
    assertThat(ids(view)).containsExactly(1);
    int before = queries.getAndSet(0);

    owner.run("BEGIN; ALTER TABLE recent ADD more int; ROLLBACK");

    assertThat(ids(view)).containsExactly(1);
    assertThat(queries).hasValue(before);
  }

  @Test
  void aRepeatedScanStartsAtTheSameRow() throws Exception {
    owner.run(
        "CREATE VIEW synchronized AS SELECT current_setting('synchronize_seqscans')::bool::int");

    assertThat(ids(table("public", "synchronized"))).containsExactly(0);
  }

  private static boolean runUnlessLocked(String sql) {
    try (var other = new Sql(postgres.connect())) {
      other.run("SET lock_timeout = 1; " + sql);
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s", e).isIn("55P03", "57014");
      return false;
    }
  }

  private static PostgresServer server() {
    return new PostgresServer(
        "ops",
        URI.create(
            "postgresql://reader@127.0.0.1:%d/postgres?sslmode=disable".formatted(relay.port())),
        "PASSWORD",
        2);
  }

  private static ScanSource.Remote table(String schema, String name) {
    return new PostgresSchema(server(), _ -> "secret").table(schema, name).orElseThrow();
  }

  /** Reads the first columns, one part after another. */
  private IntStream ids(ScanSource.Remote... tables) {
    IntStream.Builder ids = IntStream.builder();
    List<PostgresRead> reads =
        Stream.of(tables)
            .map(table -> new PostgresRead(table, List.of(0), "true", Limit.ALL))
            .toList();
    try (ExportedSnapshot snapshot = scanner.snapshotOf(server(), null)) {
      for (ScanSource.Remote source : snapshot.take(reads, 1).join()) {
        var scan = new Scan(source, List.of(0), null);
        for (Split split : scanner.splits(scan)) {
          try (PageSource pages = scanner.open(scan, split)) {
            for (SourcePage page = pages.next(); page != null; page = pages.next()) {
              Values.rows(scan.types(), page.getPage())
                  .forEach(row -> ids.add(((Long) row.getFirst()).intValue()));
            }
          }
        }
      }
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
    return ids.build();
  }
}
