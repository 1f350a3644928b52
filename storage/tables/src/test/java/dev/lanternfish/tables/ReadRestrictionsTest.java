package dev.lanternfish.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadRestrictionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'required-row-filter': {'type': 'is-null', 'term': 'n'}}",
        "{'required-row-filter': false}",
        "{'required-column-projections': [{'field-id': 1, 'action': 'replace-with-null'}]}"
      })
  void aTableWithAFilterOrAMaskIsRefused(String restrictions) throws Exception {
    try (var lake = new ScriptedCatalog(new Warehouse(new InMemoryStore()).storage)) {
      assertThat(lake.load().columns()).hasSize(1);

      lake.restrictions = restrictions.replace('\'', '"');

      Warehouse.assertFails(lake::load, SqlState.FEATURE_NOT_SUPPORTED, "row filter");
    }
  }
}
