package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Rights that come through a view, a role or a schema end with it. EXPLAIN checks as a run does.
 */
@Timeout(60)
class IndirectRightsTest {
  @AutoClose
  private final ScriptedCoordinator node = new ScriptedCoordinator("only", new InMemoryStore());

  @BeforeEach
  void createTable() {
    run(
        "CREATE USER ana",
        "CREATE USER bo",
        "CREATE SCHEMA s",
        "CREATE TABLE s.pay (amount int)",
        "GRANT USAGE ON SCHEMA s TO public");
  }

  private void run(String... statements) {
    Arrays.stream(statements).forEach(node::run);
  }

  private void runAs(String user, String sql) {
    try (LocalSession session = node.coordinator.openLocal(user, "test")) {
      session.query(sql);
    }
  }

  private void assertDenied(String user, String sql, String object) {
    assertThatThrownBy(() -> runAs(user, sql))
        .hasMessageEndingWith(object)
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE));
  }

  @Test
  void aViewShowsOnlyWhatItsOwnerMayStillRead() {
    run("GRANT SELECT ON s.pay TO ana", "GRANT CREATE ON SCHEMA s TO ana");
    runAs("ana", "CREATE VIEW s.v AS SELECT * FROM s.pay");
    runAs("ana", "GRANT SELECT ON s.v TO bo");
    runAs("bo", "EXPLAIN SELECT * FROM s.v");

    run("REVOKE SELECT ON s.pay FROM ana");
    assertDenied("ana", "EXPLAIN SELECT * FROM s.v", "table pay");
    assertDenied("bo", "EXPLAIN SELECT * FROM s.v", "table pay");
  }

  @Test
  void aNewRoleHasNoneOfTheMembersOfADroppedOneOfItsName() {
    run(
        "CREATE ROLE team",
        "GRANT team TO ana",
        "DROP ROLE team",
        "CREATE ROLE team",
        "GRANT SELECT ON s.pay TO team");
    assertDenied("ana", "EXPLAIN SELECT * FROM s.pay", "table pay");

    run("GRANT team TO ana");
    runAs("ana", "EXPLAIN SELECT * FROM s.pay");
  }

  @Test
  void theIcebergCatalogNeedsTheSchemaAndTheTable() {
    assertThat(icebergStatus()).isEqualTo(404);
    run("GRANT SELECT ON s.pay TO ana");
    assertThat(icebergStatus()).isEqualTo(200);
    run("REVOKE USAGE ON SCHEMA s FROM public");
    assertThat(icebergStatus()).isEqualTo(404);
  }

  private int icebergStatus() {
    return node.coordinator.icebergCatalog("ana", "GET", "/v1/namespaces/s/tables/pay").status();
  }
}
