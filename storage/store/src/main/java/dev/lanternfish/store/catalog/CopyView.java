package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lanternfish.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store or a copy of one, as the tools read it: nothing is written, and the head is raised only
 * in memory. A copy has the head in the form of the store that it came from, which is an object's
 * content on S3 and a file's name in a directory. A copy made in several passes has several names.
 */
final class CopyView implements ObjectStore {
  private final ObjectStore store;
  private volatile @Nullable String raised;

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
    return stored.isEmpty()
        ? store.cell(key).map(cell -> highest(List.of(cell.value())))
        : Optional.of(highest(stored));
  }

  /** If no value is sound, any, so that the head is found to be damaged. */
  private Cell highest(List<String> stored) {
    return Stream.concat(stored.stream(), Stream.ofNullable(raised))
        .flatMap(value -> Head.parse(new Cell(value, value)).stream())
        .max(Comparator.comparingLong(Head::floor).thenComparingLong(Head::version))
        .map(Head::cell)
        .orElse(new Cell(stored.getFirst(), ""));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    raised = value;
    return true;
  }

  @Override
  public String uri(String key) {
    return store.uri(key);
  }

  @Override
  public Optional<byte[]> get(String key) {
    return store.get(key);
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
    throw new UnsupportedOperationException();
  }

  @Override
  public void delete(String key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Upload create(String key) {
    throw new UnsupportedOperationException();
  }
}
