package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.calls.answers.SyntheticAnswers;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Verification;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of stored file is damaged or removed while the cluster is down. */
@Timeout(300)
class DamageTest {
  private static final List<String> TABLE_FILES = List.of(".parquet", "-m0", "-snap-", ".json");
  private static final String ASK =
      "SELECT n, ai_summarize('text ' || n) FROM generate_series(1, 50) n ORDER BY n";
  private static final String RANDOM = ASK.replace("|| n)", "|| n, model => 'warm')");

  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1).withModels(500);
  private final Path root = cluster.dir().resolve("store");
  private final ObjectStore store = new DirectoryStore(root);

  private enum Harm {
    FLIPPED,
    CUT,
    REMOVED
  }

  private String harm(String key, Harm harm) {
    byte[] content = store.get(key).orElseThrow();
    content[content.length / 2] ^= 4;
    switch (harm) {
      case FLIPPED -> store.replace(key, content);
      case CUT -> store.replace(key, Arrays.copyOf(content, content.length / 2));
      case REMOVED -> store.delete(key);
    }
    return key;
  }

  private List<String> keys(String prefix) {
    return store.list(prefix).stream().map(ObjectStore.Listed::key).toList();
  }

  @Test
  void damageIsNamedAndHarmsNothingElse() throws Exception {
    Map<String, Runnable> harms = new TreeMap<>();
    Map<String, String> fileOfTable = new TreeMap<>();
    List<List<String>> answers;
    try (Sql sql = cluster.connect()) {
      // The audit trail would add files of its own.
      sql.run("ALTER SYSTEM SET audit_retention = 0");
      answers = sql.rows(ASK);
      sql.run("SELECT ai_embed('text')");
      sql.run("CREATE TABLE sound AS SELECT 42 AS n");
      for (String kind : TABLE_FILES) {
        for (Harm harm : Harm.values()) {
          String table = "t" + harms.size();
          List<String> before = keys("tables/");
          sql.run("CREATE TABLE " + table + " AS SELECT generate_series(1, 100) AS n");
          // Of two metadata files, the longer is the one with the rows.
          String key =
              store.list("tables/").stream()
                  .filter(file -> !before.contains(file.key()) && file.key().contains(kind))
                  .max(Comparator.comparingLong(ObjectStore.Listed::size))
                  .orElseThrow()
                  .key();
          fileOfTable.put(table, key);
          harms.put(table, () -> harm(key, harm));
        }
      }
      sql.run("SET max_model_calls = 0");
      sql.run("SUBMIT JOB stuck AS CREATE TABLE stuck AS SELECT ai_summarize('' || n) FROM sound");
      assertThatThrownBy(() -> sql.run("WAIT FOR JOB stuck"))
          .hasMessageContaining("max_model_calls");
      for (int n = 0; keys("catalog/checkpoints/").size() < 2; n++) {
        sql.run("COMMENT ON TABLE sound IS 'revision " + n + "'");
      }
    }
    cluster.nodes().down();
    Cli.succeed("verify", "--store=" + root);

    harms.values().forEach(Runnable::run);
    List<String> named = new ArrayList<>(fileOfTable.values());
    named.add(harm(keys("catalog/checkpoints/").getLast(), Harm.CUT));
    String bookmark = harm(keys("catalog/bookmarks/").getLast(), Harm.FLIPPED);
    named.add(bookmark);
    named.add(harm(keys("vector-spaces/").getFirst(), Harm.FLIPPED));
    keys("answers/").forEach(key -> named.add(harm(key, Harm.CUT)));
    MoreFiles.deleteRecursively(cluster.dir().resolve("nodes"));
    Cli verify = Cli.run("verify", "--store=" + root);
    assertThat(verify.exitCode()).isOne();
    assertThat(verify.output()).contains(named).contains(named.size() + " missing or damaged");

    String entry = keys("catalog/log/").getLast();
    byte[] sound = store.get(entry).orElseThrow();
    for (Harm harm : List.of(Harm.FLIPPED, Harm.REMOVED)) {
      harm(entry, harm);
      assertThatThrownBy(() -> cluster.nodes().up()).hasMessageContaining(entry);
    }
    store.replace(entry, sound);
    ObjectStore.Cell head = store.cell("catalog/head").orElseThrow();
    store.delete("catalog/head");
    store.delete("catalog/head-next");
    assertThatThrownBy(() -> cluster.nodes().up()).hasMessageContaining("catalog/head");
    store.swap("catalog/head", null, head.value());
    harm(keys("keeper/0").getLast(), Harm.CUT);

    cluster.nodes().up();
    try (Sql sql = cluster.connect()) {
      fileOfTable.forEach(
          (table, key) ->
              assertThatThrownBy(() -> sql.run("SELECT sum(n) FROM " + table))
                  .hasMessageContaining(key));
      assertThatThrownBy(
              () -> sql.run("RESET max_model_calls; RESUME JOB stuck; WAIT FOR JOB stuck"))
          .hasMessageContaining(bookmark);
      assertThat(sql.rows(ASK)).isEqualTo(answers);
      assertThat(
              sql.rows("SELECT table_name FROM information_schema.columns WHERE column_name = 'n'"))
          .contains(List.of("sound"));
      sql.run("SELECT * FROM pg_class; SELECT * FROM pg_attribute; SELECT * FROM system.relations");
      sql.run("VACUUM sound RETAIN '0 hours'");
      for (String table : fileOfTable.keySet()) {
        sql.run("ALTER TABLE " + table + " RENAME TO broken");
        sql.run("DROP TABLE broken");
      }
      sql.run("DROP JOB stuck");
      assertThat(sql.number("SELECT n FROM sound")).isEqualTo(42);
    }
  }

  /** These are made again, so the first damage that is met is named, or costs only time. */
  @Test
  void whatAJobOrAProxyHasStoredIsMadeAgain() throws Exception {
    cluster.gateway().configure(Map.of("difficulty", 0.01));
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER GATEWAY main SET (requests_per_second = 20000)");
      sql.run("CREATE TABLE numbers AS SELECT generate_series(1, 50) AS n");
      for (Harm harm : Harm.values()) {
        String rows = stopAfterStaging(sql, "rows_" + harm) + "rows-";
        keys(rows).forEach(key -> harm(key, harm));
        assertThatThrownBy(
                () -> sql.run("RESUME JOB rows_%1$s; WAIT FOR JOB rows_%1$s".formatted(harm)))
            .hasMessageContaining(rows);
        harm(keys(stopAfterStaging(sql, "pieces_" + harm) + "pieces-").getFirst(), harm);

        for (String job : List.of("rows_" + harm, "pieces_" + harm)) {
          sql.run("RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(job));
          assertThat(sql.rows("SELECT count(DISTINCT answer), sum(n) FROM " + job))
              .containsExactly(List.of("50", "1275"));
        }
      }

      var tickets =
          new Tickets(
              20_000, 3, Tickets.previousMonth(), 1, 0, Tickets.Placement.NATURAL, false, 150);
      OvernightJob.load(sql, OvernightJob.writeFiles(tickets, cluster.dir().resolve("tickets")));
      String guessed =
          "SELECT count(*) FROM tickets WHERE ai_source(ai_classify(body, ARRAY['a', 'b', 'c'], agreement => 0.9)) = 'proxy'";
      assertThat(sql.number(guessed)).isPositive();
      String proxy = harm(keys("proxies/").getFirst(), Harm.CUT);
      assertThat(sql.number(guessed)).isPositive();
      assertThat(keys("proxies/")).isNotEmpty().doesNotContain(proxy);
    }
  }

  /** Returns the job's folder. */
  private String stopAfterStaging(Sql sql, String job) throws SQLException {
    sql.run("SET max_model_calls = 0");
    sql.run(
        "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT n, ai_summarize('%1$s ' || count(*) || n) AS answer FROM numbers GROUP BY n"
            .formatted(job));
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB " + job))
        .hasMessageContaining("max_model_calls");
    sql.run("RESET max_model_calls");
    String id =
        sql.rows("SELECT query_id FROM system.jobs WHERE name = lower('" + job + "')")
            .getFirst()
            .getFirst();
    return "jobs/" + id + "/";
  }

  @Test
  void aMissingFileOfAnswersIsNamed() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(ASK);
    }
    cluster.nodes().down();
    String missing = harm(keys("answers/").getFirst(), Harm.REMOVED);

    assertThat(Cli.run("verify", "--store=" + root).output()).contains(missing);
  }

  @Test
  void aMissingRunFailsCallsUntilItIsRestoredOrTheCacheIsCleared() throws Exception {
    List<List<String>> answers;
    try (Sql sql = cluster.connect()) {
      answers = sql.rows(ASK);
    }
    cluster.nodes().down();
    while (keys("answers/v2/").stream().allMatch(key -> key.endsWith(".manifest"))) {
      new SyntheticAnswers(store).add(1, true);
    }
    String run = keys("answers/v2/").getLast();
    byte[] whole = store.get(run).orElseThrow();
    store.delete(run);

    cluster.nodes().up();
    try (Sql sql = cluster.connect()) {
      assertThatThrownBy(() -> sql.run(ASK))
          .hasMessageContaining(run)
          .hasFieldOrPropertyWithValue("SQLState", "58P01");
      store.put(run, whole);
      sql.run("SET max_model_calls = 0");
      assertThat(sql.rows(ASK)).isEqualTo(answers);
    }
    cluster.nodes().down();
    store.delete(run);

    cluster.nodes().up();
    try (Sql sql = cluster.connect()) {
      assertThatThrownBy(() -> sql.run(ASK))
          .hasMessageContainingAll("CLEAR MODEL CACHE", "delete every .manifest");
      sql.run("CLEAR MODEL CACHE");
      assertThat(sql.rows(ASK)).hasSameSizeAs(answers);
    }
  }

  private void wipeWorker() throws Exception {
    LocalNode worker = cluster.nodes().nodes(Member.Role.WORKER).getFirst();
    worker.kill();
    MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "SUBMIT JOB j AS %s; WAIT FOR JOB j"})
  void aViewsRandomAnswersOutliveTheWorkerThatHasJustBoughtThem(String way) throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
      sql.run(way.formatted("CREATE MATERIALIZED VIEW v AS " + RANDOM));
      wipeWorker();
      cluster.nodes().up();

      sql.run("SET max_model_calls = 0; REFRESH MATERIALIZED VIEW v");
      assertThat(sql.number("SELECT count(ai_summarize) FROM v")).isEqualTo(50);
    }
  }

  @Test
  void aViewReplacesNoRandomAnswerWhoseFileIsLost() throws Exception {
    String refresh = "REFRESH MATERIALIZED VIEW v";
    List<List<String>> rows;
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
      sql.run("CREATE MATERIALIZED VIEW v AS " + RANDOM);
      rows = sql.rows("TABLE v ORDER BY n");
    }
    cluster.nodes().down();
    String file =
        store.list("answers/v1/").stream()
            .max(Comparator.comparingLong(ObjectStore.Listed::size))
            .orElseThrow()
            .key();
    byte[] whole = store.get(file).orElseThrow();

    for (Harm harm : List.of(Harm.CUT, Harm.REMOVED)) {
      harm(file, harm);
      wipeWorker();
      cluster.nodes().up();
      try (Sql sql = cluster.connect()) {
        sql.run("SET max_model_calls = 0");
        assertThatThrownBy(() -> sql.run(refresh)).as("%s", harm).hasMessageContaining(file);
        store.replace(file, whole);
        sql.run(refresh);
        assertThat(sql.rows("TABLE v ORDER BY n")).isEqualTo(rows);
      }
      cluster.nodes().down();
    }

    keys("answers/").forEach(store::delete);
    wipeWorker();
    cluster.nodes().up();
    try (Sql sql = cluster.connect()) {
      sql.run("SET max_model_calls = 0");
      assertThatThrownBy(() -> sql.run(refresh)).hasMessageContaining("lost all their files");
      sql.run(refresh + " KEEP ANSWERS; " + refresh);
      assertThat(sql.rows("TABLE v ORDER BY n")).isEqualTo(rows);
    }
  }

  @Test
  void aBackupDoesNotMissASegmentThatCameAndWentBetweenItsListings() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(ASK);
    }
    cluster.nodes().down();
    ObjectStore seen =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("list") && arguments[0].equals("answers/v1/")
                    ? List.of()
                    : method.invoke(store, arguments));
    ObjectStore backup = new DirectoryStore(cluster.dir().resolve("backup"));

    Backup.run(seen, backup, StoreLayout.CURRENT);

    assertThat(Verification.of(backup, StoreLayout.CURRENT).problems()).isEmpty();
  }
}
