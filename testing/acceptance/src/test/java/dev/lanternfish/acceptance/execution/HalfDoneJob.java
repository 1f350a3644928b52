package dev.lanternfish.acceptance.execution;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.execution.RandomAnswerQueries.Generated;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;

/**
 * A job that has stopped at its budget, with half of its random answers bought.
 *
 * @param name also that of the table that it writes
 * @param paid how many answers the gateway has given it
 */
public record HalfDoneJob(String name, Generated query, long paid, NumberingGateway gateway) {
  public static HalfDoneJob creatingTable(
      Sql sql, String name, Generated query, NumberingGateway gateway) throws SQLException {
    String rows = query.asking(NumberingGateway.MODEL, name);
    return running(sql, "CREATE TABLE %s AS %s".formatted(name, rows), name, query, gateway);
  }

  /** Takes a statement that asks once for each of the query's rows. */
  public static HalfDoneJob running(
      Sql sql, String statement, String name, Generated query, NumberingGateway gateway)
      throws SQLException {
    long before = gateway.replies();
    sql.run("SET model_hedging = off; SET max_model_calls = " + query.rows() / 2);
    sql.run("SUBMIT JOB %s AS %s".formatted(name, statement));
    assertFails(sql, "WAIT FOR JOB " + name, "53400");
    sql.run("RESET max_model_calls");
    return new HalfDoneJob(name, query, gateway.replies() - before, gateway);
  }

  /** Each row must end with an answer of its own, and none that was stored may be bought again. */
  public void assertFinishesWithItsAnswers(Sql sql) throws SQLException {
    long before = gateway.replies();
    sql.run("RESET max_model_calls; RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(name));

    assertThat(sql.rows("SELECT a FROM %s WHERE a IS NOT NULL".formatted(name)))
        .as(query.sql())
        .hasSize((int) query.rows())
        .doesNotHaveDuplicates();
    assertThat(paid + gateway.replies() - before)
        .as(query.sql())
        .isLessThanOrEqualTo(query.rows() + NumberingGateway.OPEN_CALLS);
  }
}
