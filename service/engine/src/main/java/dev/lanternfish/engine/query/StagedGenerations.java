package dev.lanternfish.engine.query;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;

/**
 * The namespaces that a transaction uses before it has committed their model's generation. Each is
 * noted apart from the transaction, so that its answers can be erased if that never commits.
 */
public final class StagedGenerations {
  private static final Duration LONGEST_TRANSACTION = Duration.ofDays(1);
  private static final Duration MEMORY = Duration.ofDays(30);

  /**
   * @param generation the model's first, for a view's own namespace
   * @param erased such a note stays, so that its transaction cannot commit a namespace that is
   *     retired
   */
  private record Note(
      @JsonProperty("shelf") CacheNamespace namespace,
      String model,
      long generation,
      Instant at,
      boolean erased) {
    static final Keyspace<Note> KEYSPACE = Keyspace.of("staged-generation", Note.class);

    String key() {
      return Keyspace.path(Long.toHexString(generation), Long.toHexString(namespace.id()));
    }

    boolean isCommitted(CatalogView catalog) {
      return catalog
          .get(Keyspace.MODELS, model)
          .filter(
              now -> now.cacheGeneration() == generation || now.origin().generation() == generation)
          .isPresent();
    }
  }

  private StagedGenerations() {}

  /** Before the model is called, in a transaction that has staged changes. */
  static void note(Catalog log, Model model) {
    if (model.common() == null) {
      note(log, model, model.cacheGeneration());
    } else {
      note(log, model, model.origin().generation());
      note(log, model.inCommon());
    }
  }

  private static void note(Catalog log, Model model, long generation) {
    var note = new Note(CacheNamespace.of(model), model.name(), generation, Instant.now(), false);
    Predicate<CatalogView> isDue =
        catalog -> !note.isCommitted(catalog) && !catalog.contains(Note.KEYSPACE, note.key());
    if (isDue.test(new CatalogView(log.cached()))) {
      Edit add =
          catalog -> {
            if (isDue.test(catalog)) {
              catalog.put(Note.KEYSPACE, note.key(), note);
            }
          };
      log.commit(add::changeOf);
    }
  }

  /** For the edit that gives a model the generation. */
  public static void requireNotErased(CatalogView catalog, long generation) {
    if (catalog.list(Note.KEYSPACE, Long.toHexString(generation)).stream().anyMatch(Note::erased)) {
      throw new ConflictException(
          "could not serialize access: the answers that this transaction bought were cleared");
    }
  }

  /** Adds to the {@link Erasures} those of some models, and those too old ever to be committed. */
  public static void retire(Catalog log, Predicate<String> models) {
    Instant now = Instant.now();
    Edit retire =
        catalog -> {
          for (Note note : catalog.list(Note.KEYSPACE)) {
            if (note.erased() ? note.at().isBefore(now.minus(MEMORY)) : note.isCommitted(catalog)) {
              catalog.remove(Note.KEYSPACE, note.key());
            } else if (!note.erased()
                && (models.test(note.model())
                    || note.at().isBefore(now.minus(LONGEST_TRANSACTION)))) {
              Erasures.add(catalog, note.namespace());
              catalog.put(
                  Note.KEYSPACE,
                  note.key(),
                  new Note(note.namespace(), note.model(), note.generation(), now, true));
            }
          }
        };
    if (!new CatalogView(log.cached()).list(Note.KEYSPACE).isEmpty()) {
      log.commit(retire::changeOf);
    }
  }
}
