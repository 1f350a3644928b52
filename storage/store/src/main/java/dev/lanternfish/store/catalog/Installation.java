package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogLog.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;

/**
 * Makes a store with a new identity, whose log goes on from a version of another. Until the head is
 * written, which comes last, no node opens it.
 *
 * <p>A run that looks interrupted may still be alive beside its repeat. So each drafts its files
 * aside, one put-if-absent chooses a draft, and every run copies only that one into place. A late
 * run then writes the same bytes again, which harms nothing.
 */
public final class Installation {
  private static final String DRAFTS = "restoring/";
  private static final String CHOSEN = DRAFTS + "chosen.json";

  /**
   * @param version the one that was restored
   */
  private record Draft(UUID id, long version, UUID lastEntry, List<String> keys) {}

  private final ObjectStore store;
  private final CatalogSnapshot restored;
  private final StoreIdentity identity;
  private final UUID id = UUID.randomUUID();
  private final List<String> keys = new ArrayList<>();

  public Installation(ObjectStore store, CatalogSnapshot restored) {
    this.store = store;
    this.restored = restored;
    identity = new StoreIdentity(id, store.uri(""));
  }

  public static void requireNoStore(ObjectStore store) {
    if (Heads.exist(store)) {
      throw alreadyAStore(store, "choose an empty place");
    }
  }

  public void bookmark(CatalogSnapshot version) {
    add(CatalogLog.bookmarkKey(version.version()), Checkpoint.seal(version.with(identity.put())));
  }

  /**
   * @param first the first commit, given its version
   */
  public void finish(LongFunction<Change> first) {
    CatalogSnapshot base =
        restored.next(identity.put().and(identity.descendFrom(restored)), UUID.randomUUID());
    Entry entry = Entry.of(base, first.apply(base.version() + 1));
    add(CatalogLog.entryKey(1), CatalogLog.BLANK);
    add(CatalogLog.entryKey(base.version() + 1), Sealed.write(entry));
    for (CatalogSnapshot version : List.of(base, entry.applyTo(base))) {
      add(CatalogLog.checkpointKey(version.version()), Checkpoint.seal(version));
    }
    store.putIfAbsent(CHOSEN, Sealed.write(new Draft(id, restored.version(), entry.id(), keys)));
    try {
      Draft chosen = Sealed.read(read(CHOSEN), Draft.class, store.uri(CHOSEN));
      chosen.keys.forEach(key -> store.put(key, read(aside(chosen.id, key))));
      Heads.create(store, new Head(chosen.version + 2, chosen.version + 1, chosen.lastEntry, null));
      requireHeadOf(chosen);
      if (chosen.version != restored.version()) {
        throw alreadyAStore(store, "an earlier run restored version " + chosen.version + " there");
      }
    } finally {
      if (Heads.exist(store)) {
        store.list(DRAFTS).forEach(file -> store.delete(file.key()));
      }
    }
  }

  /** A dead cluster's last request may arrive after its store was emptied. */
  private void requireHeadOf(Draft chosen) {
    String refusal = "it has another store's head, so empty it and restore again";
    CatalogSnapshot found;
    try {
      found = CatalogCopies.read(store, Migration.NONE).cached();
    } catch (SqlException e) {
      throw StoreException.isUnclear(e)
          ? e
          : alreadyAStore(store, refusal + " (" + e.getMessage() + ")");
    }
    if (StoreIdentity.of(found).filter(it -> it.id().equals(chosen.id)).isEmpty()) {
      throw alreadyAStore(store, refusal);
    }
  }

  private void add(String key, byte[] content) {
    store.put(aside(id, key), content);
    keys.add(key);
  }

  private static String aside(UUID draft, String key) {
    return DRAFTS + draft + "/" + key;
  }

  /** Drafts are deleted once there is a head, and after that a choice would be a second one. */
  private byte[] read(String key) {
    return store.require(
        key,
        () -> {
          var content = store.get(key);
          requireNoStore(store);
          return content;
        });
  }

  private static SqlException alreadyAStore(ObjectStore store, String advice) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "there is already a store at \"" + store.uri("") + "\": " + advice);
  }
}
