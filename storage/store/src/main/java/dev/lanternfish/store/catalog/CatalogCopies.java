package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.CatalogLog.Checkpoint;
import java.util.Optional;
import java.util.function.Consumer;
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

  public static byte[] seal(CatalogSnapshot snapshot) {
    return Checkpoint.seal(snapshot);
  }

  public static CatalogSnapshot unseal(byte[] file, String uri) {
    return Sealed.read(file, Checkpoint.class, uri).snapshot();
  }

  /** Opens the catalog of a store or of a copy, for reading. It writes nothing there. */
  public static Catalog read(ObjectStore store, Migration migration) {
    Catalog catalog = new Catalog(new CopyView(store), Sleeper.SYSTEM, migration);
    if (StoreIdentity.of(catalog.peek()).isEmpty()) {
      Catalogs.requireNoHole(catalog, store);
    }
    return catalog;
  }

  /** Nodes, unlike the tools, read the head only in their own store's form. */
  public static void verifyHead(ObjectStore store, CatalogSnapshot catalog) {
    if (StoreIdentity.of(catalog).filter(identity -> store.isAt(identity.location())).isPresent()) {
      Heads.read(store)
          // No twin is due in an older format, or before the first raise of a restored store.
          .filter(
              heads ->
                  heads.main().head() == null
                      || (heads.head().raisedAt() != null && !StoreFormat.isOld(catalog)))
          .flatMap(Heads::missing)
          .ifPresent(copy -> store.require(copy.key(), () -> store.cell(copy.key())));
    }
  }

  /** Reads every entry and checkpoint that is kept, and reports each that cannot be read. */
  public static void verify(ObjectStore store, Consumer<SqlException> problems) {
    CatalogLog log = new CatalogLog(new CopyView(store));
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
          Optional<Head> head = Heads.read(new CopyView(store)).map(Heads::head);
          long last = Math.max(listed, head.map(Head::version).orElse(listed));
          LongStream.rangeClosed(head.map(Head::floor).orElse(0L) + 1, last)
              .forEach(number -> check.accept(() -> log.require(number)));
        });
  }
}
