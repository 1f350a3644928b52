package dev.lanternfish.acceptance.catalogs;

import static dev.lanternfish.acceptance.catalogs.CatalogChecks.assertNotKept;
import static dev.lanternfish.acceptance.catalogs.CatalogChecks.rows;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.Minio;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading another engine's tables through its REST catalog. */
class IcebergCatalogTest {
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
    cluster =
        TestCluster.start(
                2,
                2,
                shape -> shape,
                Map.of(
                    "LAKE_CLIENT",
                    "reader:" + Lake.CLIENT_SECRET,
                    "LAKE_TOKEN",
                    Lake.TOKEN,
                    "WRONG_TOKEN",
                    "a-wrong-token",
                    "AWS_ENDPOINT_URL",
                    minio.endpoint().toString(),
                    "AWS_ACCESS_KEY_ID",
                    "stranger",
                    "AWS_SECRET_ACCESS_KEY",
                    "unknown-to-minio",
                    "AWS_EC2_METADATA_DISABLED",
                    "true"))
            .withModels(1_000);
    admin = cluster.connect();
    createCatalog("lake", "warehouse = 'prod', credential_env = 'LAKE_CLIENT'");
    admin.run("CREATE USER ana PASSWORD 'her-long-password'; GRANT USAGE ON MODEL small TO ana");
    ana =
        new Sql(
            DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "her-long-password"));
    lake.python(
        """
        for name in 'tickets granted viewed ruled moving racing expiring dropped planned'.split():
            make('support.' + name, {'id': [1, 2, 3], 'body': [f'{name} {n}' for n in range(3)]})
        make('eu.north.tickets', {'id': [9]})
        lake.create_table('support.empty', pa.schema([('id', pa.int64())]))""");
  }

  @AfterEach
  void heal() {
    lake.answer();
    cluster.gateway().configure(Map.of("stalled", false));
  }

  private static void createCatalog(String name, String options) throws SQLException {
    admin.run(catalogSql(name, options));
  }

  private static String catalogSql(String name, String options) {
    return "CREATE CATALOG %s WITH (type = 'iceberg_rest', uri = '%s', locations = '%s', %s)"
        .formatted(name, lake.uri(), lake.template, options);
  }

  private static void give(String table, Object... folders) throws SQLException {
    admin.run(
        "ALTER TABLE %s SET (locations = '%s')".formatted(table, Joiner.on(", ").join(folders)));
  }

  private static Path folder(String name) {
    return files.resolve("lake").resolve(name);
  }

  static String rows(Sql session, String query) throws SQLException {
    return session.rows(query).stream()
        .map(row -> String.join("|", row))
        .collect(Collectors.joining(" "));
  }

  @Test
  void tablesAreNamedInThreeParts() throws Exception {
    admin.run("CREATE SCHEMA support; CREATE TABLE support.tickets AS SELECT 2 AS id");

    assertThat(
            rows(
                admin,
                "SELECT lake.support.tickets.id, body FROM lake.support.tickets, support.tickets WHERE lake.support.tickets.id > support.tickets.id"))
        .isEqualTo("3|tickets 2");
    assertThat(rows(admin, "SELECT tickets.id FROM lake.eu.north.tickets")).isEqualTo("9");
    assertThat(rows(admin, "SELECT count(*) FROM lake.support.empty")).isEqualTo("0");
    for (String missing :
        List.of("lake.support.none", "lake.none.tickets", "lake.support.tickets.files")) {

      assertFails(admin, "SELECT * FROM " + missing, "42P01");
    }
    assertFails(admin, "TABLE none.support.tickets", "0A000")
        .hasMessageContaining("catalog \"none\" does not exist");
    assertFails(admin, "CREATE SCHEMA \"lake.support\"", "0A000");
  }

  @Test
  void randomHistoriesAndFiltersGiveTheRowsThatPyicebergReads() throws Exception {
    String cases =
        lake.python(
            """
        import random
        from pyiceberg.types import LongType
        random.seed(34)
        def rows(step):
            return {'id': list(range(step * 50, step * 50 + 50)), 'k': [random.choice([None, 0, 1, 2, 3]) for _ in range(50)]}
        for version in 1, 2:
            table = make(f'random.v{version}', rows(0), properties={'format-version': str(version)})
            for step in range(1, 7):
                if step == 3:
                    with table.update_spec() as spec: spec.add_identity('k')
                table.append(pa.table(rows(step)))
                table.delete(f'k = {random.randrange(4)} and id > {random.randrange(300)}')
            with table.update_schema() as change: change.rename_column('id', 'n')
            with table.update_schema() as change: change.add_column('id', LongType())
            for _ in range(12):
                tests = [f'k = {random.randrange(4)}', 'k is null', 'id is null', f'n < {random.randrange(350)}', f'n >= {random.randrange(350)}']
                where = random.choice([' and ', ' or ']).join(random.sample(tests, 2))
                found = sorted(table.scan(row_filter=where).to_arrow()['n'].to_pylist())
                print(f'SELECT n FROM lake.random.v{version} WHERE {where} ORDER BY n;', *found)""");

    List<String> lines = cases.lines().filter(line -> line.startsWith("SELECT")).toList();
    assertThat(lines).hasSize(24);
    for (String line : lines) {
      List<String> parts = Splitter.on(';').trimResults().splitToList(line);
      assertThat(rows(admin, parts.getFirst())).as(parts.getFirst()).isEqualTo(parts.getLast());
    }
  }

  @Test
  void readingNeedsAGrant() throws Exception {
    assertFails(ana, "SELECT * FROM lake.support.granted", "42501");
    assertFails(ana, "SELECT * FROM lake.support.none", "42501");
    assertFails(ana, "CREATE TEMP TABLE shape (LIKE lake.support.granted)", "42501");
    assertFails(admin, "GRANT SELECT ON lake.support.none TO ana", "42P01");

    admin.run("GRANT SELECT ON lake.support.granted TO ana");
    assertThat(rows(ana, "SELECT sum(id) FROM lake.support.granted")).isEqualTo("6");
    assertThat(
            rows(
                ana,
                "SELECT table_schema, table_name, column_name FROM information_schema.columns WHERE table_schema LIKE 'lake.%' ORDER BY ordinal_position"))
        .isEqualTo("lake.support|granted|id lake.support|granted|body");
    for (String forbidden :
        List.of(
            "GRANT SELECT ON lake.support.tickets TO ana",
            "ALTER TABLE lake.support.granted ALTER body RESET (models)",
            catalogSql("hers", "token_env = 'LAKE_TOKEN'"),
            "ALTER TABLE lake.support.granted SET (locations = '/tmp')",
            "ALTER TABLE lake.support.granted RESET (locations)",
            "ALTER CATALOG lake RESET (warehouse)",
            "DROP CATALOG lake")) {
      assertFails(ana, forbidden, "42501");
    }
    assertThat(rows(ana, "SELECT * FROM system.catalogs")).isEmpty();

    cluster.gateway().configure(Map.of("stalled", true));
    ana.run(
        "SUBMIT JOB hers AS CREATE TABLE hers AS SELECT ai_summarize(body) FROM lake.support.granted");
    lake.hang();
    admin.run("REVOKE SELECT ON lake.support.granted FROM ana");
    assertFails(ana, "WAIT FOR JOB hers", "42501");
    assertFails(ana, "SELECT * FROM lake.support.granted", "42501");
  }

  @Test
  void viewsFollowTheTable() throws Exception {
    admin.run(
        """
        CREATE VIEW recent AS SELECT id FROM lake.support.viewed WHERE id > 2;
        CREATE MATERIALIZED VIEW kept AS SELECT id, ai_summarize(body) FROM lake.support.viewed;
        GRANT SELECT ON recent TO ana""");
    lake.python(
        """
        table = lake.load_table('support.viewed')
        table.append(pa.table({'id': [4], 'body': ['more']})); table.delete('id = 1')
        with table.update_schema() as change: change.move_first('body')""");
    admin.run("REFRESH MATERIALIZED VIEW kept");

    assertThat(rows(ana, "SELECT * FROM recent ORDER BY 1")).isEqualTo("3 4");
    assertThat(rows(admin, "SELECT id FROM kept ORDER BY 1")).isEqualTo("2 3 4");
    assertThat(rows(admin, "SELECT pg_get_viewdef('recent')")).contains("FROM lake.support.viewed");
  }

  @Test
  void aColumnsModelsOutlastARenameAndANewTableOfThatName() throws Exception {
    admin.run("ALTER TABLE lake.support.ruled ALTER body SET (models = 'vectors')");
    admin.run("CREATE TABLE copied AS SELECT * FROM lake.support.ruled");
    assertFails(admin, "SELECT ai_summarize(body) FROM lake.support.ruled", "42501");
    assertFails(admin, "SELECT ai_summarize(body) FROM copied", "42501");
    assertThat(admin.rows("SELECT ai_embed(body) FROM lake.support.ruled")).hasSize(3);
    String rules =
        "SELECT column_name, models FROM system.column_models WHERE table_name = 'ruled'";
    assertThat(rows(admin, rules)).isEqualTo("body|{vectors}");

    lake.python(
        "lake.load_table('support.ruled').update_schema().rename_column('body', 'words').commit()");
    assertFails(admin, "SELECT ai_summarize(words) FROM lake.support.ruled", "42501");
    lake.python("lake.drop_table('support.ruled'); make('support.ruled', {'body': ['anew']})");
    assertFails(admin, "SELECT ai_summarize(body) FROM lake.support.ruled", "42501");

    admin.run("ALTER TABLE lake.support.ruled ALTER body RESET (models)");
    assertThat(admin.rows("SELECT ai_summarize(body) FROM lake.support.ruled")).hasSize(1);
    assertThat(rows(admin, rules)).isEmpty();
  }

  @Test
  void aJobKeepsItsSnapshotThroughATakeoverWhileTheCatalogHangs() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (var second = new Sql(cluster.nodes().connect(1))) {
      second.run(
          "SUBMIT JOB night AS CREATE TABLE digest AS SELECT id, ai_summarize(body) AS s FROM lake.support.moving");
    }
    lake.python(
        "lake.load_table('support.moving').overwrite(pa.table({'id': [7], 'body': ['later']}))");
    lake.hang();

    cluster.nodes().nodes(Member.Role.COORDINATOR).get(1).kill();
    cluster.gateway().configure(Map.of("stalled", false));
    admin.run("WAIT FOR JOB night");

    assertThat(rows(admin, "SELECT id FROM digest WHERE s IS NOT NULL ORDER BY 1"))
        .isEqualTo("1 2 3");
  }

  @Test
  void aJobThatLosesARaceKeepsItsSnapshot() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run(
        "CREATE TABLE raced AS SELECT id, 0 AS n, NULL::text AS s FROM generate_series(2, 4) id");
    admin.run(
        "SUBMIT JOB loser AS UPDATE raced SET s = ai_summarize(body) FROM lake.support.racing t WHERE t.id = raced.id");
    lake.python(
        "lake.load_table('support.racing').append(pa.table({'id': [4], 'body': ['later']}))");
    admin.run("UPDATE raced SET n = 1");
    cluster.gateway().configure(Map.of("stalled", false));
    admin.run("WAIT FOR JOB loser");

    assertThat(rows(admin, "SELECT id, n, s IS NULL FROM raced ORDER BY 1"))
        .isEqualTo("2|1|f 3|1|f 4|1|t");
  }

  @Test
  void aJobWhoseSnapshotHasExpiredSaysSo() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run(
        "SUBMIT JOB late AS CREATE TABLE late AS SELECT ai_summarize(body) FROM lake.support.expiring");
    admin.run("CANCEL JOB late");
    lake.python(
        """
        table = lake.load_table('support.expiring')
        old, tasks = table.current_snapshot(), table.scan().plan_files()
        table.overwrite(pa.table({'id': [7], 'body': ['later']}))
        table.maintenance.expire_snapshots().by_id(old.snapshot_id).commit()
        for path in old.manifest_list, *(task.file.file_path for task in tasks): table.io.delete(path)""");
    cluster.gateway().configure(Map.of("stalled", false));
    admin.run("RESUME JOB late");

    assertFails(admin, "WAIT FOR JOB late", "58P01")
        .hasMessageContainingAll("lake.support.expiring", "has expired");
    assertFails(admin, "SELECT * FROM late", "42P01");
  }

  @Test
  void aCatalogThatHangsDelaysOnlyItsOwnStatements() throws Exception {
    String listing = "SELECT count(*) > 0 FROM information_schema.columns";
    lake.hang();
    int before = lake.requests.get();
    try (Sql waiting = cluster.connect();
        var statement = waiting.connection().createStatement();
        Sql other = cluster.connect()) {
      var read = new FutureTask<>(() -> statement.execute("SELECT * FROM lake.support.tickets"));
      Thread.startVirtualThread(read);
      await().until(() -> lake.requests.get() > before);

      other.run("SET statement_timeout = '10s'");
      other.run("CREATE TABLE meanwhile AS SELECT 1 AS n");
      createCatalog("unlisted", "token_env = 'LAKE_TOKEN'");
      try (var lists = other.connection().createStatement()) {
        lists.execute(listing);
        assertThat(Joiner.on(' ').join(lists.getWarnings()))
            .containsOnlyOnce("may lack tables of catalog \"unlisted\"");
      }
      assertThat(read.isDone()).isFalse();

      statement.cancel();
      assertThatThrownBy(() -> read.get(10, TimeUnit.SECONDS))
          .hasMessageContaining("canceling statement");
    }
  }

  @Test
  void listingsFollowPagesAndNestedNamespaces() throws Exception {
    createCatalog("listed", "token_env = 'LAKE_TOKEN'");

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(
                        rows(
                            admin,
                            "SELECT table_schema, column_name FROM information_schema.columns WHERE table_schema LIKE 'listed.%' AND table_name = 'tickets' ORDER BY 1, 2"))
                    .isEqualTo("listed.eu.north|id listed.support|body listed.support|id"));
    var psql =
        new ProcessBuilder(
                TestCluster.tool("psql").toString(),
                "-X",
                "-c",
                "\\d \"listed.support\".tickets",
                "-c",
                "COPY listed.eu.north.tickets TO STDOUT")
            .redirectErrorStream(true);
    psql.environment().putAll(cluster.nodes().clientEnvironment(0));
    assertThat(psql.start().inputReader(UTF_8).readAllAsString())
        .containsPattern("body +\\| text")
        .endsWith("9\n");
  }

  @Test
  void droppingACatalogTakesItsGrantsAndViews() throws Exception {
    createCatalog("brief", "token_env = 'LAKE_TOKEN'");
    admin.run(
        "GRANT SELECT ON brief.support.dropped TO ana; CREATE VIEW over_brief AS TABLE brief.support.tickets");
    assertFails(admin, "DROP CATALOG brief", "2BP01");
    ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM brief.support.dropped");

    admin.run("DROP CATALOG brief CASCADE");
    createCatalog("brief", "token_env = 'LAKE_TOKEN'");

    assertFails(ana, "SELECT * FROM brief.support.dropped", "42501");
    ana.run("ROLLBACK");
    assertFails(ana, "SELECT * FROM brief.support.dropped", "42501");
    assertFails(admin, "SELECT * FROM over_brief", "42P01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO lake.support.tickets VALUES (4, '') RETURNING id",
        "UPDATE lake.support.tickets SET id = 1",
        "DELETE FROM lake.support.tickets",
        "MERGE INTO lake.support.tickets t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE",
        "TRUNCATE lake.support.tickets",
        "COPY lake.support.tickets FROM '/nowhere.csv'",
        "VACUUM lake.support.tickets",
        "DROP TABLE lake.support.tickets",
        "ALTER TABLE lake.support.tickets RENAME TO other",
        "ALTER TABLE lake.support.tickets OWNER TO ana",
        "COMMENT ON COLUMN lake.support.tickets.id IS 'x'",
        "CREATE TABLE lake.support.more (id int)",
        "CREATE MATERIALIZED VIEW lake.support.more AS SELECT 1",
        "CREATE VIEW lake.support.more AS SELECT 1",
        "CREATE SCHEMA lake.more",
        "SUBMIT JOB writing AS DELETE FROM lake.support.tickets",
        "GRANT UPDATE ON lake.support.tickets TO ana",
        "GRANT SELECT ON ALL TABLES IN SCHEMA lake.support TO ana"
      })
  void whatIsNotBuiltIsRefused(String statement) {
    assertFails(admin, statement, "0A000");
  }

  @Test
  void secretsAreNeitherSentAstrayNorKept() throws Exception {
    for (String options :
        List.of(
            "token_env = 'LANTERNFISH_SECRET'",
            "credential_env = 'AWS_SECRET_ACCESS_KEY'",
            "warehouse = 'env:LANTERNFISH_SECRET'",
            "token_env = '" + Lake.TOKEN + "'",
            "token = '" + Lake.TOKEN + "'")) {
      assertFails(admin, catalogSql("leaky", options), "22023").hasMessageNotContaining(Lake.TOKEN);
    }
    createCatalog("guarded", "token_env = 'UNSET'");
    String query = "SELECT count(*) FROM guarded.support.tickets";
    assertFails(admin, query, "28000").hasMessageContaining("UNSET");
    admin.run("ALTER CATALOG guarded SET (token_env = 'WRONG_TOKEN')");
    assertFails(admin, query, "28000").hasMessageContaining("unknown token ***");
    admin.run("ALTER CATALOG guarded SET (token_env = 'LAKE_TOKEN')");
    admin.run("SUBMIT JOB counted AS CREATE TABLE counted AS " + query + ", lake.support.empty");
    admin.run("WAIT FOR JOB counted");

    String[] secrets = {Lake.TOKEN, Lake.CLIENT_SECRET, "a-wrong-token"};
    assertThat(
            rows(admin, "SELECT * FROM system.catalogs")
                + rows(admin, "SELECT * FROM system.queries"))
        .contains("LAKE_TOKEN")
        .doesNotContain(secrets);
    assertNotKept(cluster, secrets);
  }

  @Test
  void anIssuedTokenThatTheCatalogRepeatsIsNotShown() {
    lake.refuse();

    assertFails(admin, "TABLE lake.support.tickets", "28000")
        .hasMessageContaining("unknown token *** *** ***");
  }

  @Test
  void privilegeFunctionsTakeANameOfThreeParts() throws Exception {
    createCatalog("asked", "token_env = 'LAKE_TOKEN'");
    admin.run("CREATE USER bo; GRANT SELECT ON asked.eu.north.tickets TO bo");
    String query = "SELECT has_table_privilege('%s', 'asked.eu.north.tickets', 'select')";

    assertThat(rows(admin, query.formatted("bo"))).isEqualTo("t");
    assertThat(rows(admin, query.formatted("ana"))).isEqualTo("f");
  }

  @Test
  void aTokenIsKeptUntilItIsRefused() throws Exception {
    admin.run("TABLE lake.support.tickets");
    int logins = lake.logins.get();
    admin.run("TABLE lake.support.tickets");
    assertThat(lake.logins).hasValue(logins);

    lake.expireTokens();

    assertThat(admin.rows("TABLE lake.support.tickets")).hasSize(3);
    assertThat(lake.logins).hasValueGreaterThan(logins);
  }

  @Test
  void aTableMayNotNameTheClustersOwnFiles() throws Exception {
    admin.run("CREATE TABLE private AS SELECT 1::bigint AS id");
    Path tables = Path.of(cluster.nodes().shape().orElseThrow().store().location(), "tables");
    Path stored =
        Streams.stream(MoreFiles.fileTraverser().breadthFirst(tables))
            .filter(file -> file.toString().endsWith(".parquet"))
            .findFirst()
            .orElseThrow();
    List<Path> paths =
        List.of(
            stored,
            Files.createSymbolicLink(files.resolve("link.parquet"), stored),
            Files.copy(
                stored,
                cluster
                    .nodes()
                    .nodes(Member.Role.WORKER)
                    .getFirst()
                    .dir()
                    .resolve("copy.parquet")));
    lake.python(
        """
        from pyiceberg.manifest import DataFile
        from pyiceberg.typedef import Record
        for n, path in enumerate('%s'.split(',')):
            table = make(f'astray.t{n}', {'id': [1]})
            file = DataFile.from_args(content=0, file_path=path, file_format='PARQUET', partition=Record(), record_count=1, file_size_in_bytes=os.path.getsize(path))
            file.spec_id = 0
            with table.transaction() as change, change.update_snapshot().fast_append() as append: append.append_data_file(file)"""
            .formatted(Joiner.on(',').join(paths)));

    for (int n = 0; n < paths.size(); n++) {
      assertFails(admin, "TABLE lake.astray.t" + n, "42501")
          .hasMessageContaining("lies in the store");
    }
  }

  @Test
  void filesAreReadAndWrittenWithTheKeysThatTheCatalogHandsOut() throws Exception {
    String secret = Minio.CREDENTIALS.get("AWS_SECRET_ACCESS_KEY");
    lake.tableConfigs.put(
        "remote", Map.of("s3.endpoint", minio.endpoint().toString(), "client.region", "us-east-1"));
    lake.credentials.put(
        "remote",
        Map.of(
            "s3.access-key-id",
            Minio.CREDENTIALS.get("AWS_ACCESS_KEY_ID"),
            "s3.secret-access-key",
            secret));
    lake.python(
        """
        lake.properties.update(%s | %s)
        make('support.remote', {'id': list(range(300_000))}, location='s3://%s/remote')"""
            .formatted(
                Json.MAPPER.writeValueAsString(lake.tableConfigs.get("remote")),
                Json.MAPPER.writeValueAsString(lake.credentials.get("remote")),
                Minio.BUCKET));

    admin.run("SUBMIT JOB fetched AS CREATE TABLE fetched AS TABLE lake.support.remote");
    admin.run("WAIT FOR JOB fetched");

    assertThat(rows(admin, "SELECT count(DISTINCT id) FROM fetched")).isEqualTo("300000");
    lake.tableConfigs.put("uploaded", lake.tableConfigs.get("remote"));
    lake.credentials.put("uploaded", lake.credentials.get("remote"));
    lake.locations.put("uploaded", "s3://%s/uploaded".formatted(Minio.BUCKET));
    admin.run("SUBMIT JOB uploaded AS CREATE TABLE lake.support.uploaded AS TABLE fetched");
    admin.run("WAIT FOR JOB uploaded");
    admin.run("INSERT INTO lake.support.uploaded VALUES (-1)");
    assertThat(rows(admin, "SELECT count(DISTINCT id) FROM lake.support.uploaded"))
        .isEqualTo("300001");
    assertNotKept(cluster, secret);
    createCatalog("own_keys", "token_env = 'LAKE_TOKEN', vended_credentials = 'off'");
    assertFails(admin, "SELECT sum(id) FROM own_keys.support.remote", "42501");
    give("own_keys.support.remote", "s3://%s/remote".formatted(Minio.BUCKET));
    assertFails(admin, "SELECT sum(id) FROM own_keys.support.remote", "58030")
        .hasMessageContaining("403");
  }

  @Test
  void aFileOutsideTheWarehouseNeedsAnAllowedLocation() throws Exception {
    Path exports = Files.createDirectory(files.resolve("exports"));
    lake.python(
        """
        pq.write_table(pa.table({'id': [2]}), '%1$s/private.parquet')
        make('support.importing', {'id': [1]}).add_files(['file://%1$s/private.parquet'])"""
            .formatted(exports));
    createCatalog("wider", "token_env = 'LAKE_TOKEN'");
    give("wider.support.importing", exports);

    assertThat(rows(admin, "SELECT sum(id) FROM wider.support.importing")).isEqualTo("3");
    String given = "SELECT * FROM system.table_locations WHERE catalog_name = 'wider'";
    assertThat(rows(admin, given)).isEqualTo("wider|support.importing|" + exports);
    assertThat(rows(ana, given)).isEmpty();
    assertFails(admin, "SELECT sum(id) FROM lake.support.importing", "42501")
        .hasMessageContaining("ALTER TABLE lake.support.importing SET (locations");
    admin.run("ALTER TABLE wider.support.importing RESET (locations)");
    awaitRefusal("SELECT sum(id) FROM wider.support.importing");
    admin.run("DROP CATALOG wider");
  }

  /** Each node keeps what it knows of folders for 5 s. */
  private static void awaitRefusal(String query) {
    await().untilAsserted(() -> assertFails(admin, query, "42501"));
  }

  @Test
  void withoutATemplateNoFileIsReadOrWritten() throws Exception {
    createCatalog("bare", "token_env = 'LAKE_TOKEN'");
    admin.run("ALTER CATALOG bare RESET (locations)");

    assertFails(admin, "TABLE bare.support.tickets", "42501")
        .hasMessageContaining("ALTER CATALOG bare SET (locations");
    assertFails(admin, "CREATE TABLE bare.support.more AS SELECT 1 AS id", "42501");

    admin.run("ALTER CATALOG bare SET (locations = '%s')".formatted(lake.template));
    assertThat(admin.rows("TABLE bare.support.tickets")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CATALOG lake SET (locations = 'warehouse')",
        "CATALOG lake SET (locations = 's3://lake/imports')",
        "CATALOG lake SET (locations = 's3://lake/{table}')",
        "CATALOG lake SET (locations = 's3://lake/{namespace}_{table}')",
        "CATALOG lake SET (locations = 's3://lake/{namespace}/../{table}')",
        "CATALOG lake SET (locations = '/a/{namespace}/{table}, /a/hr/{namespace}/{table}')",
        "TABLE lake.support.tickets SET (locations = 's3://lake/{namespace}/{table}')",
        "TABLE lake.support.tickets SET (locations = 'imports')",
        "TABLE lake.support.tickets SET (location = '/imports')"
      })
  void locationsThatDoNotSayWhoseAFolderIsAreRefused(String change) {
    assertFails(admin, "ALTER " + change, "22023");
  }

  @Test
  void whateverAWriterPutsInMetadataNoOtherTablesFileIsRead() throws Exception {
    createCatalog("owned", "token_env = 'LAKE_TOKEN'");
    String script = Resources.toString(Resources.getResource("foreign-files.py"), UTF_8);
    List<String> steps =
        lake.python("seed = %d\n%s".formatted(Long.getLong("seed", 1), script))
            .lines()
            .filter(line -> line.contains(" -> "))
            .toList();

    assertThat(steps).hasSizeGreaterThan(60);
    for (String step : steps) {
      List<String> parts = Splitter.on(" -> ").splitToList(step);
      String expected = parts.getLast();
      if (expected.equals("done")) {
        admin.run(parts.getFirst());
      } else if (expected.startsWith("refuses ")) {
        assertFails(admin, parts.getFirst(), "42501")
            .hasMessageContaining(expected.substring("refuses ".length()));
      } else {
        assertThat(rows(admin, parts.getFirst())).as(step).isEqualTo(expected);
      }
    }
  }

  @Test
  void aTableThatIsMadeAgainElsewhereGetsItsOwnKeys() throws Exception {
    String submit = "SUBMIT JOB reborn AS INSERT INTO lake.support.reborn VALUES (1)";
    var name = TableIdentifier.of("support", "reborn");
    BiConsumer<String, String> place =
        (folder, secret) -> {
          lake.locations.put("reborn", "s3://%s/%s".formatted(Minio.BUCKET, folder));
          lake.catalog.dropTable(name, false);
          lake.catalog.createTable(
              name, new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())));
          lake.credentials.put(
              "reborn",
              Map.of(
                  "s3.access-key-id",
                  Minio.CREDENTIALS.get("AWS_ACCESS_KEY_ID"),
                  "s3.secret-access-key",
                  secret,
                  "s3.endpoint",
                  minio.endpoint().toString(),
                  "client.region",
                  "us-east-1"));
        };
    place.accept("first", "no-good-for-the-second");
    assertFails(admin, submit, "58030").hasMessageContaining("403");

    place.accept("second", Minio.CREDENTIALS.get("AWS_SECRET_ACCESS_KEY"));
    admin.run(submit);
    admin.run("WAIT FOR JOB reborn");

    assertThat(rows(admin, "TABLE lake.support.reborn")).isEqualTo("1");
  }

  @Test
  void aCopyOfOurTableWithItsPropertiesKeepsItsOwnTypes() throws Exception {
    admin.run(
        "CREATE TABLE original AS SELECT 0 AS gone, 1.5 AS total, '007' AS code; ALTER TABLE original DROP gone; GRANT SELECT ON original TO ana");
    lake.python(
        """
        login = {'type': 'basic', 'basic': {'username': 'ana', 'password': 'her-long-password'}}
        ours = RestCatalog('ours', uri='http://127.0.0.1:%d/iceberg', auth=login).load_table('public.original')
        lake.create_table('support.imitation', ours.schema(), properties=ours.properties).append(ours.scan().to_arrow())"""
            .formatted(cluster.nodes().nodes().getFirst().status().httpPort()));

    admin.run("INSERT INTO lake.support.imitation VALUES ('2', '008')");

    assertThat(rows(admin, "SELECT code FROM lake.support.imitation ORDER BY 1"))
        .isEqualTo("007 008");
  }

  @Test
  void aFilterSkipsNoFileOfDatesThatHaveBecomeTimestamps() throws Exception {
    Path file = files.resolve("promoted.metadata.json");
    Files.writeString(
        file,
        lake.python(
            """
        import copy, datetime, json
        table = json.loads(make('support.promoted', {'day': [datetime.date(2026, 5, 1)]}).metadata.model_dump_json())
        later = copy.deepcopy(table['schemas'][0]) | {'schema-id': 1}
        later['fields'][0]['type'] = 'timestamp'
        table['schemas'].append(later)
        print(json.dumps(table | {'format-version': 3, 'next-row-id': 0, 'current-schema-id': 1}))"""));

    assertFails(
        admin,
        "SELECT count(*) FROM read_iceberg('%s') WHERE day > '2026-01-01'".formatted(file),
        "42804");
  }

  @Test
  void aTableWhoseCatalogMustPlanItsScansIsNotRead() {
    lake.tableConfigs.put("planned", Map.of("scan-planning-mode", "server"));

    assertFails(admin, "TABLE lake.support.planned", "0A000");
  }

  @Test
  void aZeroCharacterIsReplacedOnlyWhereTheLossWasAccepted() throws Exception {
    Path file = files.resolve("zeros.metadata.json");
    Files.writeString(
        file,
        lake.python(
            """
        make('support.zeros', {'body': ['a' + chr(0)]})
        print(lake.load_table('support.zeros').metadata.model_dump_json())"""));
    createCatalog("zeros", "token_env = 'LAKE_TOKEN'");
    admin.run("CREATE TABLE exact () WITH (external_location = '%s')".formatted(file));
    admin.run("CREATE TABLE near () WITH (external_location = '%s', lossy = true)".formatted(file));
    assertFails(admin, "TABLE zeros.support.zeros", "22021").hasMessageContaining("lossy = true");
    assertFails(admin, "TABLE exact", "22021");

    admin.run("ALTER CATALOG zeros SET (lossy = true); ALTER TABLE exact SET (lossy = true)");

    for (String table : List.of("zeros.support.zeros", "exact", "near")) {
      assertThat(rows(admin, "TABLE " + table)).isEqualTo("a\uFFFD");
    }
  }

  @Test
  void aTableGivesNoFileOfAnotherInItsWarehouse() throws Exception {
    lake.python(
        """
        make('support.payroll', {'id': [2]})
        borrower = make('support.borrower', {'id': [1]})
        with borrower.transaction() as change, change.update_snapshot().fast_append() as append:
            for task in lake.load_table('support.payroll').scan().plan_files():
                append.append_data_file(task.file)""");
    admin.run("GRANT SELECT ON lake.support.borrower TO ana");
    try {
      assertFails(ana, "SELECT sum(id) FROM lake.support.borrower", "42501");
      assertThat(rows(admin, "SELECT sum(id) FROM lake.support.payroll")).isEqualTo("2");
      assertFails(ana, "SELECT sum(id) FROM lake.support.borrower", "42501");

      createCatalog("sharing", "token_env = 'LAKE_TOKEN'");
      give("sharing.support.borrower", folder("support/payroll"));
      assertThat(rows(admin, "SELECT sum(id) FROM sharing.support.borrower")).isEqualTo("3");
      assertFails(admin, "SELECT sum(id) FROM sharing.support.payroll", "42501");
      give("sharing.support.payroll", folder("support/payroll"));
      assertThat(rows(admin, "SELECT sum(id) FROM sharing.support.payroll")).isEqualTo("2");
      admin.run("DROP CATALOG sharing");
    } finally {
      admin.run("REVOKE SELECT ON lake.support.borrower FROM ana");
    }
  }

  @Test
  void aRepeatableSampleDrawsFilesOfOneNameApart() throws Exception {
    lake.python(
        """
        import os
        shops = lake.create_table('support.shops', pa.schema([('shop', pa.int64()), ('n', pa.int64())]))
        for shop in 1, 2:
            folder = os.path.join('/', shops.location().removeprefix('file:').lstrip('/'), 'data', str(shop))
            os.makedirs(folder)
            pq.write_table(pa.table({'shop': [shop] * 200, 'n': list(range(200))}), folder + '/part-0.parquet')
            shops.add_files([f'file://{folder}/part-0.parquet'])""");
    String drawn =
        "SELECT array_agg(n ORDER BY n) FROM lake.support.shops TABLESAMPLE BERNOULLI (10) REPEATABLE (1) GROUP BY shop";

    assertThat(admin.rows(drawn)).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aFirstLoadUnderRepeatableReadSeesATableAsItIsAfterTheListing() throws Exception {
    lake.python("make('support.joined', {'id': [1]})");
    Path drop = Files.createDirectories(files.resolve("drop"));
    Files.writeString(drop.resolve("1.csv"), "id\n1");
    admin.run("CREATE TABLE loaded (id int)");
    String load =
        "INSERT INTO loaded SELECT id FROM lake.support.joined JOIN read_csv(%s, only_new => true, may_drop_rows => true) USING (id)"
            .formatted(Sql.literal(drop));
    try (var connection = cluster.nodes().connect(0);
        var statement = connection.prepareStatement(load)) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      try (var begin = connection.createStatement()) {
        begin.execute("SET LOCAL statement_timeout = 0");
      }
      // Describing it takes the first look at the table.
      assertThat(statement.getParameterMetaData().getParameterCount()).isZero();
      lake.python("lake.load_table('support.joined').append(pa.table({'id': [2]}))");
      Files.writeString(drop.resolve("2.csv"), "id\n2");

      assertThat(statement.executeUpdate()).isEqualTo(2);
    }
  }

  @Test
  void aTableGivesNoFileOfOneThatLiesInItsFolder() throws Exception {
    lake.python(
        """
        inner = make('nest.outer.inner', {'id': [2]})
        make('nest.outer', {'id': [1]}).add_files([task.file.file_path for task in inner.scan().plan_files()])""");

    assertFails(admin, "SELECT sum(id) FROM lake.nest.outer", "42501");
  }

  @Test
  void aMovedTableKeepsTheFilesInItsFormerFolder() throws Exception {
    lake.python("make('support.mover', {'id': [1]})");
    var table = lake.catalog.loadTable(TableIdentifier.of("support", "mover"));
    table.updateLocation().setLocation(table.location() + "_moved").commit();

    assertThat(rows(admin, "SELECT sum(id) FROM lake.support.mover")).isEqualTo("1");
  }

  @Test
  void aTableGivesNoFileThatAnotherHasImported() throws Exception {
    lake.python(
        """
        first = make('support.importer', {'id': [1]})
        path = first.location().removesuffix('importer') + 'imports/1.parquet'
        os.makedirs(os.path.dirname(path.removeprefix('file://')))
        pq.write_table(pa.table({'id': [2]}), path)
        first.add_files([path])
        make('support.follower', {'id': [1]}).add_files([path])""");

    assertFails(admin, "SELECT sum(id) FROM lake.support.follower", "42501");
    give("lake.support.importer", folder("support/imports"));
    assertThat(rows(admin, "SELECT sum(id) FROM lake.support.importer")).isEqualTo("3");
    assertFails(admin, "SELECT sum(id) FROM lake.support.follower", "42501");
  }

  @Test
  void aRenamedTableIsGivenTheFoldersOfItsDataAndMetadata() throws Exception {
    lake.python(
        """
        home = make('support.anchor', {'id': [0]}).location().removesuffix('anchor')
        make('support.choosy', {'id': [1]}, properties={
            'write.metadata.path': home + 'choosy/meta', 'write.data.path': home + 'choosy-data'})
        lake.rename_table('support.choosy', 'support.chosen')""");

    assertFails(admin, "SELECT sum(id) FROM lake.support.chosen", "42501");

    give("lake.support.chosen", folder("support/choosy"), folder("support/choosy-data"));

    assertThat(rows(admin, "SELECT sum(id) FROM lake.support.chosen")).isEqualTo("1");
  }
}
