package dev.lanternfish.store;

import dev.lanternfish.core.SqlState;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads an object that must exist, and {@linkplain ObjectStore#require asks again} if denied. */
public final class InsistentReader implements ObjectStore.Reader {
  private final ObjectStore store;
  private final String key;
  private final ObjectStore.Reader reader;

  public InsistentReader(ObjectStore store, String key) {
    this(store, key, () -> store.open(key));
  }

  public InsistentReader(ObjectStore store, String key, Supplier<ObjectStore.Reader> open) {
    this.store = store;
    this.key = key;
    reader = insist(open);
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) {
    insist(
        () -> {
          reader.readFully(position, buffer, offset, length);
          return true;
        });
  }

  @Override
  public void close() {
    reader.close();
  }

  private <T> T insist(Supplier<T> request) {
    return store.require(
        key,
        () -> {
          try {
            return Optional.of(request.get());
          } catch (StoreException e) {
            if (e.state() != SqlState.UNDEFINED_FILE) {
              throw e;
            }
            return Optional.empty();
          }
        });
  }
}
