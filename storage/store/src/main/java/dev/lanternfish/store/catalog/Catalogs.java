package dev.lanternfish.store.catalog;

import com.google.errorprone.annotations.FormatMethod;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RacingCheck;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes stores, and opens only those that were made where they now are. */
public final class Catalogs {
  private static final Logger LOG = LoggerFactory.getLogger(Catalogs.class);
  private static final Duration UPGRADE_POLL = Duration.ofMillis(200);

  private Catalogs() {}

  /** Makes a store in an empty place. Returns false, with nothing changed, if one is there. */
  public static boolean init(ObjectStore place) {
    ObjectStore store = RetryDeadline.untilAnswered(() -> RestoredStore.orPlace(place));
    Catalog catalog = RetryDeadline.untilAnswered(() -> new Catalog(store));
    if (RetryDeadline.untilAnswered(catalog::peek).version() != CatalogSnapshot.ABSENT) {
      return false;
    }
    // An init that was interrupted, or runs at the same time, may have written these.
    requireEmpty(
        store,
        List.of(
            RacingCheck.FOLDER,
            Heads.MAIN,
            Heads.TWIN,
            EntryCopies.FOLDER,
            CatalogLog.entryKey(1)));
    RacingCheck.verify(store);
    StoreIdentity identity = newIdentity(store);
    catalog.commit(
        newest ->
            StoreIdentity.of(newest).isEmpty()
                ? identity.put().and(StoreFormat.putCurrent())
                : Change.NONE);
    return catalog.identity().equals(identity);
  }

  /** Refuses a place that holds any key without one of these prefixes. */
  public static void requireEmpty(ObjectStore store, List<String> ours) {
    store.list("").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> ours.stream().noneMatch(key::startsWith))
        .findFirst()
        .ifPresent(
            key -> {
              throw refusal(
                  "an empty place is needed, but \"%s\" holds \"%s\"", store.uri(""), key);
            });
  }

  /** For a coordinator, which upgrades an older store. */
  public static Catalog openAndUpgrade(ObjectStore store, Migration migration) {
    return openAndUpgrade(store, migration, _ -> {});
  }

  /** The same, with a step that gets an older store's catalog before anything is written. */
  public static Catalog openAndUpgrade(
      ObjectStore store, Migration migration, Consumer<CatalogSnapshot> beforeUpgrade) {
    Catalog catalog = openExisting(store, migration);
    if (StoreFormat.isOld(catalog.cached())) {
      beforeUpgrade.accept(catalog.cached());
    }
    RacingCheck.verify(store);
    if (StoreFormat.isOld(catalog.cached())) {
      int format = StoreFormat.of(catalog.cached());
      requireNoHole(catalog, store);

      Change identity = newIdentity(store).put();
      catalog.commit(old -> StoreFormat.upgrade(old, identity, migration));
      // An older node reads only the newest checkpoint before it waits for a leader.
      new CatalogLog(store).checkpoint(catalog.cached());
      LOG.info("Upgraded the store from format {}", format);
    }
    return fenced(requireInPlace(catalog, store), store);
  }

  /** Format 1 has no head, so only a listing shows a hole in its log. */
  static void requireNoHole(Catalog catalog, ObjectStore store) {
    CatalogLog log = new CatalogLog(store);
    long last = log.lastListed();
    long reached = catalog.peek().version();
    if (reached < last) {
      throw log.missing(reached + 1);
    }
  }

  /** For a tool, which must not upgrade a store under a cluster of older nodes. */
  public static Catalog openUpgraded(ObjectStore store, Migration migration) {
    Catalog catalog = openExisting(store, migration);
    if (StoreFormat.isOld(catalog.cached())) {
      throw refusal(
          "the store at \"%s\" has format %d: upgrade it first, by starting a coordinator of this release",
          store.uri(""), StoreFormat.of(catalog.cached()));
    }
    return catalog;
  }

  /** For a worker, which waits for the upgrade so that it cannot stop a cluster of older nodes. */
  public static Catalog open(ObjectStore store, Migration migration) {
    Catalog catalog = openExisting(store, migration);
    if (StoreFormat.isOld(catalog.cached())) {
      LOG.info(
          "The store has an older format; waiting for a coordinator of this release to upgrade it");
      while (StoreFormat.isOld(RetryDeadline.untilAnswered(catalog::peek))) {
        Sleeper.SYSTEM.sleep(UPGRADE_POLL);
      }
    }
    return fenced(requireInPlace(catalog, store), store);
  }

  private static Catalog openExisting(ObjectStore store, Migration migration) {
    Catalog catalog =
        RetryDeadline.untilAnswered(() -> new Catalog(store, Sleeper.SYSTEM, migration));
    if (RetryDeadline.untilAnswered(catalog::peek).version() == CatalogSnapshot.ABSENT) {
      throw refusal(
          "there is no store at \"%s\": check the name, or make one with 'lanternfish init'",
          store.uri(""));
    }
    return StoreIdentity.of(catalog.cached()).isEmpty() ? catalog : requireInPlace(catalog, store);
  }

  private static Catalog requireInPlace(Catalog catalog, ObjectStore store) {
    requireAt(store, catalog.identity().location());
    return catalog;
  }

  /** Keeps this node from a store that is later restored in its directory. */
  private static Catalog fenced(Catalog catalog, ObjectStore store) {
    if (store instanceof DirectoryStore directory) {
      directory.fenceBy("catalog/id-" + catalog.identity().id());
      // The mark may have been made in the next store.
      var _ = RetryDeadline.untilAnswered(catalog::peek);
    }
    return catalog;
  }

  /** Refuses a copy, whose tables would still name the original's files. */
  public static void requireAt(ObjectStore store, String location) {
    if (!store.isAt(location)) {
      throw refusal(
          "\"%s\" is a copy of the store at \"%s\": make a store from it with 'lanternfish restore'",
          store.uri(""), location);
    }
  }

  private static StoreIdentity newIdentity(ObjectStore store) {
    return new StoreIdentity(UUID.randomUUID(), store.uri(""));
  }

  @FormatMethod
  private static SqlException refusal(String format, Object... arguments) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, format.formatted(arguments));
  }
}
