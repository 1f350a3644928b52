package dev.lanternfish.engine.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.engine.query.ViewGenerations.Claimant;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ViewFilesTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog catalog = new Catalog(store);
  private final ViewFiles files = new ViewFiles(catalog, store);
  private final ViewGenerations generations = new ViewGenerations(catalog);
  private final List<CacheNamespace> erased = new ArrayList<>();

  /** Each statement of ana's is named after its view, and the time at which it starts. */
  private long claim(QualifiedName view, Instant now) {
    var by = new Claimant(view.name() + now, "ana", now);
    ViewGeneration generation = generations.forNewView(view, by, new CatalogView(catalog.cached()));
    generations.claim(generation, by);
    return generation.id();
  }

  private long preview(QualifiedName view, String user, Instant now) {
    return generations
        .forNewView(view, new Claimant("other", user, now), new CatalogView(catalog.cached()))
        .id();
  }

  private List<String> collect(Instant now, String... unfinishedJobs) {
    generations.collect(now, _ -> Set.of(unfinishedJobs));
    files.collect(now);
    Erasures.finish(catalog, erased::add);
    return store.list("views/").stream().map(ObjectStore.Listed::key).toList();
  }

  @Test
  void onlyWhatNoViewCanStillUseIsCollected() {
    var live = new QualifiedName("public", "live");
    var failed = new QualifiedName("public", "failed");
    Instant now = Instant.now();
    long failedAnswers = claim(failed, now);
    assertThat(claim(failed, now)).isEqualTo(failedAnswers);
    String replaced = files.write(ViewFiles.Pieces.NONE);
    String current = files.write(ViewFiles.Pieces.NONE);
    store.put("views/notes.txt", new byte[1]);
    var query = new RelationEntry.View("SELECT 1", List.of(), List.of(), List.of());
    var view =
        new RelationEntry.Stored(
            RelationEntry.Materialized.ofNew(query, claim(live, now), null)
                .unfilled(current, RelationEntry.AnswerReuse.ALWAYS, null));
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
              new ModelEntry(
                  "m",
                  Map.of("gateway", "g"),
                  true,
                  7,
                  Model.Origin.NONE,
                  access,
                  List.of(),
                  0,
                  null,
                  List.of()));
        };
    catalog.commit(define::changeOf);
    Instant later = now.plus(Duration.ofDays(2));

    assertThat(collect(now)).containsExactlyInAnyOrder(replaced, current, "views/notes.txt");
    assertThat(collect(later, "failed" + now))
        .containsExactlyInAnyOrder(current, "views/notes.txt");
    assertThat(erased).isEmpty();

    collect(later, "another");
    var committed = new CatalogView(catalog.snapshot());
    Model model = committed.require(Keyspace.MODELS, "m").resolve(committed);
    assertThat(erased)
        .containsExactly(CacheNamespace.of(ViewGenerations.keepingAnswers(model, failedAnswers)));
    long remade = claim(failed, now);
    assertThat(remade).isNotEqualTo(failedAnswers);

    assertThat(claim(failed, later)).isNotEqualTo(remade);
    collect(later);
    assertThat(erased).contains(CacheNamespace.of(ViewGenerations.keepingAnswers(model, remade)));
  }

  @Test
  void aViewCannotCommitAnswersThatWereCollected() {
    Instant now = Instant.now();
    var check = generations.stillClaimed(claim(new QualifiedName("public", "slow"), now));
    check.accept(catalog.snapshot());
    collect(now.plus(Duration.ofDays(2)));
    assertThatThrownBy(() -> check.accept(catalog.snapshot()))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void aNewViewInheritsOnlyFromItsUsersCreateThatNeverCommitted() {
    var view = new QualifiedName("public", "v");
    Instant now = Instant.now();
    long paid = claim(view, now);
    assertThat(preview(view, "ana", now)).isEqualTo(paid);
    assertThat(preview(view, "bo", now)).isNotEqualTo(paid);

    Edit take =
        ViewGenerations.take(
            new CatalogView(catalog.snapshot()).list(ViewGeneration.KEYSPACE).getFirst());
    catalog.commit(take::changeOf);
    assertThat(preview(view, "ana", now)).isNotEqualTo(paid);
    assertThatThrownBy(() -> catalog.commit(take::changeOf)).isInstanceOf(ConflictException.class);
  }

  @Test
  void aClearLeavesItsAnswersOnlyToTheJobThatBoughtThem() {
    var view = new QualifiedName("public", "v");
    Instant now = Instant.now();
    long paid = claim(view, now);
    Edit clear = ViewGenerations::closeAll;
    catalog.commit(clear::changeOf);
    assertThat(preview(view, "ana", now)).isNotEqualTo(paid);
    assertThat(claim(view, now)).isEqualTo(paid);
  }

  @Test
  void aPreviewLeavesAStoppedJobItsAnswers() {
    var view = new QualifiedName("public", "stopped");
    Instant submitted = Instant.now();
    long paid = claim(view, submitted);
    assertThat(preview(view, "ana", submitted.plus(Duration.ofDays(2)))).isNotEqualTo(paid);
    assertThat(claim(view, submitted)).isEqualTo(paid);
  }
}
