package dev.lanternfish.engine.query;

import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.catalog.ViewGeneration.State;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.ConflictException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each materialized view a {@link ViewGeneration} of answers that no other view has. A new
 * view inherits one only from a CREATE of the same name and user that never committed. A refresh
 * that replaces the answers starts another, so none of the former can come back.
 */
public record ViewGenerations(Catalog log) {
  private static final Duration FOR_EVER = Duration.ofDays(36_500);

  /** How long something that no view uses may still be an open transaction's. */
  static final Duration GRACE = Duration.ofDays(1);

  /**
   * The statement that wants a generation.
   *
   * @param now for a job, this stays the same while it waits
   */
  public record Claimant(String statement, String asker, Instant now) {
    public static Claimant of(StatementScope scope) {
      return new Claimant(scope.tracked().id(), scope.ownAsker(), scope.caller().now());
    }
  }

  /** A model whose answers also go to a view's own generation, where they do not expire. */
  static Model keepingAnswers(Model model, long generation) {
    // A new model with a dropped one's name must not get the generation that was erased with that.
    return model.keepingIn(new Model.Cache(generation ^ model.origin().generation(), FOR_EVER));
  }

  /** The model as each view, living or lately dropped, may have used it. */
  public static List<Model> keptByViews(ModelEntry model, CatalogView catalog) {
    return catalog.list(ViewGeneration.KEYSPACE).stream()
        .map(generation -> keepingAnswers(model.resolve(catalog), generation.id()))
        .toList();
  }

  /** Views that are begun from now on inherit no answers. A job keeps those that it has bought. */
  public static void closeAll(CatalogView catalog) {
    catalog.list(ViewGeneration.KEYSPACE).stream()
        .filter(generation -> generation.state() == State.OPEN)
        .forEach(generation -> generation.in(State.CLOSED).putIn(catalog));
  }

  /**
   * The generation that a new view would get. It changes nothing.
   *
   * @param own its transaction's catalog, which may have taken or closed one without a commit
   */
  public ViewGeneration forNewView(QualifiedName name, Claimant by, CatalogView own) {
    String view = RelationEntry.key(name);
    List<ViewGeneration> untaken =
        new CatalogView(log.snapshot())
            .list(ViewGeneration.KEYSPACE).stream()
                .filter(each -> each.view().equals(view) && each.state() != State.TAKEN)
                .toList();
    Predicate<ViewGeneration> isInherited =
        each ->
            each.state() == State.OPEN
                && find(own, each.id()).orElse(each).state() == State.OPEN
                && by.asker.equals(each.asker())
                && !each.used().isBefore(by.now.minus(GRACE));
    return untaken.stream()
        .filter(each -> each.statement().equals(by.statement))
        .findFirst()
        .or(
            () ->
                untaken.stream()
                    .filter(isInherited)
                    .max(Comparator.comparing(ViewGeneration::used)))
        .orElseGet(
            () ->
                new ViewGeneration(
                    ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0),
                    view,
                    State.OPEN,
                    by.now,
                    by.statement,
                    by.asker,
                    null));
  }

  /** The generation with which a refresh replaces a view's answers, in each of a job's runs. */
  static ViewGeneration forNewAnswers(RelationEntry view, Claimant by) {
    long hash =
        Hashing.sha256()
            .hashString(by.statement + " " + view.oid(), StandardCharsets.UTF_8)
            .asLong();
    return new ViewGeneration(
        hash | Long.MIN_VALUE, view.key(), State.CLOSED, by.now, by.statement, by.asker, null);
  }

  /** Records at once that a statement uses a generation, which its own commit then takes. */
  public void claim(ViewGeneration generation, StatementScope scope) {
    Claimant by = Claimant.of(scope);
    claim(generation, by);
    scope.transaction().changeTables().require(stillClaimed(generation.id()));
    scope.change(take(generation.usedBy(by.statement, by.asker)));
  }

  void claim(ViewGeneration generation, Claimant by) {
    Edit use =
        catalog ->
            find(catalog, generation.id())
                .orElse(generation)
                .usedBy(by.statement, by.asker)
                .putIn(catalog);
    log.commit(use::changeOf);
  }

  /**
   * Two CREATEs of one name may run at once, and the first may be renamed before the second ends.
   */
  static Edit take(ViewGeneration generation) {
    return catalog -> {
      if (find(catalog, generation.id()).orElse(generation).state() == State.TAKEN) {
        throw new ConflictException(
            "could not serialize access: another view of this name was created meanwhile");
      }
      generation.in(State.TAKEN).putIn(catalog);
    };
  }

  /** A refresh that began before a view left this generation may go on using it for a while. */
  static Edit leave(long id) {
    return catalog ->
        find(catalog, id).ifPresent(left -> left.usedBy(left.statement(), null).putIn(catalog));
  }

  /** For the commit of a view that has just claimed it. Once collected, it could keep no answer. */
  Consumer<CatalogSnapshot> stillClaimed(long id) {
    long claimed = log.cached().version();
    return catalog -> {
      if (catalog.version() >= claimed && find(new CatalogView(catalog), id).isEmpty()) {
        throw new ConflictException(
            "could not serialize access: the new answers of this view were erased after a day");
      }
    };
  }

  /**
   * Adds the answers that nothing can use any more to the {@link Erasures}.
   *
   * @param unfinishedJobs gives their query ids
   */
  public void collect(Instant now, Function<CatalogView, Set<String>> unfinishedJobs) {
    Edit retire =
        catalog -> {
          Set<String> jobs = unfinishedJobs.apply(catalog);
          Set<Long> inUse =
              views(catalog).map(RelationEntry.Materialized::answers).collect(Collectors.toSet());
          for (ViewGeneration each : catalog.list(ViewGeneration.KEYSPACE)) {
            if (each.used().isBefore(now.minus(GRACE))
                && !jobs.contains(each.statement())
                && !inUse.contains(each.id())) {
              catalog.remove(ViewGeneration.KEYSPACE, ViewGeneration.key(each.id()));
              for (ModelEntry model : catalog.list(Keyspace.MODELS)) {
                Erasures.add(catalog, keepingAnswers(model.resolve(catalog), each.id()));
              }
            }
          }
        };
    log.commit(retire::changeOf);
  }

  private static Optional<ViewGeneration> find(CatalogView catalog, long id) {
    return catalog.get(ViewGeneration.KEYSPACE, ViewGeneration.key(id));
  }

  static Stream<RelationEntry.Materialized> views(CatalogView catalog) {
    return catalog.list(Keyspace.RELATIONS).stream().flatMap(each -> each.materialized().stream());
  }
}
