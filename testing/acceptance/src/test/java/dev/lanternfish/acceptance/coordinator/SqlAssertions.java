package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.AbstractThrowableAssert;

/** Short ways to run statements that fail, or that take a while. */
public final class SqlAssertions {
  private SqlAssertions() {}

  public static AbstractThrowableAssert<?, ? extends Throwable> assertFails(
      Sql sql, String statement, String state) {
    return assertThatThrownBy(() -> sql.run(statement))
        .as(statement)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  /** Completes with the statement's failure, or with null. */
  static CompletableFuture<Throwable> inBackground(Sql sql, String statement) {
    return CompletableFuture.supplyAsync(
        () -> catchThrowable(() -> sql.run(statement)), Thread.ofVirtual()::start);
  }

  /** A query of distinct answers, whose requests the gateway counts under the tag. */
  static String answers(String tag, int rows) {
    return "SELECT id, ai_summarize('[tag:%s] ' || id) AS answer FROM numbers WHERE id <= %d"
        .formatted(tag, rows);
  }

  /** A cluster with models, and with the table that {@link #answers} reads. */
  static TestCluster clusterWithNumbers(int requestsPerSecond) {
    TestCluster cluster = TestCluster.start(2, 2).withModels(requestsPerSecond);
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 20000) AS id");
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
    return cluster;
  }

  /** The rows or the error, and the notices. */
  static List<String> observe(Sql reader, String query) {
    List<String> lines = new ArrayList<>();
    try (Statement statement = reader.connection().createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          row.add(rows.getString(i));
        }
        lines.add(String.join(" | ", row));
      }
      if (!query.startsWith("EXPLAIN")) {
        lines.sort(null);
      }
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        // A query of the figures reads no view, and so reports its own time.
        if (!query.contains("system.queries") || !notice.getMessage().startsWith("time: ")) {
          lines.add(notice.getMessage());
        }
      }
    } catch (SQLException e) {
      lines.add("error " + e.getSQLState() + " " + e.getMessage());
    }
    return lines;
  }
}
