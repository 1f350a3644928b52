package dev.lanternfish.calls.flight;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The store's record of each {@link VectorSpace}. No commit names a record, so each has a copy in
 * another folder, which is written after it. The copy tells a lost record from one that was never
 * written, and brings it back.
 */
public final class VectorSpaceFiles {
  public static final String RECORDS = "vector-spaces/";
  public static final String COPIES = "vector-space-copies/";
  public static final ImmutableList<String> FOLDERS = ImmutableList.of(RECORDS, COPIES);

  private static final Pattern KEY =
      Pattern.compile("(%s|%s)[0-9a-f]{16}/[0-9a-f]{64}".formatted(RECORDS, COPIES));

  private VectorSpaceFiles() {}

  public static boolean isOurs(String key) {
    return KEY.matcher(key).matches();
  }

  public static boolean isCopy(String key) {
    return key.startsWith(COPIES) && isOurs(key);
  }

  public static String recordOf(String copy) {
    return RECORDS + copy.substring(COPIES.length());
  }

  private static String copyOf(String record) {
    return COPIES + record.substring(RECORDS.length());
  }

  /**
   * The space that is recorded under a key. The offered one is recorded if none ever was. It writes
   * only what is missing, so a full store still serves a model that has had a reply.
   */
  static VectorSpace settle(ObjectStore store, String key, VectorSpace offered) {
    byte[] copy = store.get(copyOf(key)).orElse(null);
    byte[] record = store.get(key).orElse(null);
    if (record == null) {
      if (copy != null) {
        parse(store, copyOf(key), copy);
      }
      store.putIfAbsent(key, copy == null ? Sealed.write(offered) : copy);
      record = store.require(key, () -> store.get(key));
    }
    VectorSpace space = parse(store, key, record);
    if (copy == null) {
      store.putIfAbsent(copyOf(key), record);
    }
    return space;
  }

  @CanIgnoreReturnValue
  private static VectorSpace parse(ObjectStore store, String key, byte[] content) {
    return Sealed.read(content, VectorSpace.class, store.uri(key));
  }

  /** Gives each record a copy. Stores of format 4 and earlier have none, and nor do backups. */
  public static void addCopies(ObjectStore store) {
    List<String> records =
        store.list(RECORDS).stream()
            .map(ObjectStore.Listed::key)
            .filter(VectorSpaceFiles::isOurs)
            .toList();
    for (String key : records) {
      store.get(key).ifPresent(record -> store.putIfAbsent(copyOf(key), record));
    }
  }

  /** Fails with the name of a file that is damaged, or of the missing record of a copy. */
  public static void verify(ObjectStore store, String key) {
    store.get(key).ifPresent(content -> parse(store, key, content));
    if (isCopy(key) && store.stat(recordOf(key)).isEmpty() && store.stat(key).isPresent()) {
      throw StoreException.missing(store.uri(recordOf(key)));
    }
  }

  /** Deletes the files of a namespace whose answers are erased. */
  public static void erase(ObjectStore store, CacheNamespace namespace) {
    // The copies go first, so that no record seems lost.
    for (String folder : FOLDERS.reverse()) {
      store
          .list(folder + CacheNamespace.hex(namespace.id()) + "/")
          .forEach(each -> store.delete(each.key()));
    }
  }
}
