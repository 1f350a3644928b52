package dev.lanternfish.store;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Watches a store's delays. It tells that the store has stopped answering, long before a request
 * times out, and passes a remote store's ranged reads and uploads through a {@link StoreGate}.
 */
public final class WatchedStore implements ObjectStore {
  private static final Counter ANSWERED =
      Metrics.counter("lanternfish.store.requests", "outcome", "answered");
  private static final Counter FAILED =
      Metrics.counter("lanternfish.store.requests", "outcome", "failed");

  private static final class Wait implements AutoCloseable {
    final long startNanos = System.nanoTime();
    final Set<Wait> open;

    Wait(Set<Wait> open) {
      this.open = open;
      open.add(this);
    }

    @Override
    public void close() {
      open.remove(this);
    }
  }

  private final ObjectStore store;
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final StoreGate gate = new StoreGate();
  private volatile long answeredNanos = System.nanoTime();

  public WatchedStore(ObjectStore store) {
    this.store = store;
  }

  /** For how long some request has been open with no answer to it or to any other. */
  public Duration silence() {
    long now = System.nanoTime();
    long longest = waits.stream().mapToLong(wait -> now - wait.startNanos).max().orElse(0);
    return Duration.ofNanos(Math.min(longest, now - answeredNanos));
  }

  /** Says how many nodes run statements on this store. */
  public void shareAmong(int nodes) {
    gate.setNodes(nodes);
  }

  /** Runs a tiny read of the same store, from which an idle node learns the best delay. */
  public void probe(Runnable read) {
    long start = System.nanoTime();
    read.run();
    gate.noteProbe(System.nanoTime() - start);
  }

  /** The wait for a turn is no silence of the store's, so it comes before {@link #ask}. */
  private void inTurn(StoreGate.Kind kind, long bytes, Runnable request) {
    if (store.isRemote()) {
      gate.pass(kind, bytes, request);
    } else {
      request.run();
    }
  }

  private <T> T ask(Supplier<T> request) {
    try (Wait _ = new Wait(waits)) {
      T answer = request.get();
      answeredNanos = System.nanoTime();
      ANSWERED.increment();
      return answer;
    } catch (StoreException e) {
      FAILED.increment();
      throw e;
    }
  }

  private void tell(Runnable request) {
    ask(
        () -> {
          request.run();
          return true;
        });
  }

  private void writeNew(Runnable request) {
    CancellableRequest.run(() -> tell(request));
  }

  @Override
  public boolean isRemote() {
    return store.isRemote();
  }

  @Override
  public ObjectStore place() {
    return store.place();
  }

  @Override
  public String uri(String key) {
    return store.uri(key);
  }

  @Override
  public Optional<byte[]> get(String key) {
    return CancellableRequest.await(() -> ask(() -> store.get(key)));
  }

  @Override
  public Optional<Listed> stat(String key) {
    return CancellableRequest.await(() -> ask(() -> store.stat(key)));
  }

  @Override
  public void put(String key, byte[] content) {
    writeNew(() -> store.put(key, content));
  }

  @Override
  public void replace(String key, byte[] content) {
    tell(() -> store.replace(key, content));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return ask(() -> store.putIfAbsent(key, content));
  }

  @Override
  public boolean isAt(String location) {
    return store.isAt(location);
  }

  @Override
  public <T> T require(String key, Supplier<Optional<T>> read) {
    return store.require(key, read);
  }

  @Override
  public Optional<Cell> cell(String key) {
    return ask(() -> store.cell(key));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    return ask(() -> store.swap(key, expected, value));
  }

  @Override
  public List<Listed> list(String prefix) {
    return store.list(prefix);
  }

  @Override
  public void forEachListed(String prefix, Consumer<Listed> action) {
    store.forEachListed(prefix, action);
  }

  @Override
  public void delete(String key) {
    tell(() -> store.delete(key));
  }

  @Override
  public void deleteAll(List<String> keys) {
    if (store.isRemote()) {
      tell(() -> store.deleteAll(keys));
    } else {
      keys.forEach(this::delete);
    }
  }

  @Override
  public Exports exports() {
    return store.exports();
  }

  @Override
  public void discardUploads(String prefix, Predicate<String> keys) {
    store.discardUploads(prefix, keys);
  }

  @Override
  public Reader open(String key) {
    return reader(key, (bytes, read) -> inTurn(StoreGate.Kind.READ, bytes, read));
  }

  /**
   * Waits for a turn to read so many bytes of an object that must exist. By then, less may be
   * needed.
   *
   * @param read makes at most one request, and returns its size or else 0
   */
  public void readInTurn(String key, long bytes, ToLongFunction<Reader> read) {
    try (Reader reader =
        new InsistentReader(this, key, () -> reader(key, (_, request) -> request.run()))) {
      if (store.isRemote()) {
        gate.passUpTo(StoreGate.Kind.READ, bytes, () -> read.applyAsLong(reader));
      } else {
        var _ = read.applyAsLong(reader);
      }
    }
  }

  private Reader reader(String key, BiConsumer<Integer, Runnable> turns) {
    Reader reader = store.open(key);
    return new Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        turns.accept(length, () -> tell(() -> reader.readFully(position, buffer, offset, length)));
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  @Override
  public Upload create(String key) {
    return watch(store.create(key));
  }

  @Override
  public Upload createOrReplace(String key) {
    return watch(store.createOrReplace(key));
  }

  private Upload watch(Upload upload) {
    return new Upload() {
      private long unsentBytes;

      @Override
      public void write(byte[] bytes, int offset, int length) {
        unsentBytes += length;
        // A part is sent when the first byte after it comes.
        long sent = (unsentBytes - 1) / S3Upload.FIRST_PART_BYTES * S3Upload.FIRST_PART_BYTES;
        unsentBytes -= sent;
        if (sent > 0) {
          inTurn(StoreGate.Kind.WRITE, sent, () -> append(bytes, offset, length));
        } else {
          append(bytes, offset, length);
        }
      }

      /** It may only fill a buffer, so its return is no answer. */
      private void append(byte[] bytes, int offset, int length) {
        try (Wait _ = new Wait(waits)) {
          upload.write(bytes, offset, length);
        }
      }

      @Override
      public void finish() {
        inTurn(StoreGate.Kind.OTHER, unsentBytes, () -> writeNew(upload::finish));
      }

      @Override
      public long retainedBytes() {
        return upload.retainedBytes();
      }

      @Override
      public void close() {
        upload.close();
      }
    };
  }
}
