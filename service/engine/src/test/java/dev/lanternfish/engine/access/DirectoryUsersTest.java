package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Users whose password and groups are the directory's. */
class DirectoryUsersTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog catalog = new Catalog(store);
  @AutoClose private final ScriptedCoordinator node;

  DirectoryUsersTest() {
    Catalogs.init(store);
    node = new ScriptedCoordinator("only", store);
    node.run("CREATE ROLE finance");
    logIn(Set.of("finance"));
  }

  @Test
  void onlyAnAdministratorGivesThemAPassword() {
    // Any statement makes the coordinator read the catalog, as the login would have.
    node.run("CREATE ROLE other");
    try (LocalSession lee = node.coordinator.openLocal("lee", "test")) {
      assertThatThrownBy(() -> lee.query("ALTER USER lee PASSWORD 'mine'"))
          .hasMessageContaining("only an administrator");
      node.run("ALTER USER lee PASSWORD 'given'");
      lee.query("ALTER USER lee PASSWORD 'mine'");
    }
  }

  @Test
  void aRoleThatAnAdministratorAlsoGrantedOutlastsTheGroup() {
    node.run("GRANT finance TO lee");
    assertThat(logIn(Set.of())).containsExactly("finance");
  }

  /** Returns the roles that the user then has. */
  @CanIgnoreReturnValue
  private Set<String> logIn(Set<String> groups) {
    Edit update = latest -> DirectoryRoles.update(latest, "lee", groups);
    return new CatalogView(catalog.commit(update::changeOf))
        .require(Keyspace.ROLES, "lee")
        .memberOf();
  }
}
