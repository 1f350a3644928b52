package dev.lanternfish.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.engine.catalog.Access;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.ModelEntry;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewFilesTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog catalog = new Catalog(store);
  private final ViewFiles files = new ViewFiles(catalog, store);
  private final List<Long> erased = new ArrayList<>();

  private List<String> collect(Instant now, Instant oldestJob) {
    files.collect(now, oldestJob, model -> erased.add(model.cacheGeneration()));
    return store.list("views/").stream().map(ObjectStore.Listed::key).toList();
  }

  @Test
  void onlyWhatNoViewCanStillUseIsCollected() {
    var live = new QualifiedName("public", "live");
    var failed = new QualifiedName("public", "failed");
    long failedAnswers = files.claimAnswers(failed);
    assertThat(files.claimAnswers(failed)).isEqualTo(failedAnswers);
    String replaced = files.write(ViewFiles.Pieces.NONE);
    String current = files.write(ViewFiles.Pieces.NONE);
    store.put("views/notes.txt", new byte[1]);
    var query = new RelationEntry.View("SELECT 1", List.of(), List.of(), List.of());
    var view =
        new RelationEntry.Stored(
            new RelationEntry.Materialized(query, files.claimAnswers(live), current));
    Access access = Access.ownedBy("ana");
    Edit define =
        draft -> {
          draft.put(
              Keyspace.RELATIONS,
              RelationEntry.key(live),
              new RelationEntry(1, "public", "live", access, view, Map.of()));
          draft.put(
              Keyspace.GATEWAYS,
              "g",
              new Gateway(
                  "g",
                  URI.create("http://localhost/v1"),
                  new Quota(1, 0, 0, 0),
                  null,
                  Duration.ofSeconds(1),
                  Gateway.Http.AUTO));
          draft.put(
              Keyspace.MODELS,
              "m",
              new ModelEntry("m", Map.of("gateway", "g"), true, 7, Model.Origin.NONE, access));
        };
    catalog.commit(define::changeOf);
    Instant now = Instant.now();
    Instant later = now.plus(Duration.ofDays(2));

    assertThat(collect(now, now)).containsExactlyInAnyOrder(replaced, current, "views/notes.txt");
    assertThat(collect(later, now)).containsExactlyInAnyOrder(current, "views/notes.txt");
    assertThat(erased).isEmpty();

    collect(later, later);
    assertThat(erased).containsExactly(failedAnswers);
    assertThat(files.claimAnswers(failed)).isNotEqualTo(failedAnswers);
  }
}
