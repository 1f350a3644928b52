package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import org.junit.jupiter.api.Test;

class SystemViewsTest {
  @Test
  void aViewKeepsItsColumnsWhenAnUpgradeAddsOneToASystemTable() {
    var store = new InMemoryStore();
    Catalogs.init(store);
    var catalog = new Catalog(store);
    try (var node = new ScriptedCoordinator("only", store)) {
      node.run("CREATE VIEW spend AS SELECT * FROM system.usage");
      Edit madeEarlier =
          latest ->
              latest.update(
                  Keyspace.RELATIONS, "public/spend", SystemViewsTest::withoutProxyAnswers);
      catalog.commit(madeEarlier::changeOf);

      node.run("CREATE VIEW seen AS TABLE spend");
      assertThat(
              new CatalogView(catalog.snapshot())
                  .require(Keyspace.RELATIONS, "public/seen")
                  .query()
                  .orElseThrow()
                  .columns())
          .extracting(Column::name)
          .contains("cache_hits", "cost")
          .doesNotContain("proxy_answers");
    }
  }

  private static RelationEntry withoutProxyAnswers(RelationEntry view) {
    return view.withQuery(
        view.query()
            .orElseThrow()
            .following(
                new QualifiedName("system", "usage"),
                on ->
                    Dependency.on(
                        on.written(),
                        on.target(),
                        on.columns().stream()
                            .filter(name -> !name.equals("proxy_answers"))
                            .toList())));
  }
}
