package dev.lanternfish.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LocaleTest {
  @Test
  void aMachineThatHasDigitsOfItsOwnSendsPlainCounts() throws Exception {
    var arabic = Map.of("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG");
    try (TestCluster cluster = TestCluster.start(1, 1, shape -> shape, arabic);
        Sql sql = cluster.connect();
        Statement statement = sql.connection().createStatement()) {
      statement.execute("CREATE TABLE t (n int)");
      assertThat(statement.executeUpdate("INSERT INTO t VALUES (1), (2)")).isEqualTo(2);
    }
  }
}
