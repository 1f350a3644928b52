package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.dialect.Outcome.Scales;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Runs statements on Lanternfish and on PostgreSQL, and collects where they differ. */
final class SideBySide implements AutoCloseable {

  private final Connection lanternfish;
  private final Connection postgres;
  private final List<String> differences = new ArrayList<>();
  private int statements;
  private int errors;
  private int withRows;

  /** Both sessions work in a new schema. */
  SideBySide(Connection lanternfish, Connection postgres, String schema) {
    this.lanternfish = lanternfish;
    this.postgres = postgres;
    setUp("CREATE SCHEMA IF NOT EXISTS " + schema);
    setUp("SET search_path = " + schema);
  }

  /** PostgreSQL must have a database named unicode. */
  static SideBySide connect(TestCluster cluster, Postgres postgres, String schema)
      throws IOException, SQLException {
    Map<String, String> server = postgres.clientEnvironment();
    Connection reference =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%s/unicode".formatted(server.get("PGHOST"), server.get("PGPORT")),
            server.get("PGUSER"),
            server.get("PGPASSWORD"));
    return new SideBySide(cluster.nodes().connect(0), reference, schema);
  }

  void setUp(String sql) {
    assertThat(reference(sql).message()).as(sql).isEmpty();
    assertThat(ours(sql).message()).as(sql).isEmpty();
  }

  Outcome ours(String sql) {
    return Outcome.of(lanternfish, sql, Scales.COMPARED);
  }

  Outcome reference(String sql) {
    return Outcome.of(postgres, sql, Scales.COMPARED);
  }

  boolean compare(String sql, Scales scales) {
    Outcome expected = Outcome.of(postgres, sql, scales);
    Outcome actual = Outcome.of(lanternfish, sql, scales);
    statements++;
    errors += expected.failed() ? 1 : 0;
    withRows += expected.rows().isEmpty() ? 0 : 1;

    if (!actual.isSameAs(expected)) {
      differences.add(
          "%s%n  PostgreSQL:  %s%n  Lanternfish: %s%n"
              .formatted(sql, expected.describeAgainst(actual), actual.describeAgainst(expected)));
    }
    return actual.isSameAs(expected);
  }

  /** Compares a change, and then the table. Once they differ, later changes would prove nothing. */
  boolean compareChange(String sql, String table) {
    boolean sameReply = compare(sql, Scales.COMPARED);
    return compare(
            "SELECT * FROM " + table + " -- after " + sql.replace("ORDER BY", "order by"),
            Scales.COMPARED)
        && sameReply;
  }

  Connection lanternfish() {
    return lanternfish;
  }

  /** Shows the shortest statements first, since they are the easiest to debug. */
  void assertNoDifference() {
    System.out.printf(
        "%d statements, %d with rows, %d errors, %d differences%n",
        statements, withRows, errors, differences.size());
    differences.sort(Comparator.comparing(String::length));
    assertThat(differences.size()).withFailMessage(() -> String.join("", differences)).isZero();
    assertThat(withRows).isPositive();
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      lanternfish.close();
    }
  }
}
