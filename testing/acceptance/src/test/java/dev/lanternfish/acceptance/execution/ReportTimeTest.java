package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** {@code SET report_time = on} accounts for all of a statement's time. */
class ReportTimeTest {
  private static final String QUERY = "SELECT ai_summarize(body) FROM tickets LIMIT 20";

  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
  private final List<String> notices = new ArrayList<>();

  @Test
  void stepsAddUpAndShowTheModel() throws Exception {
    new Rig(cluster).createTickets("tickets", 1, 100);
    cluster.gateway().configure(Map.of("median", "1s"));
    try (Sql sql = new Sql(new Rig(cluster).connectCold().connection(), notices::add)) {
      sql.rows("SELECT count(body) FROM tickets");
      assertThat(notices).isEmpty();
      sql.run("SET report_time = on");

      Map<String, Long> steps = stepsOf(sql, QUERY);
      long whole = steps.remove("time:");
      assertThat(steps.values().stream().mapToLong(Long::longValue).sum())
          .isBetween(whole - 10, whole + 10);
      assertThat(steps).containsKey("replies");
      assertThat(stepsOf(sql, "SELECT count(body) FROM tickets"))
          .doesNotContainKeys("owners", "replies");

      sql.run("CREATE VIEW few AS SELECT id FROM tickets WHERE id < 5");
      sql.run("CREATE USER guest; GRANT SELECT ON few TO guest");
      sql.run("ALTER USER guest PASSWORD 'for-a-test'");
    }
    try (Sql guest =
        new Sql(
            DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "guest", "for-a-test"),
            notices::add)) {
      guest.run("SET report_time = on");
      assertThat(stepsOf(guest, "SELECT 1")).containsKey("time:");
      notices.clear();
      assertThat(guest.rows("SELECT * FROM few")).hasSize(4);
      assertThat(notices).isEmpty();

      guest.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM few");
      notices.clear();
      assertThat(guest.rows("FETCH ALL c")).hasSize(4);
      assertThat(notices).isEmpty();
    }
  }

  private Map<String, Long> stepsOf(Sql sql, String query) throws SQLException {
    notices.clear();
    sql.rows(query);
    Map<String, Long> steps = new HashMap<>();
    Pattern.compile("([a-z_:]+) (\\d+)")
        .matcher(Iterables.getOnlyElement(notices).replaceFirst(" ms in \\d+ runs?:", ""))
        .results()
        .forEach(step -> steps.put(step.group(1), Long.parseLong(step.group(2))));
    return steps;
  }
}
