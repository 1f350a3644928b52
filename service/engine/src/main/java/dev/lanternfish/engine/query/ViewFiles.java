package dev.lanternfish.engine.query;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What materialized views keep beside their rows: their answers, and which piece made each file.
 */
public final class ViewFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFiles.class);
  private static final String ROOT = "views/";
  private static final String PIECES = ROOT + "pieces-";
  private static final Pattern KEY =
      Pattern.compile(ROOT + "([0-9a-f_]+/)?((pieces|rows)-[0-9a-f-]{36}|outcomes-[0-9a-f-]+)");
  private static final Duration FOR_EVER = Duration.ofDays(36_500);

  /** How long something that no view uses may still be an open transaction's. */
  private static final Duration GRACE = Duration.ofDays(1);

  /**
   * The pieces of the last refresh.
   *
   * @param repeatable whether computing them again is known to give the same rows, which it does
   *     not with random answers
   * @param decisions as in {@link dev.lanternfish.engine.prepare.ViewDecisions}
   * @param byRows in place of pieces, what a refresh by rows or groups left
   */
  record Pieces(
      String lineage,
      List<Piece> pieces,
      boolean repeatable,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, JsonNode> decisions,
      RowRefresh.@Nullable State byRows) {
    static final Pieces NONE = new Pieces("", List.of(), true, Map.of(), null);

    /** Whether they have answers that computing them again would replace. */
    boolean holdRandomAnswers() {
      return !repeatable && !pieces.isEmpty();
    }
  }

  /**
   * The generation of answers for the views that are made under a name. It is committed apart from
   * the view, so a CREATE that fails keeps what it paid for.
   *
   * @param view its key. A generation that new views no longer take has one that no view can have.
   * @param askers for each user who has refreshed under another's name, that name
   * @param byRow whether its random answers are keyed by their rows' identities. In a generation
   *     from before rows had those they are not, since changing the keys would buy every answer
   *     again.
   * @param byPath whether those keys have always included the folders of outside files
   */
  record Answers(
      String view,
      long generation,
      Instant claimed,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> askers,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byRow,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byPath) {
    static final Keyspace<Answers> KEYSPACE = Keyspace.of("view-answers", Answers.class);

    boolean isSetAside() {
      return view.endsWith(suffix());
    }

    /** Keeps it for the views that have it, until it is collected. */
    void setAside(CatalogView catalog) {
      String key = view + suffix();
      catalog.remove(KEYSPACE, view);
      catalog.put(KEYSPACE, key, new Answers(key, generation, claimed, askers, byRow, byPath));
    }

    boolean isForAnyOf(Set<String> names) {
      String key = view.replace(suffix(), "");
      return names.stream().anyMatch(name -> key.endsWith(Keyspace.path("", name)));
    }

    private String suffix() {
      return "\0" + generation;
    }
  }

  private final Catalog log;
  private final ObjectStore store;

  public ViewFiles(Services services) {
    this(services.catalog(), services.storage().store());
  }

  ViewFiles(Catalog log, ObjectStore store) {
    this.log = log;
    this.store = store;
  }

  /** A model whose answers also go to a view's own generation, where they do not expire. */
  static Model keepingAnswers(Model model, long generation) {
    // A new model with a dropped one's name must not get the generation that was erased with that.
    return model.keepingIn(new Model.Cache(generation ^ model.origin().generation(), FOR_EVER));
  }

  /** The model as each view, living or lately dropped, may have used it. */
  public static List<Model> keptByViews(ModelEntry model, CatalogView catalog) {
    return Stream.concat(
            catalog.list(Answers.KEYSPACE).stream().map(Answers::generation),
            views(catalog).map(RelationEntry.Materialized::answers))
        .distinct()
        .map(generation -> keepingAnswers(model.resolve(catalog), generation))
        .toList();
  }

  /**
   * Views that are made from now on take no answers from earlier ones of their names.
   *
   * @param beingMade the names of those that jobs have begun, which keep theirs
   */
  public static void startNewViewsAfresh(CatalogView catalog, Set<String> beingMade) {
    catalog.list(Answers.KEYSPACE).stream()
        .filter(answers -> !answers.isSetAside() && !answers.isForAnyOf(beingMade))
        .forEach(answers -> answers.setAside(catalog));
  }

  /**
   * @param now the statement's, which for a job stays the same while it waits
   * @param own its transaction's catalog, in which a CLEAR may not have committed yet
   */
  public long claimAnswers(QualifiedName view, Instant now, CatalogView own) {
    return generationIn(log.commit(claim(view, now, own)::changeOf), view);
  }

  /** What {@link #claimAnswers} would give. It changes nothing. */
  public long previewClaim(QualifiedName view, Instant now, CatalogView own) {
    CatalogSnapshot catalog = log.cached();
    return generationIn(catalog.with(claim(view, now, own).changeOf(catalog)), view);
  }

  private static long generationIn(CatalogSnapshot catalog, QualifiedName view) {
    return new CatalogView(catalog).require(Answers.KEYSPACE, RelationEntry.key(view)).generation();
  }

  /** For the commit of a view that has just claimed it. Once collected, it could keep no answer. */
  public Consumer<CatalogSnapshot> stillClaimed(long generation) {
    long claimed = log.cached().version();
    return catalog -> {
      if (catalog.version() >= claimed
          && new CatalogView(catalog)
              .list(Answers.KEYSPACE).stream()
                  .noneMatch(answers -> answers.generation() == generation)) {
        throw new ConflictException(
            "could not serialize access: the answers of this new view were erased after a day");
      }
    };
  }

  private static Edit claim(QualifiedName view, Instant now, CatalogView own) {
    String key = RelationEntry.key(view);
    // A model's own generations are never negative.
    long fresh = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    return catalog -> {
      catalog
          .get(Answers.KEYSPACE, key)
          .filter(
              earlier ->
                  earlier.claimed().isBefore(now.minus(GRACE))
                      || own.contains(Answers.KEYSPACE, key + earlier.suffix()))
          .ifPresent(earlier -> earlier.setAside(catalog));
      Optional<Answers> kept = catalog.get(Answers.KEYSPACE, key);
      long generation = kept.map(Answers::generation).orElse(fresh);
      Map<String, String> askers = kept.map(Answers::askers).orElse(Map.of());
      catalog.put(
          Answers.KEYSPACE,
          key,
          new Answers(
              key,
              generation,
              Instant.now(),
              askers,
              kept.map(Answers::byRow).orElse(true),
              kept.map(Answers::byPath).orElse(true)));
    };
  }

  Optional<Answers> answersOf(RelationEntry.Materialized view) {
    return new CatalogView(log.cached())
        .list(Answers.KEYSPACE).stream()
            .filter(answers -> answers.generation() == view.answers())
            .findFirst();
  }

  /** Notes that a user's refresh has kept its answers under another's name. */
  static void noteAsker(CatalogView catalog, long generation, String user, String asker) {
    for (Answers answers : catalog.list(Answers.KEYSPACE)) {
      if (answers.generation() == generation && !asker.equals(answers.askers().get(user))) {
        Map<String, String> askers = new TreeMap<>(answers.askers());
        askers.put(user, asker);
        catalog.put(
            Answers.KEYSPACE,
            answers.view(),
            new Answers(
                answers.view(),
                generation,
                answers.claimed(),
                askers,
                answers.byRow(),
                answers.byPath()));
      }
    }
  }

  /** The name under which this user left the answers that a new view has claimed, if another's. */
  public @Nullable String earlierAsker(QualifiedName view, String user) {
    return new CatalogView(log.cached())
        .get(Answers.KEYSPACE, RelationEntry.key(view))
        .map(answers -> answers.askers().get(user))
        .orElse(null);
  }

  /** Without them, as in a restored store, a refresh computes all rows again. */
  Pieces read(@Nullable String key) {
    try {
      return key == null
          ? Pieces.NONE
          : store
              .get(key)
              .map(file -> Sealed.read(file, Pieces.class, store.uri(key)))
              .orElse(Pieces.NONE);
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("A materialized view will be computed again: {}", e.getMessage());
      return Pieces.NONE;
    }
  }

  /** A log that nothing links, for a refresh that is no job. */
  PieceLog stage(String statement) {
    return new PieceLog(store, ROOT + statement + "/", 0, List.of(), _ -> {});
  }

  /** What it cannot delete now is collected later. */
  void unstage(String statement) {
    try {
      store.list(ROOT + statement + "/").forEach(file -> store.delete(file.key()));
    } catch (SqlException e) {
      LOG.warn("Left the staged rows of statement {} for later: {}", statement, e.getMessage());
    }
  }

  String write(Pieces pieces) {
    String key = PIECES + UUID.randomUUID();
    store.put(key, Sealed.write(pieces));
    return key;
  }

  /**
   * Deletes the files that no view uses, and adds such answers to the {@link Erasures}.
   *
   * @param beingMade gives the names of the views that jobs may still make
   */
  public void collect(Instant now, Function<CatalogView, Set<String>> beingMade) {
    List<ObjectStore.Listed> files = store.list(ROOT);
    Edit retire =
        catalog -> {
          Set<String> awaited = beingMade.apply(catalog);
          for (Answers answers : catalog.list(Answers.KEYSPACE)) {
            if (answers.claimed().isBefore(now.minus(GRACE))
                && !answers.isForAnyOf(awaited)
                && views(catalog).noneMatch(view -> view.answers() == answers.generation())) {
              catalog.remove(Answers.KEYSPACE, answers.view());
              for (ModelEntry model : catalog.list(Keyspace.MODELS)) {
                Erasures.add(catalog, keepingAnswers(model.resolve(catalog), answers.generation()));
              }
            }
          }
        };
    var catalog = new CatalogView(log.commit(retire::changeOf));
    for (ObjectStore.Listed file : files) {
      if (KEY.matcher(file.key()).matches()
          && file.modified().isBefore(now.minus(GRACE))
          && views(catalog).noneMatch(view -> file.key().equals(view.pieces()))) {
        store.delete(file.key());
      }
    }
  }

  /**
   * Deletes the replaced lists of pieces that describe files which a view's table no longer has. A
   * description holds the least and the greatest value of each column.
   */
  public void forgetErasedFiles(Table table) {
    // Listed first, so that each list's files were written before the table's are listed.
    List<ObjectStore.Listed> lists = store.list(PIECES);
    Set<String> current =
        views(new CatalogView(log.snapshot()))
            .map(RelationEntry.Materialized::pieces)
            .collect(toSet());
    Predicate<WrittenFile> isErased = table.erasedFrom(store);
    lists.stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> KEY.matcher(key).matches() && !current.contains(key))
        .filter(
            key ->
                read(key).pieces().stream()
                    .flatMap(piece -> piece.writtenFiles().stream())
                    .anyMatch(isErased))
        .forEach(store::delete);
  }

  private static Stream<RelationEntry.Materialized> views(CatalogView catalog) {
    return catalog.list(Keyspace.RELATIONS).stream().flatMap(each -> each.materialized().stream());
  }
}
