package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.CollectingClient;
import dev.lanternfish.pgwire.PgServer;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionLimitsTest {
  private final InMemoryStore store = new InMemoryStore();

  SessionLimitsTest() {
    Catalogs.init(store);
  }

  private static Session connect(ScriptedCoordinator node, String user) {
    return node.coordinator.open(
        user, QualifiedName.DATABASE, Map.of(), new CollectingClient("test"));
  }

  private static int connectUntilRefused(ScriptedCoordinator node, String user) {
    for (int open = 0; open < PgServer.MAX_CONNECTIONS; open++) {
      try {
        connect(node, user);
      } catch (SqlException e) {
        assertThat(e.state()).isEqualTo(SqlState.TOO_MANY_CONNECTIONS);
        return open;
      }
    }
    return PgServer.MAX_CONNECTIONS;
  }

  @Test
  void oneUserLeavesRoomForOthersAndAllLeaveRoomForAnAdministrator() {
    try (var node = new ScriptedCoordinator("only", store)) {
      node.run("CREATE USER ana");
      node.run("CREATE USER bo");
      assertThat(connectUntilRefused(node, "ana")).isBetween(999, 1000);
      assertThat(connectUntilRefused(node, "bo")).isBetween(978, 980);
      node.run("DROP USER ana");
    }
  }

  @Test
  void temporaryTablesAreDroppedOnlyIfTheirSessionIsMissingTwice() {
    try (var paused = new ScriptedCoordinator("paused", store);
        var leader = new ScriptedCoordinator("keeper", store)) {
      // Neither has joined the cluster, so the leader does not see the other's session.
      Session session = connect(paused, Bootstrap.ADMINISTRATOR);
      session.query("CREATE TABLE scratch (id int); CREATE TEMPORARY TABLE scratch (id int)");
      leader.coordinator.sessions().dropOrphanedRelations();
      session.query("TRUNCATE pg_temp.scratch");
      leader.coordinator.sessions().dropOrphanedRelations();
      assertThatThrownBy(() -> session.query("DROP TABLE scratch"))
          .hasMessageContaining("temporary tables were dropped");
      leader.run("DROP TABLE scratch");
    }
  }

  @Test
  void aSessionThatIsSeenBetweenTwoAbsencesKeepsItsTemporaryTables() {
    try (var paused = new ScriptedCoordinator("paused", store);
        var leader = new ScriptedCoordinator("keeper", store)) {
      Session session = connect(paused, Bootstrap.ADMINISTRATOR);
      session.query("CREATE TEMPORARY TABLE scratch (id int)");
      leader.coordinator.sessions().dropOrphanedRelations();
      leader.joinAndStart(paused);
      leader.coordinator.sessions().noteClaims();
      paused.leave(leader);
      leader.coordinator.sessions().dropOrphanedRelations();
      assertThat(new CatalogView(new Catalog(store).snapshot()).list(Keyspace.RELATIONS))
          .extracting(RelationEntry::name)
          .containsExactly("scratch");
    }
  }

  @Test
  void aCoordinatorThatStopsOpensNoSession() {
    try (var node = new ScriptedCoordinator("only", store)) {
      node.coordinator.close();

      assertThatThrownBy(() -> node.run("CREATE SCHEMA late"))
          .hasFieldOrPropertyWithValue("state", SqlState.CANNOT_CONNECT_NOW);
    }
  }

  @Test
  void aLocalScriptMayNotHoldAZeroCharacter() {
    try (var node = new ScriptedCoordinator("only", store);
        var session = node.coordinator.openLocal("admin", "test")) {
      assertThat(session.run("CREATE SCHEMA \"a\0b\"", 1).join().error())
          .hasFieldOrPropertyWithValue("state", SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    }
  }
}
