package dev.lanternfish.store.catalog;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/**
 * Copies of the entries whose put was not seen to be acknowledged. Such an entry may be {@linkplain
 * ObjectStore#canTear torn}, so that a rival still wins its key. The head names the entry that
 * counts, and its copy, stored by id before the head is raised, puts it back.
 */
record EntryCopies(ObjectStore store) {
  static final String FOLDER = "catalog/spares/";

  void keep(long number, Entry entry) {
    if (store.canTear()) {
      store.putIfAbsent(key(number, entry.id()), Sealed.write(entry));
    }
  }

  Optional<Entry> find(long number, UUID id) {
    String key = key(number, id);
    return store
        .find(key, () -> store.get(key))
        .map(bytes -> Sealed.read(bytes, Entry.class, store.uri(key)));
  }

  Optional<byte[]> any(long number) {
    return store.canTear()
        ? store.list(stem(number)).stream().findFirst().flatMap(file -> store.get(file.key()))
        : Optional.empty();
  }

  void deleteUpTo(long floor) {
    store.deleteAll(
        store.list(FOLDER).stream()
            .map(ObjectStore.Listed::key)
            .filter(key -> key.matches(FOLDER + "\\d{20}\\.[0-9a-f-]{36}\\.json"))
            .filter(key -> key.compareTo(stem(floor + 1)) < 0)
            .toList());
  }

  private static String key(long number, UUID id) {
    return stem(number) + id + ".json";
  }

  private static String stem(long number) {
    return String.format(Locale.ROOT, "%s%020d.", FOLDER, number);
  }
}
