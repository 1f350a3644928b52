package dev.lanternfish.acceptance.catalogs;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.Minio;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose commit lies outside the store: to a catalog's table, and a job's COPY TO. */
class OutsideWritesTest {
  private static final String DIGEST =
      "SELECT id, ai_summarize(body) AS body FROM lake.support.tickets";

  private static final String PASSING_TOKEN = "a-passing-token";

  @TempDir static Path files;
  @AutoClose private static Minio minio;
  @AutoClose private static Lake lake;
  @AutoClose private static TestCluster cluster;
  @AutoClose private static Sql admin;
  @AutoClose private static Sql ana;

  @BeforeAll
  static void start() throws Exception {
    minio = new Minio(Files.createDirectories(files.resolve("minio")));
    lake = new Lake(files.resolve("lake"));
    Map<String, String> environment = new HashMap<>(Minio.CREDENTIALS);
    environment.putAll(
        Map.of(
            "LAKE_TOKEN",
            Lake.TOKEN,
            "PASSING_TOKEN",
            PASSING_TOKEN,
            "AWS_ENDPOINT_URL",
            minio.endpoint().toString(),
            "AWS_EC2_METADATA_DISABLED",
            "true"));
    cluster = TestCluster.start(2, 2, shape -> shape, environment).withModels(1_000);
    admin = cluster.connect();
    admin.run(
        "CREATE CATALOG lake WITH (type = 'iceberg_rest', uri = '%s', token_env = 'LAKE_TOKEN', locations = '%s')"
            .formatted(lake.uri(), lake.template));
    admin.run("CREATE USER ana PASSWORD 'her-long-password'");
    ana =
        new Sql(
            DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "her-long-password"));
    lake.catalog.createNamespace(Namespace.of("support"));
    admin.run(
        "CREATE TABLE lake.support.tickets AS SELECT id, 'ticket ' || id AS body FROM generate_series(1, 100) id");
  }

  @AfterEach
  void heal() {
    lake.answer();
    cluster.gateway().configure(Map.of("stalled", false));
  }

  private static String rows(String query) throws SQLException {
    return IcebergCatalogTest.rows(admin, query);
  }

  private static void giveFolder(String table, String formerName) throws SQLException {
    admin.run(
        "ALTER TABLE lake.support.%s SET (locations = '%s')"
            .formatted(table, files.resolve("lake/support/" + formerName)));
  }

  private static void createEmpty(String table) throws SQLException {
    admin.run(
        "CREATE TABLE lake.support.%s AS TABLE lake.support.tickets WITH NO DATA".formatted(table));
  }

  private static void nextCommit(Lake.Gate once) {
    lake.gate =
        request -> {
          lake.answer();
          return once.pass(request);
        };
  }

  @Test
  void aNewTableGetsTheValuesThatAnInsertWouldGiveIt() throws Exception {
    String query =
        """
        SELECT n, code::char(8) AS code, ARRAY[code::char(5), NULL] AS codes, (code || ' ')::varchar(9) AS spaced,
               code::name AS named, n::smallint AS small, jsonb_build_object('n', code) AS doc
        FROM (SELECT n, nullif(left(md5(n::text), n % 5), '') AS code FROM generate_series(1, 50) n) codes""";
    admin.run("CREATE TABLE lake.support.padded AS " + query);
    admin.run("CREATE TABLE lake.support.unpadded AS " + query + " WITH NO DATA");
    admin.run("INSERT INTO lake.support.unpadded " + query);

    assertThat(rows("TABLE lake.support.padded ORDER BY n"))
        .isEqualTo(rows("TABLE lake.support.unpadded ORDER BY n"));
    assertThat(
            admin.number(
                "SELECT min(n) FROM lake.support.padded WHERE code = 'c' AND codes[1] = 'c'"))
        .isEqualTo(1);
  }

  @Test
  void pyicebergReadsEachTypeAndPrunesByOurPartitions() throws Exception {
    String query =
        """
        SELECT n, n::smallint AS small, n % 2 = 0 AS even, n / 4.0::float8 AS half, n::real AS approx,
               (n / 8.0)::numeric(20, 3) AS price, nullif('é ' || n % 7, 'é 0') AS label, md5(n::text)::uuid AS id,
               date '2024-01-01' + n AS day, timestamptz '2024-01-01 00:00Z' + n * interval '1 day' AS at,
               ARRAY[n, NULL] AS list, jsonb_build_object('n', n) AS doc, '\\x00ff'::bytea AS bytes
        FROM generate_series(1, 100) n""";
    admin.run(
        "CREATE TABLE lake.support.typed WITH (partitioning = 'month(at), bucket(n, 3), label') AS "
            + query);

    assertThat(
            lake.python(
                    """
            table = lake.load_table('support.typed')
            print(len(table.snapshots()), table.scan().to_arrow().num_rows,
                  table.scan("at >= '2024-04-01T00:00:00+00:00' and label is not null").to_arrow().num_rows)
            print(*table.scan('n = 10').to_arrow().drop_columns('id').to_pylist()[0].values(), sep='|')""")
                .lines())
        .containsExactly(
            "1 100 8",
            "10|10|True|2.5|10.0|1.250|é 3|2024-01-11|2024-01-11 00:00:00+00:00|[10, None]|{\"n\": 10}|b'\\x00\\xff'");
    assertThat(rows("SELECT * FROM lake.support.typed ORDER BY n"))
        .isEqualTo(rows(query + " ORDER BY n"));
    assertFails(admin, "CREATE TABLE lake.support.typed AS SELECT 1", "42P07");
    admin.run("CREATE TABLE IF NOT EXISTS lake.support.typed AS SELECT 1");
    assertFails(admin, "CREATE TABLE lake.none.typed AS SELECT 1", "3F000");
    assertFails(
            admin,
            "CREATE TABLE lake.support.mean AS SELECT avg(n) FROM lake.support.typed",
            "0A000")
        .hasMessageContaining("cast it");
  }

  @Test
  void anInsertFollowsTheOtherEnginesColumns() throws Exception {
    lake.python(
        """
        table = lake.create_table('support.theirs', pa.schema([('gone', pa.int32()), pa.field('id', pa.int64(), False)]))
        with table.update_schema() as change: change.delete_column('gone').union_by_name(pa.schema([('body', pa.string())]))
        with table.update_spec() as change: change.add_identity('body')
        make('support.nested', {'id': [1], 'who': [{'name': 'ana'}]})
        make('support.old', {'id': [1]}, properties={'format-version': '1'})""");

    admin.run("INSERT INTO lake.support.theirs VALUES (1, 'a/b'), (2, NULL)");

    assertFails(admin, "INSERT INTO lake.support.theirs (body) VALUES ('no id')", "23502");
    assertFails(admin, "INSERT INTO lake.support.nested (id) VALUES (2)", "0A000")
        .hasMessageContaining("who");
    assertFails(admin, "INSERT INTO lake.support.old VALUES (2)", "0A000");
    assertThat(
            lake.python(
                    "print(lake.load_table('support.theirs').scan().to_arrow().sort_by('id').to_pydict())")
                .strip())
        .isEqualTo("{'id': [1, 2], 'body': ['a/b', None]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id int; amount decimal(10,2); note string              | 2 12.34 ours
          id long; amount decimal(12,2); note string; more date  | 2 12.34 ours null
          note string; amount decimal(10,2)                      | ours 12.34
          ticket int; total decimal(10,2); summary string        |
          id int; amount decimal(10,2); summary string           |
          id int; amount decimal(12,4); note string              |
          id int; amount decimal(3,2); note string               |
          id string; amount decimal(10,2); note string           |
          id int; amount double; note string                     |
          """)
  void aWriteToAReplacedTableKeepsItsValuesOrFails(String columns, @Nullable String row)
      throws Exception {
    String name = "replaced" + Integer.toHexString(columns.hashCode());
    String table = "lake.support." + name;
    String values = "SELECT 2 AS id, 12.34::numeric(10, 2) AS amount, 'ours' AS note";
    List<NestedField> fields = new ArrayList<>();
    for (String column : Splitter.on("; ").split(columns)) {
      String[] parts = column.split(" ", 2);
      fields.add(
          NestedField.optional(fields.size() + 1, parts[0], Types.fromPrimitiveString(parts[1])));
    }
    try (Sql writer = cluster.connect()) {
      writer.run("CREATE TABLE %s AS %s WITH NO DATA".formatted(table, values));
      writer.run("BEGIN; INSERT INTO %s %s".formatted(table, values));
      lake.catalog
          .buildTable(TableIdentifier.of("support", name), new Schema(fields))
          .replaceTransaction()
          .commitTransaction();

      if (row == null) {
        assertFails(writer, "COMMIT", "40001");
        assertThat(rows("TABLE " + table)).isEmpty();
      } else {
        writer.run("COMMIT");
        assertThat(rows("SELECT * FROM " + table + " WHERE amount > 10"))
            .isEqualTo(row.replace(' ', '|'));
      }
    }
  }

  @Test
  void twoInsertsOfWhatIsMissingConflictOnlyOverTheSameKey() throws Exception {
    createEmpty("keys");
    String upsert =
        "INSERT INTO lake.support.keys SELECT n, 'new' FROM (VALUES (%d)) v (n) WHERE NOT EXISTS (SELECT FROM lake.support.keys WHERE id = n)";
    try (Sql other = cluster.connect()) {
      other.run("BEGIN; " + upsert.formatted(1));
      admin.run(upsert.formatted(1));
      assertFails(other, "COMMIT", "40001");

      other.run("BEGIN; " + upsert.formatted(2));
      admin.run(upsert.formatted(3));
      other.run("COMMIT");

      // Outside BEGIN, the loser runs again. A job fails.
      for (int key : List.of(4, 5)) {
        nextCommit(
            request -> {
              assertThatCode(() -> other.run(upsert.formatted(key))).doesNotThrowAnyException();
              return request.getAsInt();
            });
        admin.run((key == 5 ? "SUBMIT JOB second AS " : "") + upsert.formatted(key));
      }
      assertFails(admin, "WAIT FOR JOB second", "40001");
    }
    assertThat(rows("SELECT id FROM lake.support.keys ORDER BY 1")).isEqualTo("1 2 3 4 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ours", "theirs"})
  void anInsertOfWhatIsMissingGoesByTheKeysThemselvesAfterAnExpiry(String rivalsKey)
      throws Exception {
    String name = "lake.support." + rivalsKey + "_expired";
    String upsert =
        "INSERT INTO %1$s SELECT k FROM (VALUES (md5('%2$s')::uuid)) v (k) WHERE NOT EXISTS (SELECT FROM %1$s WHERE id = k)";
    admin.run("CREATE TABLE %s AS SELECT md5('old')::uuid AS id".formatted(name));
    try (Sql writer = cluster.connect()) {
      writer.run("BEGIN; " + upsert.formatted(name, "ours"));
      admin.run(upsert.formatted(name, rivalsKey));
      admin.run(upsert.formatted(name, "later"));
      TableOperations table =
          ((BaseTable)
                  lake.catalog.loadTable(TableIdentifier.of("support", rivalsKey + "_expired")))
              .operations();
      table.commit(
          table.current(),
          TableMetadata.buildFrom(table.current())
              .removeSnapshots(List.of(table.current().currentSnapshot().parentId()))
              .build());

      if (rivalsKey.equals("ours")) {
        assertFails(writer, "COMMIT", "40001");
      } else {
        writer.run("COMMIT");
      }
    }
    assertThat(admin.rows("SELECT FROM %s WHERE id = md5('ours')::uuid".formatted(name)))
        .hasSize(1);
  }

  @Test
  void repeatableReadKeepsATablesSnapshot() throws Exception {
    createEmpty("steady");
    try (Sql reader = cluster.connect()) {
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lake.support.steady");
      admin.run("INSERT INTO lake.support.steady VALUES (1, 'one')");

      assertThat(reader.rows("TABLE lake.support.steady")).isEmpty();
      reader.run("COMMIT");
      assertThat(reader.rows("TABLE lake.support.steady")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'infinity'::timestamptz",
        "'-infinity'::timestamp",
        "ARRAY[NULL, 'infinity'::date]",
        "'24:00'::time"
      })
  void aTimeThatIcebergLacksIsRefused(String value) {
    assertFails(
            admin,
            "CREATE TABLE lake.support.endless AS SELECT %s AS until".formatted(value),
            "22008")
        .hasMessageContaining("until");
  }

  @Test
  void anInsertUsesTheDefaultsOfFormat3() throws Exception {
    lake.catalog
        .buildTable(
            TableIdentifier.of("support", "defaults"),
            new Schema(
                NestedField.optional(1, "id", Types.LongType.get()),
                NestedField.required("state")
                    .withId(2)
                    .ofType(Types.StringType.get())
                    .withWriteDefault(Literal.of("it's \\new"))
                    .build(),
                NestedField.optional("day")
                    .withId(3)
                    .ofType(Types.DateType.get())
                    .withWriteDefault(Literal.of(1))
                    .build()))
        .withProperty("format-version", "3")
        .create();

    admin.run("INSERT INTO lake.support.defaults (id) VALUES (1)");
    admin.run("INSERT INTO lake.support.defaults VALUES (2, 'open', NULL)");

    assertThat(rows("SELECT * FROM lake.support.defaults ORDER BY 1"))
        .isEqualTo("1|it's \\new|1970-01-02 2|open|null");
  }

  @Test
  void aWriteCommitsWithItsTransactionAndMustBeAloneInIt() throws Exception {
    createEmpty("alone");
    String insert = "INSERT INTO lake.support.alone VALUES (1, 'one')";
    for (String script :
        List.of(
            insert + ";" + insert,
            "CREATE TABLE beside (id int);" + insert,
            insert + "; CREATE TABLE beside (id int)",
            insert + "; TABLE lake.support.alone")) {
      assertFails(admin, script, "0A000").hasMessageContaining("alone");
    }
    admin.run("BEGIN; " + insert + "; ROLLBACK");
    admin.run(
        "BEGIN; SAVEPOINT s; "
            + insert
            + "; ROLLBACK TO s; "
            + insert
            + "; SAVEPOINT t; ROLLBACK TO t");
    try (Sql other = cluster.connect()) {
      assertThat(other.rows("TABLE lake.support.alone")).isEmpty();
    }
    admin.run("COMMIT");

    assertThat(rows("TABLE lake.support.alone")).isEqualTo("1|one");
    await()
        .untilAsserted(
            () -> assertThat(files.resolve("lake/support/alone/data").toFile().list()).hasSize(1));
  }

  @Test
  void writingNeedsAGrantUntilTheCommit() throws Exception {
    createEmpty("granted");
    String insert = "INSERT INTO lake.support.granted VALUES (1, 'hers')";
    assertFails(ana, insert, "42501");
    assertFails(ana, "CREATE TABLE lake.support.hers AS SELECT 1", "42501");
    assertFails(ana, "GRANT CREATE ON SCHEMA lake.support TO ana", "42501");
    assertFails(
        ana, "SUBMIT JOB hers AS COPY (SELECT 1) TO '%s/hers.csv'".formatted(files), "42501");

    admin.run(
        "GRANT INSERT ON lake.support.granted TO ana; GRANT CREATE ON SCHEMA lake.support TO ana");
    ana.run(insert);
    ana.run("CREATE TABLE lake.support.hers AS SELECT 1");
    assertFails(ana, "TABLE lake.support.granted", "42501");
    assertThat(ana.rows("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'lake%'")).hasSize(1);
    assertFails(admin, "DROP SCHEMA \"lake.support\"", "0A000");

    ana.run("BEGIN; " + insert);
    admin.run(
        "REVOKE INSERT ON lake.support.granted FROM ana; REVOKE CREATE ON SCHEMA lake.support FROM ana");
    assertFails(ana, "COMMIT", "42501");
    assertFails(ana, "CREATE TABLE lake.support.more AS SELECT 1", "42501");
    assertThat(rows("TABLE lake.support.granted")).isEqualTo("1|hers");
  }

  @Test
  void aColumnsModelsFollowItsValuesIntoTheLake() throws Exception {
    admin.run("CREATE TABLE private AS SELECT 'secret' AS body, 'open' AS title");
    admin.run("ALTER TABLE private ALTER body SET (models = '')");
    admin.run("CREATE TABLE lake.support.copied AS TABLE private");

    assertFails(admin, "SELECT ai_summarize(body) FROM lake.support.copied", "42501");
    assertThat(rows("SELECT column_name FROM system.column_models WHERE table_name = 'copied'"))
        .isEqualTo("body");
    lake.catalog.renameTable(
        TableIdentifier.of("support", "copied"), TableIdentifier.of("support", "moved"));
    giveFolder("moved", "copied");
    assertFails(admin, "SELECT ai_summarize(body) FROM lake.support.moved", "42501");
    admin.run("SELECT ai_summarize(title) FROM lake.support.moved");
  }

  @Test
  void noFileIsWrittenAmongTheClustersOwn() throws Exception {
    Path node = cluster.nodes().nodes().getFirst().dir();
    Path link = Files.createSymbolicLink(files.resolve("link"), node);
    lake.catalog
        .buildTable(
            TableIdentifier.of("support", "astray"),
            new Schema(NestedField.optional(1, "id", Types.LongType.get())))
        .withLocation("file://" + link + "/astray")
        .create();

    assertFails(admin, "INSERT INTO lake.support.astray VALUES (1)", "42501");
    assertFails(admin, "SUBMIT JOB astray AS INSERT INTO lake.support.astray VALUES (1)", "42501");
    assertThat(node.resolve("astray")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"../../outside", "..", "tickets/data"})
  void aNewTablesNameCannotChooseItsFolder(String name) {
    assertFails(admin, "CREATE TABLE lake.support.\"%s\" AS SELECT 1".formatted(name), "42939");
  }

  @Test
  void aJobCommitsOnceThroughALostReplyARacingWriterAndAKilledCoordinator() throws Exception {
    createEmpty("night");
    var held = new CompletableFuture<IntSupplier>();
    var reply = new CompletableFuture<Integer>();
    nextCommit(
        request -> {
          held.complete(request);
          return reply.join();
        });
    try (var second = new Sql(cluster.nodes().connect(1))) {
      second.run("SUBMIT JOB night DEADLINE '1 hour' AS INSERT INTO lake.support.night " + DIGEST);
      assertThat(held.get(1, TimeUnit.MINUTES).getAsInt()).isEqualTo(200);
      lake.python(
          "lake.load_table('support.night').append(pa.table({'id': pa.array([0], 'int32'), 'body': ['theirs']}))");
      cluster.nodes().nodes(Member.Role.COORDINATOR).get(1).kill();
    } finally {
      reply.complete(504);
    }

    assertThat(rows("WAIT FOR JOB night")).isEqualTo("night|committed|100");
    assertThat(rows("SELECT * FROM lake.support.night ORDER BY id"))
        .isEqualTo("0|theirs " + rows(DIGEST + " ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO moved.support.tickets", "CREATE TABLE moved.support.drill AS"})
  void aJobDoesNotWriteToALakeThatItsCatalogHasLeft(String write) throws Exception {
    admin.run("DROP JOB IF EXISTS drill");
    admin.run("DROP CATALOG IF EXISTS moved");
    admin.run(
        "CREATE CATALOG moved WITH (type = 'iceberg_rest', uri = '%s', token_env = 'LAKE_TOKEN', locations = '%s')"
            .formatted(lake.uri(), lake.template));
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run(
        "SUBMIT JOB drill AS %s SELECT 0 AS id, ai_summarize('%1$s') AS body".formatted(write));
    admin.run("CANCEL JOB drill");
    cluster.gateway().configure(Map.of("stalled", false));

    admin.run("ALTER CATALOG moved SET (uri = '%s/scratch')".formatted(lake.uri()));

    assertFails(admin, "RESUME JOB drill", "55000").hasMessageContaining("\"moved\"");
    admin.run("DROP CATALOG moved");
  }

  @Test
  void aWriteWhoseCoordinatorDiesBeforeTheCatalogsReplyIsRecordedAsInDoubt() throws Exception {
    createEmpty("unanswered");
    var held = new CompletableFuture<IntSupplier>();
    var reply = new CompletableFuture<Integer>();
    nextCommit(
        request -> {
          held.complete(request);
          return reply.join();
        });
    String write = "INSERT INTO lake.support.unanswered (id) VALUES (7)";
    cluster.nodes().up();
    try (var second = new Sql(cluster.nodes().connect(1))) {
      Thread client = Thread.startVirtualThread(() -> assertThatThrownBy(() -> second.run(write)));
      assertThat(held.get(1, TimeUnit.MINUTES).getAsInt()).isEqualTo(200);
      cluster.nodes().nodes(Member.Role.COORDINATOR).get(1).kill();
      client.join();
    } finally {
      reply.complete(504);
      cluster.nodes().up();
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(rows("SELECT state FROM system.audit WHERE sql = '" + write + "'"))
                    .isEqualTo("in_doubt"));
  }

  @Test
  void aCancelDuringTheCommitLeavesItInDoubtUntilTheJobIsResumed() throws Exception {
    var held = new CompletableFuture<IntSupplier>();
    lake.gate =
        request -> {
          held.complete(request);
          return 504;
        };
    admin.run("SUBMIT JOB doubt AS CREATE TABLE lake.support.doubt AS " + DIGEST);
    IntSupplier late = held.get(1, TimeUnit.MINUTES);
    admin.run("CANCEL JOB doubt");
    assertFails(admin, "WAIT FOR JOB doubt", "08007");

    assertThat(late.getAsInt()).isEqualTo(200);
    admin.run("RESUME JOB doubt");

    assertThat(rows("WAIT FOR JOB doubt")).isEqualTo("doubt|committed|100");
    assertThat(rows("SELECT count(*) FROM lake.support.doubt")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "job"})
  void aLostReplyWhoseTableIsGoneIs08007AndIsNotRepeated(String kind) throws Exception {
    createEmpty(kind);
    nextCommit(
        request -> {
          var _ = request.getAsInt();
          lake.catalog.renameTable(
              TableIdentifier.of("support", kind), TableIdentifier.of("support", kind + "_moved"));
          return 504;
        });
    String insert = "INSERT INTO lake.support.%s VALUES (1, 'one')".formatted(kind);
    if (kind.equals("job")) {
      admin.run("SUBMIT JOB gone AS " + insert);
      assertFails(admin, "WAIT FOR JOB gone", "08007");
      createEmpty(kind);
      admin.run("RESUME JOB gone");
      assertFails(admin, "WAIT FOR JOB gone", "08007");
      assertThat(rows("TABLE lake.support.job")).isEmpty();
    } else {
      assertFails(admin, insert, "08007");
    }
    giveFolder(kind + "_moved", kind);
    assertThat(rows("TABLE lake.support." + kind + "_moved")).isEqualTo("1|one");
  }

  @Test
  void aNewTableThatIsRenamedBeforeItsLostReplyIsNotCreatedAgain() throws Exception {
    nextCommit(
        request -> {
          var _ = request.getAsInt();
          // A real catalog writes this file. This one keeps it in memory.
          new DirectoryStore(files)
              .put("lake/support/fresh/metadata/00000.metadata.json", new byte[1]);
          lake.catalog.renameTable(
              TableIdentifier.of("support", "fresh"), TableIdentifier.of("support", "published"));
          return 504;
        });

    assertFails(admin, "CREATE TABLE lake.support.fresh AS SELECT 1", "08007");
    assertFails(admin, "TABLE lake.support.fresh", "42P01");
    giveFolder("published", "fresh");
    assertThat(rows("TABLE lake.support.published")).isEqualTo("1");
  }

  @Test
  void aCatalogThatStagesATableOnlyOnceIsRefusedBeforeAnyRowIsComputed() {
    lake.stagedOnce.putAll(Map.of("kept", false, "kept_job", false));
    String create =
        "CREATE TABLE lake.support.%s AS SELECT 1 / (id - 99) FROM lake.support.tickets";
    assertFails(admin, create.formatted("kept"), "0A000").hasMessageContaining("INSERT");
    assertFails(admin, "SUBMIT JOB kept AS " + create.formatted("kept_job"), "0A000");
  }

  @Test
  void aCreationThatLosesARaceIs42P07() {
    nextCommit(
        request -> {
          lake.catalog.createTable(
              TableIdentifier.of("support", "raced"),
              new Schema(NestedField.optional(1, "id", Types.LongType.get())));
          return request.getAsInt();
        });

    assertFails(admin, "CREATE TABLE lake.support.raced AS SELECT 1", "42P07");
  }

  @Test
  void aJobWhoseTargetWasReplacedWritesNothing() throws Exception {
    createEmpty("replaced");
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run(
        "SUBMIT JOB replaced AS INSERT INTO lake.support.replaced SELECT 1, ai_summarize('a new text')");
    lake.catalog.dropTable(TableIdentifier.of("support", "replaced"), false);
    createEmpty("replaced");
    cluster.gateway().configure(Map.of("stalled", false));

    assertFails(admin, "WAIT FOR JOB replaced", "40001");
    assertThat(rows("TABLE lake.support.replaced")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv, HEADER", "json", "binary"})
  void aJobExportsWhatTheStatementDoes(String format) throws Exception {
    String name = format.substring(0, 3);
    String copy =
        "COPY (SELECT ai_summarize(body), id / 3.0 AS third, id * interval '1 day' AS wait FROM lake.support.tickets ORDER BY md5(body) DESC LIMIT 90) TO '%s' (FORMAT %s)";
    Path ofJob = Files.writeString(files.resolve(name + "-job"), "last night's");
    admin.run("SUBMIT JOB " + name + " AS " + copy.formatted(ofJob, format));
    assertThat(rows("WAIT FOR JOB " + name)).isEqualTo(name + "|committed|90");

    admin.run(copy.formatted(files.resolve(name), format));
    assertThat(ofJob).hasSameBinaryContentAs(files.resolve(name));
  }

  @Test
  void aJobExportsParquetToS3AndOneThatFailsLeavesTheFile() throws Exception {
    String path = "'s3://%s/out/digest.parquet'".formatted(Minio.BUCKET);
    admin.run("SUBMIT JOB export AS COPY (%s) TO %s".formatted(DIGEST, path));
    admin.run("WAIT FOR JOB export");
    admin.run(
        "SUBMIT JOB broken AS COPY (SELECT 1 / (id - 99) FROM lake.support.tickets) TO " + path);

    assertFails(admin, "WAIT FOR JOB broken", "22012");
    assertThat(rows("SELECT * FROM read_parquet(%s) ORDER BY id".formatted(path)))
        .isEqualTo(rows(DIGEST + " ORDER BY id"));
    assertFails(admin, "SUBMIT JOB wrong AS COPY (SELECT 1) TO STDOUT", "0A000");
    assertFails(admin, "SUBMIT JOB wrong AS COPY (SELECT 1) TO 'relative.csv'", "22023");
    assertFails(
        admin,
        "SUBMIT JOB wrong SCHEDULE '0 7 * * *' AS COPY (SELECT 1 a, 2 a) TO " + path,
        "42701");
  }

  @Test
  void jsonLinesHaveOneObjectEach() throws Exception {
    Path file = files.resolve("rows.jsonl");
    admin.run(
        "COPY (SELECT E'a\\n\"b\\\\' AS \"te\"\"xt\", E'[1,\\n2]'::json AS doc, NULL::int AS none, 1.50 AS price) TO '%s'"
            .formatted(file));

    assertThat(file)
        .hasContent(
            "{\"te\\\"xt\":\"a\\n\\\"b\\\\\",\"doc\":[1, 2],\"none\":null,\"price\":1.50}\n");
  }

  @Test
  void aJobUsesItsCatalogsNewTokenForItsKeysAndItsCommit() throws Exception {
    lake.issue(PASSING_TOKEN);
    admin.run(
        "CREATE CATALOG rotated WITH (type = 'iceberg_rest', uri = '%s', token_env = 'PASSING_TOKEN', locations = '%s')"
            .formatted(lake.uri(), lake.template));
    createEmpty("rotating");
    lake.catalog
        .loadTable(TableIdentifier.of("support", "rotating"))
        .updateProperties()
        .set("write.data.path", "s3://" + Minio.BUCKET + "/rotating")
        .commit();
    lake.tableConfigs.put(
        "rotating",
        Map.of(
            "s3.access-key-id",
            requireNonNull(Minio.CREDENTIALS.get("AWS_ACCESS_KEY_ID")),
            "s3.secret-access-key",
            requireNonNull(Minio.CREDENTIALS.get("AWS_SECRET_ACCESS_KEY")),
            "s3.endpoint",
            minio.endpoint().toString()));
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run(
        "SUBMIT JOB rotating AS INSERT INTO rotated.support.rotating SELECT 0, ai_summarize('a new token')");

    admin.run("ALTER CATALOG rotated SET (token_env = 'LAKE_TOKEN')");
    lake.expireTokens();
    cluster.gateway().configure(Map.of("stalled", false));

    assertThat(rows("WAIT FOR JOB rotating")).isEqualTo("rotating|committed|1");
    admin.run("DROP CATALOG rotated");
  }

  @Test
  void aWriteThatIsUnderWayIsNotCommittedAtAFormerAddress() throws Exception {
    admin.run(
        "CREATE CATALOG leaving WITH (type = 'iceberg_rest', uri = '%s', token_env = 'LAKE_TOKEN', locations = '%s')"
            .formatted(lake.uri(), lake.template));
    createEmpty("deserted");
    try (Sql writer = cluster.connect()) {
      writer.run("BEGIN; INSERT INTO leaving.support.deserted VALUES (1, 'a')");
      admin.run("ALTER CATALOG leaving SET (uri = '%s/scratch')".formatted(lake.uri()));

      assertFails(writer, "COMMIT", "55000");
    }
    assertThat(admin.rows("TABLE lake.support.deserted")).isEmpty();
    admin.run("DROP CATALOG leaving");
  }

  /** Ours are the even keys. The rival's are odd, apart from its last. */
  @ParameterizedTest
  @CsvSource({
    "600000, 3, 1",
    "600000, 3, 1200000",
    "600000, 600000, 1",
    "600000, 600000, 1200000",
    "3, 10000001, 1",
    "3, 3, 6"
  })
  void anInsertOfWhatIsMissingConflictsOnlyOverAKeyAtAnySize(int ours, int theirs, int last)
      throws Exception {
    String table = "keys_%d_%d_%d".formatted(ours, theirs, last);
    String name = "lake.support." + table;
    admin.run("CREATE TABLE %s AS SELECT 0 AS id".formatted(name));
    try (Sql writer = cluster.connect()) {
      writer.run(
          "BEGIN; INSERT INTO %1$s SELECT k FROM generate_series(2, 2 * %2$d, 2) k WHERE NOT EXISTS (SELECT FROM %1$s WHERE id = k)"
              .formatted(name, ours));
      lake.catalog
          .loadTable(TableIdentifier.of("support", table))
          .updateSchema()
          .addColumn("note", Types.StringType.get())
          .commit();
      admin.run(
          "INSERT INTO %s (id) SELECT 2 * (k %% 1000) + 1 FROM generate_series(1, %d) k UNION ALL SELECT %d"
              .formatted(name, theirs, last));

      if (last % 2 == 0) {
        assertFails(writer, "COMMIT", "40001");
      } else {
        writer.run("COMMIT");
      }
    }
    assertThat(admin.number("SELECT count(*) FROM " + name))
        .isEqualTo(theirs + 2L + (last % 2 == 0 ? 0 : ours));
  }
}
