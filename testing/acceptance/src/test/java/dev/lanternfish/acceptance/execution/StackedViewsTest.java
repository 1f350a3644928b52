package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a view asks only about the rows that the lower view has gained. */
@Timeout(300)
class StackedViewsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private final Sql sql = cluster.connect();

  StackedViewsTest() throws Exception {
    sql.run(
        """
        SET model_hedging = off;
        DROP TABLE IF EXISTS notes, teams CASCADE;
        CREATE MODEL IF NOT EXISTS warm WITH (gateway = 'main', name = 'quill-small', temperature = 0.7);
        CREATE TABLE teams AS SELECT n AS team, 'team ' || n AS title FROM generate_series(0, 3) n;
        CREATE TABLE notes AS SELECT n AS id, n % 4 AS team, 'note ' || n % 50 AS body, 0 AS seen FROM generate_series(1, 120) n""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AS SELECT body, title FROM notes JOIN teams USING (team)",
        "WITH (partitioning = 'team') AS SELECT body, team FROM notes JOIN teams USING (team)",
        "AS SELECT max(body) AS body, id / 3 AS lot FROM notes GROUP BY 2",
        "AS WITH joined AS (SELECT body, title FROM notes JOIN teams USING (team)) TABLE joined",
        "AS SELECT body, nullif(team, 1) FROM notes ORDER BY id",
        // Large enough to have rows marked as deleted.
        "AS SELECT body, id, ai_embed(body || id) FROM notes"
      })
  void randomHistoriesBuyOnlyTheNewRows(String lower) throws Exception {
    long seed = Long.getLong("seed", lower.hashCode());
    var random = new Random(seed);
    sql.run("SET small_table_rows = " + (random.nextBoolean() ? 10 : 10_000));
    sql.run("CREATE MATERIALIZED VIEW lower " + lower);
    sql.run("CREATE MATERIALIZED VIEW middle AS SELECT body FROM lower");
    sql.run(
        "CREATE MATERIALIZED VIEW upper AS SELECT body, ai_complete(body, model => 'warm') FROM middle");
    List<String> history = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("rounds", 5); round++) {
      Multiset<List<String>> before = HashMultiset.create(sql.rows("TABLE lower"));
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        history.add(change(random));
        sql.run(history.getLast());
      }
      if (round == 3) {
        history.add("the refreshes' records are lost, as in a restore");
        try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
          store.list("views/pieces-").forEach(file -> store.delete(file.key()));
        }
      }
      String refresh = "REFRESH MATERIALIZED VIEW lower";
      sql.run(
          random.nextInt(3) == 0
              ? "SUBMIT JOB j AS " + refresh + "; WAIT FOR JOB j; DROP JOB j"
              : refresh);
      long calls = rig.calls();
      sql.run("REFRESH MATERIALIZED VIEW middle; REFRESH MATERIALIZED VIEW upper");

      String step = "seed %d, after %s".formatted(seed, history);
      assertThat(sql.rows("SELECT body FROM upper"))
          .as(step)
          .containsExactlyInAnyOrderElementsOf(sql.rows("SELECT body FROM lower"));
      List<List<String>> after = sql.rows("TABLE lower");
      assertThat(rig.calls() - calls)
          .as(step)
          .isEqualTo(Multisets.difference(HashMultiset.create(after), before).size());
      assertThat(after)
          .as(step)
          .containsExactlyInAnyOrderElementsOf(sql.rows(lower.substring(lower.indexOf("AS ") + 3)));
    }
  }

  private static String change(Random random) {
    String some = "id %% %d = %d".formatted(20 + random.nextInt(40), random.nextInt(9));
    return switch (random.nextInt(10)) {
      case 0 -> "INSERT INTO notes SELECT * FROM notes WHERE " + some;
      case 1 -> "UPDATE notes SET body = body || '!' WHERE " + some;
      case 2, 3 -> "UPDATE notes SET seen = seen + 1 WHERE " + some;
      case 4, 5 -> "DELETE FROM notes WHERE " + some;
      case 6 -> "INSERT INTO teams VALUES (%d, 'new')".formatted(random.nextInt(12));
      case 7 -> "OPTIMIZE notes; OPTIMIZE teams";
      case 8 -> "OPTIMIZE lower";
      default -> "SET TIME ZONE " + random.nextInt(12);
    };
  }

  @Test
  void aRowThatWasMarkedAndLivesOnStaysInTheUpperView() throws Exception {
    sql.run(
        """
        INSERT INTO notes SELECT n, 0, md5('a' || n) || md5('b' || n), 0 FROM generate_series(121, 50000) n;
        CREATE MATERIALIZED VIEW lower AS SELECT id, body FROM notes;
        CREATE MATERIALIZED VIEW upper AS SELECT id FROM lower""");
    for (String change :
        List.of("UPDATE notes SET seen = 1 WHERE id = 500", "DELETE FROM notes WHERE id = 501")) {
      sql.run(change + "; REFRESH MATERIALIZED VIEW lower; REFRESH MATERIALIZED VIEW upper");
    }
    assertThat(sql.rows("SELECT id FROM upper WHERE id IN (500, 501)"))
        .containsExactly(List.of("500"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "numeric | 1.0 | 1.00",
        "float8 | '0' | '-0'",
        "interval | '1 day' | '24 hours'",
        "text | '' | NULL",
        "json | '[1]' | '[ 1]'",
        "text[] | '{NULL}' | '{\"NULL\"}'"
      })
  void aValueThatOnlyComparesEqualIsAChange(String type, String first, String second)
      throws Exception {
    sql.run("ALTER TABLE teams ADD extra %s; UPDATE teams SET extra = %s".formatted(type, first));
    sql.run(
        "CREATE MATERIALIZED VIEW lower AS TABLE teams; CREATE MATERIALIZED VIEW upper AS TABLE lower");
    sql.run("UPDATE teams SET extra = " + second);
    sql.run("REFRESH MATERIALIZED VIEW lower; REFRESH MATERIALIZED VIEW upper");
    assertThat(sql.rows("TABLE upper"))
        .containsExactlyInAnyOrderElementsOf(sql.rows("TABLE teams"));
  }

  @Test
  void aSortedViewIsStillStoredInItsOrder() throws Exception {
    String query = "SELECT id FROM notes ORDER BY md5(id::text)";
    sql.run("CREATE MATERIALIZED VIEW lower AS " + query);
    sql.run("INSERT INTO notes VALUES (500); REFRESH MATERIALIZED VIEW lower");
    assertThat(sql.rows("TABLE lower")).isEqualTo(sql.rows(query));
  }

  /** Each team has 30 notes, and the view has those of team 10 twice. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT                                              | 0
          UPDATE teams SET title = 'renamed' WHERE team = 10  | 60
          INSERT INTO teams VALUES (11, 'team 11')            | 60
          DELETE FROM teams WHERE team = 12                   | 0
          UPDATE notes SET seen = 1 WHERE team = 13           | 30
          """)
  void aFullRefreshStoresOnlyWhatDiffers(String change, int newRows) throws Exception {
    sql.run(
        """
        INSERT INTO teams SELECT n, 'team ' || n FROM generate_series(10, 109) n UNION ALL SELECT 10, 'team 10';
        INSERT INTO notes SELECT 1000 + n, 10 + n % 100, (SELECT string_agg(md5(n || ' ' || k), '') FROM generate_series(1, 60) k), 0 FROM generate_series(1, 3000) n""");
    String query = "SELECT id, body, title FROM notes JOIN teams USING (team)";
    sql.run("CREATE MATERIALIZED VIEW lower AS " + query);
    String bytes = "SELECT bytes FROM system.relations WHERE name = 'lower'";
    String files = bytes.replace("bytes", "files");
    double[] before = {sql.number(bytes), sql.number(files)};
    sql.run("INSERT INTO teams VALUES (999, 'new'); " + change);
    sql.run("REFRESH MATERIALIZED VIEW lower");
    assertThat(sql.number(files) > before[1])
        .as("has a new file beside the old")
        .isEqualTo(newRows > 0);
    assertThat(sql.number(bytes) - before[0]).isBetween(500.0 * newRows, 1500.0 * newRows + 5000);

    // The next refresh is by rows, and so needs each row's trace to be right.
    for (String next : List.of("SELECT", "DELETE FROM notes WHERE id % 7 = 0")) {
      sql.run(next + "; REFRESH MATERIALIZED VIEW lower");
      assertThat(
              sql.rows(
                  "(TABLE lower EXCEPT ALL %s) UNION ALL (%<s EXCEPT ALL TABLE lower)"
                      .formatted(query)))
          .isEmpty();
    }
  }
}
