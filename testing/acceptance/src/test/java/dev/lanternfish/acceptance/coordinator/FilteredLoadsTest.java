package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the files that a load passes over. In the statements, n is the new files. */
@Timeout(300)
class FilteredLoadsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  FilteredLoadsTest() throws Exception {
    sql.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int)");
  }

  private void arrive(String name, String content) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Files.writeString(drop.resolve(name), content);
  }

  private void arriveDays(int first, int last) throws IOException {
    for (int day = first; day <= last; day++) {
      arrive("day=" + day + "/a.csv", "id\n" + day);
    }
  }

  /** Gives all that the table then has. */
  private List<Integer> load(String rest) throws SQLException {
    sql.run(
        "WITH n AS (SELECT * FROM read_csv(%s, only_new => true, filename => true)) INSERT INTO t SELECT id FROM n %s"
            .formatted(Sql.literal(drop), rest));
    return sql.rows("TABLE t ORDER BY id").stream()
        .map(row -> Integer.valueOf(row.getFirst()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE day = (SELECT max(day) FROM n)",
        "WHERE filename = (SELECT max(filename) FROM n)",
        "WHERE day IN (SELECT max(day) FROM n WHERE id > 0)",
        "WHERE day >= ALL (SELECT day FROM n)",
        "WHERE 9 - day = (SELECT min(9 - day) FROM n)",
        "WHERE NOT EXISTS (SELECT FROM n later WHERE later.day > n.day)",
        "JOIN (SELECT max(day) AS newest FROM n) m ON day = newest"
      })
  void aLoadOfTheNewestFolderNeverGoesBack(String rest) throws Exception {
    arriveDays(1, 3);
    assertThat(load(rest)).containsExactly(3);
    assertThat(load(rest)).containsExactly(3);
    arriveDays(4, 5);
    assertThat(load(rest)).containsExactly(3, 5);
    assertThat(load(rest)).containsExactly(3, 5);
  }

  @Test
  void aFolderThatWasNotComparedStaysNew() throws Exception {
    arriveDays(1, 3);
    assertThat(load("WHERE day = (SELECT max(day) FROM n WHERE day < 3)")).containsExactly(2);
    assertThat(load("")).containsExactly(2, 3);
  }

  @Test
  void aFileThatAnotherConditionKeepsOutStaysNew() throws Exception {
    arriveDays(1, 3);
    arrive("day=2/b.csv", "id\n4");
    assertThat(load("WHERE day = (SELECT max(day) FROM n) AND filename LIKE '%a.csv'"))
        .containsExactly(3);
    assertThat(load("")).containsExactly(3, 4);
  }

  @Test
  void aLoadOfTheOldestFolderWorksThroughABacklog() throws Exception {
    arriveDays(1, 3);
    String oldest = "WHERE day = (SELECT min(day) FROM n)";
    assertThat(load(oldest)).containsExactly(1);
    assertThat(load(oldest)).containsExactly(1, 2);
    assertThat(load(oldest)).containsExactly(1, 2, 3);
  }

  @Test
  @KnownBug("Z3345")
  void theHeaderOfAFileThatIsKeptOutStopsNoLoad() throws Exception {
    String wanted = "WHERE filename NOT LIKE '%trial.csv'";
    arrive("1trial.csv", "id,a\n1,x");
    arrive("2.csv", "id,a\n2,x");
    assertThat(load(wanted)).containsExactly(2);
    arrive("3.csv", "id\n3");
    assertThat(load(wanted)).containsExactly(2, 3);
    arrive("4.csv", "id,b\n4,x");
    assertThat(load(wanted)).containsExactly(2, 3, 4);
    arrive("5.csv", "id,b\n5,x");
    assertThat(load(wanted)).containsExactly(2, 3, 4, 5);
  }

  @Test
  @KnownBug("Z3346")
  void aSecondReadingThatOnlyChecksRowsRecordsNoFile() throws Exception {
    arriveDays(1, 3);
    String before = "WHERE NOT EXISTS (SELECT FROM n undone WHERE undone.id = -n.id) AND day < ";
    assertThat(load(before + 2)).containsExactly(1);
    assertThat(load(before + 9)).containsExactly(1, 2, 3);
  }

  @Test
  @KnownBug("Z3125")
  void aBacklogIsWorkedThroughHoweverItsOldestFolderIsPicked() throws Exception {
    arriveDays(1, 3);
    String oldest = "WHERE day <= ALL (SELECT day FROM n)";
    assertThat(load(oldest)).containsExactly(1);
    assertThat(load(oldest)).containsExactly(1, 2);
  }
}
