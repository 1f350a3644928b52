package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store or a copy of one, as the tools read it: nothing is written, and the head and the log are
 * repaired only in memory. A copy has the head in the form of the store that it came from, which is
 * an object's content on S3 and a file's name in a directory. A copy made in several passes has
 * several names.
 */
final class CopyView implements ObjectStore {
  private final ObjectStore store;
  private final Map<String, Head> raised = new ConcurrentHashMap<>();
  private final Map<String, byte[]> written = new ConcurrentHashMap<>();

  CopyView(ObjectStore store) {
    this.store = store;
  }

  @Override
  public Optional<Cell> cell(String key) {
    List<String> stored =
        store
            .get(key)
            .map(content -> List.of(new String(content, US_ASCII)))
            .orElseGet(
                () ->
                    store.list(key + "/").stream()
                        .map(file -> file.key().substring(file.key().lastIndexOf('=') + 1))
                        .toList());
    // A listing that overlaps a commit may show no name, which the store's own read allows for.
    if (stored.isEmpty()) {
      stored = store.cell(key).map(Cell::value).stream().toList();
    }
    List<Head> sound = stored.stream().flatMap(value -> Head.parse(value).stream()).toList();
    if (sound.isEmpty() && !stored.isEmpty()) {
      throw StoreException.damaged(uri(key), null);
    }
    return Stream.concat(Stream.ofNullable(raised.get(key)), sound.stream())
        .reduce(Head::max)
        .map(head -> new Cell(head.text(), head.text()));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    raised.put(key, Head.parse(value).orElseThrow());
    return true;
  }

  /** It stands for whichever store it shows, since no write reaches that. */
  @Override
  public boolean isAt(String location) {
    return true;
  }

  @Override
  public String uri(String key) {
    return store.uri(key);
  }

  @Override
  public Optional<byte[]> get(String key) {
    return Optional.ofNullable(written.get(key)).or(() -> store.get(key));
  }

  @Override
  public <T> T require(String key, Supplier<Optional<T>> read) {
    return store.require(key, read);
  }

  @Override
  public Optional<Listed> stat(String key) {
    return store.stat(key);
  }

  @Override
  public List<Listed> list(String prefix) {
    return store.list(prefix);
  }

  @Override
  public Reader open(String key) {
    return store.open(key);
  }

  @Override
  public void put(String key, byte[] content) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return get(key).isEmpty() && written.putIfAbsent(key, content) == null;
  }

  @Override
  public void replace(String key, byte[] content) {
    written.put(key, content);
  }

  @Override
  public boolean canTear() {
    return store.canTear();
  }

  @Override
  public void delete(String key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Upload create(String key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Upload createOrReplace(String key) {
    throw new UnsupportedOperationException();
  }
}
