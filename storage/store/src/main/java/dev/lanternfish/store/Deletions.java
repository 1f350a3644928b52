package dev.lanternfish.store;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes any number of objects in batches, while their keys are still being found. It holds only
 * the batches that are under way. See journal/collecting-a-fed-table.md.
 */
public final class Deletions {
  /** S3 takes 1,000, but a busy store must answer all that are under way before they time out. */
  private static final int KEYS_PER_REQUEST = 250;

  private static final int REQUESTS_AT_ONCE = 8;

  /**
   * A directory may be restored in place, with the same keys. So few of them are deleted after each
   * check.
   */
  private static final int LOCAL_KEYS_AT_ONCE = 128;

  /** Keys that are found one after another. */
  @FunctionalInterface
  public interface Keys {
    void forEach(Consumer<String> action);
  }

  private final ObjectStore store;
  private final AtomicReference<@Nullable StoreException> refusal = new AtomicReference<>();

  private Deletions(ObjectStore store) {
    this.store = store;
  }

  /** Deletes what the store allows, and then throws its first refusal. An outage ends it sooner. */
  public static void run(ObjectStore store, Keys keys) {
    run(store, keys, _ -> {});
  }

  /** The same for some of the objects whose keys start with a prefix. */
  public static void under(ObjectStore store, String prefix, Predicate<ObjectStore.Listed> which) {
    run(
        store,
        delete ->
            store.forEachListed(
                prefix,
                object -> {
                  if (which.test(object)) {
                    delete.accept(object.key());
                  }
                }));
  }

  /**
   * @param before gets each batch before it is deleted, on any thread, and ends all if it throws
   */
  public static void run(ObjectStore store, Keys keys, Consumer<List<String>> before) {
    var deletions = new Deletions(store);
    boolean remote = store.isRemote();
    Requests.forEach(
        Stream.of(keys)
            .<String>mapMulti(Keys::forEach)
            .gather(Gatherers.windowFixed(remote ? KEYS_PER_REQUEST : LOCAL_KEYS_AT_ONCE)),
        remote ? REQUESTS_AT_ONCE : 1,
        batch -> {
          before.accept(batch);
          if (!remote || refusalOf(() -> store.deleteAll(batch)) != null) {
            Requests.forEach(batch, deletions::deleteOne);
          }
        });
    if (deletions.refusal.get() instanceof StoreException first) {
      throw first;
    }
  }

  private void deleteOne(String key) {
    refusal.compareAndSet(null, refusalOf(() -> store.delete(key)));
  }

  private static @Nullable StoreException refusalOf(Runnable request) {
    try {
      request.run();
      return null;
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      return e;
    }
  }
}
