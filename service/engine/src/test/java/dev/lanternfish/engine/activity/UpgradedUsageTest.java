package dev.lanternfish.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class UpgradedUsageTest {
  @Test
  void whatWasSpentBeforeTheUpgradeCountsAgainstThatDaysLimit() throws Exception {
    var stored =
        Json.MAPPER.readTree(
            """
        {"day": "2026-05-04", "user": "ana", "ceilings": {"7": 9.0},
         "byProcess": {"7": {"small": {"cost": 1.5}, "cost": {"cost": 2}}, "8": {"small": {"cost": 4}}}}""");
    var catalog = new Catalog(new InMemoryStore());
    catalog.commit(_ -> Change.NONE.put("usage/2026-05-04/ana", stored));

    catalog.commit(Upgrade.STEPS::changeOf);

    var upgraded = new CatalogView(catalog.snapshot());
    var day = LocalDate.of(2026, 5, 4);
    assertThat(RoleSpending.read(upgraded, new RoleSpending.Key(day, "ana", 0, false)).total())
        .isEqualTo(7.5);
    assertThat(UsageEntry.read(upgraded, day, "ana", 0, null).byModel())
        .containsOnlyKeys("small", "cost");
  }
}
