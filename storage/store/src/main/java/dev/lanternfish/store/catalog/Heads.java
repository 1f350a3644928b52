package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStore.Cell;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two stored copies of the {@link Head}, as one read found them. At least one is present.
 *
 * <p>An overwrite that is cut off may leave the old value, the new one or nothing. So a new value
 * goes first to the twin and then to the main copy, and only from a state in which they are equal.
 * Then one key at a time has a write whose condition holds, and the other covers every acknowledged
 * commit. See journal/two-heads.md.
 */
record Heads(Copy main, Copy twin) {
  static final String MAIN = "catalog/head";
  static final String TWIN = "catalog/head-next";
  static final List<String> KEYS = List.of(MAIN, TWIN);

  /** One key's value, and the cell to swap it by. Both are null if it is missing. */
  record Copy(String key, @Nullable Head head, @Nullable Cell cell) {
    static Copy read(ObjectStore store, String key) {
      Optional<Cell> cell = store.cell(key);
      Optional<Head> head = cell.flatMap(found -> Head.parse(found.value()));
      if (cell.isPresent() && head.isEmpty()) {
        throw StoreException.damaged(store.uri(key), null);
      }
      return new Copy(key, head.orElse(null), cell.orElse(null));
    }

    boolean covers(long version) {
      return head != null && head.version() >= version;
    }
  }

  /** Empty if both are missing. */
  static Optional<Heads> read(ObjectStore store) {
    Executor beside = store.isRemote() ? Thread::startVirtualThread : Runnable::run;
    var twin = CompletableFuture.supplyAsync(() -> Copy.read(store, TWIN), beside);
    try {
      return Optional.of(new Heads(Copy.read(store, MAIN), twin.get()))
          .filter(both -> both.main.head != null || both.twin.head != null);
    } catch (ExecutionException e) {
      throw SqlException.from(e.getCause() instanceof Throwable cause ? cause : e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.unclear("interrupted while reading the catalog", e);
    }
  }

  /** Whether either key is there, sound or not. */
  static boolean exist(ObjectStore store) {
    return KEYS.stream().anyMatch(key -> store.cell(key).isPresent());
  }

  /** False if there is a head. A twin that this leaves out is made by the next reader. */
  static boolean create(ObjectStore store, Head first) {
    return store.swap(MAIN, null, first.text()) && store.swap(TWIN, null, first.text());
  }

  /** What the two say together. */
  Head head() {
    return Stream.concat(Stream.ofNullable(main.head), Stream.ofNullable(twin.head))
        .reduce(Head::max)
        .orElseThrow();
  }

  /** Whether a version would outlast the loss of either copy. */
  boolean cover(long version) {
    return main.covers(version) && twin.covers(version);
  }

  /** Whether both copies are the same, and of this very version. */
  boolean name(CatalogSnapshot version) {
    return main.head != null
        && main.head.equals(twin.head)
        && main.head.version() == version.version()
        && main.head.entry() != null
        && main.head.entry().equals(version.lastEntry());
  }

  Optional<Copy> missing() {
    return Stream.of(twin, main).filter(copy -> copy.head == null).findFirst();
  }

  /** The copy that must get {@link #head} next, if they differ. */
  Optional<Copy> lagging() {
    return Stream.of(twin, main).filter(copy -> !head().equals(copy.head)).findFirst();
  }
}
