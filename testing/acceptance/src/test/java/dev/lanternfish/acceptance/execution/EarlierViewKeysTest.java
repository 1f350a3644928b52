package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Materialized views whose random answers about files have the keys that 0.4.0 gave them. */
@Timeout(120)
class EarlierViewKeysTest {
  private static final List<String> NEWER_FIELDS = List.of("byPath", "knownByName");

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = off");
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
  }

  @Test
  void aRenamedViewKeepsItsAnswersThoughItsSuccessorIsRefreshedFirst() throws Exception {
    createEarlierView("quips");
    sql.run("ALTER MATERIALIZED VIEW quips RENAME TO former_quips");
    sql.run("CREATE MATERIALIZED VIEW quips AS SELECT 1 AS n");
    removeNewerFields();

    sql.run("REFRESH MATERIALIZED VIEW quips");

    assertThat(callsOf("REFRESH MATERIALIZED VIEW former_quips")).isZero();
  }

  @Test
  @KnownBug("Z4464")
  void aNewViewOfTheNameGetsNoAnswerThatWasReplaced() throws Exception {
    String create = createEarlierView("puns");
    var replaced = sql.rows("SELECT answer FROM puns");
    cluster.gateway().configure(Map.of("answer_tokens", 30));
    sql.run("SET model_cache = 'off'; REFRESH MATERIALIZED VIEW puns; RESET model_cache");
    sql.run("DROP MATERIALIZED VIEW puns");

    sql.run(create);

    assertThat(sql.rows("SELECT answer FROM puns")).doesNotContainAnyElementsOf(replaced);
  }

  /** Returns the statement that makes it. */
  private String createEarlierView(String name) throws SQLException {
    Path file = cluster.dir().resolve(name + ".parquet");
    sql.run("COPY (SELECT generate_series(1, 3) AS n) TO '%s' (FORMAT parquet)".formatted(file));
    String create =
        "CREATE MATERIALIZED VIEW %s AS SELECT ai_complete('Tell a joke', model => 'sampler') AS answer FROM read_parquet('%s')"
            .formatted(name, file);
    sql.run(create + " WITH NO DATA");
    removeNewerFields();
    assertThat(callsOf("REFRESH MATERIALIZED VIEW " + name)).isEqualTo(3);
    removeNewerFields();
    return create;
  }

  private long callsOf(String statement) throws SQLException {
    long before = rig.calls();
    sql.run(statement);
    return rig.calls() - before;
  }

  private static void removeNewerFields() {
    new Catalog(new DirectoryStore(cluster.dir().resolve("store")))
        .commit(
            snapshot -> {
              Change change = Change.NONE;
              for (var entry : snapshot.list("", JsonNode.class).entrySet()) {
                JsonNode earlier = entry.getValue().deepCopy();
                for (String field : NEWER_FIELDS) {
                  earlier.findParents(field).forEach(owner -> ((ObjectNode) owner).remove(field));
                }
                if (!earlier.equals(entry.getValue())) {
                  change = change.put(entry.getKey(), earlier);
                }
              }
              return change;
            });
  }
}
