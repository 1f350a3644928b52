package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogLog.Checkpoint;
import java.util.Collection;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The catalog's part in backing up, restoring and verifying a store. */
public final class CatalogCopies {
  private CatalogCopies() {}

  public static JsonNode toJson(CatalogSnapshot snapshot) {
    return Json.MAPPER.valueToTree(Checkpoint.of(snapshot));
  }

  public static CatalogSnapshot fromJson(JsonNode json) {
    return Json.MAPPER.convertValue(json, Checkpoint.class).snapshot();
  }

  public static boolean holdsCatalog(ObjectStore store) {
    return store.cell(Head.KEY).isPresent();
  }

  /**
   * Makes a store with a new identity, whose log goes on from a version of another. Until the head
   * is written, which comes last, no node opens it.
   *
   * @param first the first commit, given its version
   */
  public static void install(
      ObjectStore store,
      CatalogSnapshot snapshot,
      Collection<CatalogSnapshot> bookmarks,
      LongFunction<Change> first) {
    CatalogLog log = new CatalogLog(store);
    Change identity = new StoreIdentity(UUID.randomUUID(), store.uri("")).put();
    bookmarks.forEach(bookmark -> log.bookmark(bookmark.with(identity)));
    CatalogSnapshot base = snapshot.next(identity, UUID.randomUUID());
    Entry entry = Entry.of(base, first.apply(base.version() + 1));
    store.put(CatalogLog.entryKey(1), CatalogLog.BLANK);
    store.put(CatalogLog.entryKey(base.version() + 1), Sealed.write(entry));
    log.checkpoint(base);
    log.checkpoint(entry.applyTo(base));
    Head.create(store, base.version() + 1, base.version());
  }

  /** Reads every entry and checkpoint that is kept, and reports each that cannot be read. */
  public static void verify(ObjectStore store, Consumer<SqlException> problems) {
    CatalogLog log = new CatalogLog(store);
    Consumer<Runnable> check =
        read -> {
          try {
            read.run();
          } catch (SqlException e) {
            problems.accept(e);
          }
        };
    log.checkpoints().forEach(version -> check.accept(() -> log.readCheckpoint(version)));
    check.accept(
        () -> {
          long listed = log.lastListed();
          Optional<Head> head = Head.read(store);
          long last = Math.max(listed, head.map(Head::version).orElse(listed));
          LongStream.rangeClosed(head.map(Head::floor).orElse(0L) + 1, last)
              .forEach(number -> check.accept(() -> log.require(number)));
        });
  }
}
