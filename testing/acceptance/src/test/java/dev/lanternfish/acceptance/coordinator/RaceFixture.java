package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.inBackground;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Three small tables in a schema for each test, and a way to make a write lose a race. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RaceFixture {
  static final String SYNC =
      "MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = 'synced' WHEN NOT MATCHED BY SOURCE THEN DELETE";
  private static final AtomicInteger CASES = new AtomicInteger();

  @AutoClose final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);

  /** It names the test's schema and job, and tags its calls. */
  String name;

  Sql owner;
  Sql other;

  @BeforeEach
  void createTables() throws Exception {
    name = "case" + CASES.incrementAndGet();
    cluster.gateway().configure(Map.of("stalled", false));
    owner = cluster.connect();
    other = cluster.connect();
    owner.run("CREATE SCHEMA " + name);
    for (Sql sql : List.of(owner, other)) {
      sql.run("SET search_path = " + name + ", public");
    }
    owner.run("CREATE TABLE tickets AS SELECT id, 'old' AS body FROM generate_series(1, 3) id");
    owner.run("CREATE TABLE notes AS SELECT 2 AS n");
    owner.run("CREATE TABLE digest AS SELECT id, 'old' AS body FROM generate_series(2, 4) id");
  }

  @AfterEach
  void disconnect() throws Exception {
    owner.close();
    other.close();
  }

  /**
   * Runs a write, in which $slow is a true condition on an id, and holds its calls while another
   * session acts. Gives the write's failure, or null.
   */
  Throwable race(String write, String meanwhile) throws SQLException {
    cluster.gateway().configure(Map.of("stalled", true));
    CompletableFuture<Throwable> outcome = inBackground(owner, withCalls(write));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> outcome.isDone() || cluster.gateway().stats().tag(name).arrivals > 0);
    assertThat(outcome).isNotDone();
    other.run(meanwhile);
    cluster.gateway().configure(Map.of("stalled", false));
    return outcome.orTimeout(1, MINUTES).join();
  }

  String withCalls(String write) {
    return write.replaceAll("\\$slow\\((.*?)\\)", "ai_complete('[tag:" + name + "] ' || $1) <> ''");
  }

  String asJob(String write) {
    return "SUBMIT JOB %1$s AS %2$s; WAIT FOR JOB %1$s".formatted(name, write);
  }

  String contents(String table) throws SQLException {
    return other
        .rows("SELECT string_agg(id || body, ' ' ORDER BY id) FROM " + table)
        .getFirst()
        .getFirst();
  }
}
