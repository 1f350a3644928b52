package dev.lanternfish.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  private final InMemoryStore store = new InMemoryStore();
  private Catalog catalog;

  @BeforeEach
  void start() {
    Catalogs.init(store);
    catalog = Catalogs.openAndUpgrade(store, Upgrade.of(store));
    Bootstrap.ensure(catalog, "first");
    secretsGive("first");
  }

  @Test
  void aDerivedPasswordLastsAsLongAsItsSecret() {
    secretsGive("second", "first");
    assertThat(worksAsPassword("first")).isTrue();
    for (String next : List.of("second", "third")) {
      secretsGive(next);
      assertThat(worksAsPassword(next)).isTrue();
    }
  }

  @Test
  void aChosenPasswordOutlastsEverySecret() {
    Bootstrap.resetAdministrator(catalog, "chosen");
    secretsGive("second");
    assertThat(worksAsPassword("chosen")).isTrue();
  }

  private void secretsGive(String... derived) {
    Bootstrap.retireDerivedPassword(catalog, List.of(derived), derived[0]);
  }

  private boolean worksAsPassword(String password) {
    RoleEntry admin =
        new CatalogView(catalog.snapshot()).require(Keyspace.ROLES, Bootstrap.ADMINISTRATOR);
    return requireNonNull(admin.password()).matches(password);
  }
}
