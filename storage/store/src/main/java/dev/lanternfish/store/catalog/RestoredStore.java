package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A store that was restored across a network. Its files lie in a folder that no earlier store in
 * the place has used, so no late request of that store's nodes can reach them. Only the {@link
 * Heads} stay at the top, since each write of them has a condition.
 */
public final class RestoredStore implements ObjectStore {
  /** Holds the folder's name. */
  static final String POINTER = "store-folder";

  private static final String STEM = "restored-";
  private static final String FOLDER = STEM + "[0-9a-f-]{36}/";
  private static final Pattern FIRST_ENTRY =
      Pattern.compile("(" + FOLDER + ")" + Pattern.quote(CatalogLog.entryKey(1)));

  private final ObjectStore place;
  private final String folder;

  private RestoredStore(ObjectStore place, String folder) {
    if (!folder.matches(FOLDER)) {
      throw StoreException.damaged(place.uri(POINTER), null);
    }
    this.place = place;
    this.folder = folder;
  }

  /** The store in a place, which is the place itself unless a restore has made a folder there. */
  public static ObjectStore orPlace(ObjectStore given) {
    ObjectStore place = given.place();
    return place
        .get(POINTER)
        .map(name -> new String(name, US_ASCII))
        .or(() -> listedFolder(place))
        .<ObjectStore>map(folder -> new RestoredStore(place, folder))
        .orElse(given instanceof RestoredStore ? place : given);
  }

  /** Stands in for a pointer that is lost, or wrongly denied. */
  private static Optional<String> listedFolder(ObjectStore place) {
    List<String> folders =
        place.list(STEM).stream()
            .map(file -> FIRST_ENTRY.matcher(file.key()))
            .filter(Matcher::matches)
            .map(entry -> entry.group(1))
            .toList();
    if (folders.size() > 1) {
      throw StoreException.missing(place.uri(POINTER));
    }
    return folders.stream().findAny();
  }

  /** Chooses a new folder, unless another run of the same restore has. */
  public static ObjectStore begin(ObjectStore place) {
    place.putIfAbsent(POINTER, (STEM + UUID.randomUUID() + "/").getBytes(US_ASCII));
    return new RestoredStore(
        place, new String(place.require(POINTER, () -> place.get(POINTER)), US_ASCII));
  }

  private String outer(String key) {
    return key.startsWith(Heads.MAIN) ? key : folder + key;
  }

  private String inner(String key) {
    return key.startsWith(folder) ? key.substring(folder.length()) : key;
  }

  private Listed inner(Listed file) {
    return new Listed(inner(file.key()), file.size(), file.modified(), file.tag());
  }

  @Override
  public ObjectStore place() {
    return place;
  }

  @Override
  public String uri(String key) {
    return place.uri(outer(key));
  }

  @Override
  public boolean isRemote() {
    return place.isRemote();
  }

  @Override
  public Optional<byte[]> get(String key) {
    return place.get(outer(key));
  }

  @Override
  public <T> T require(String key, Supplier<Optional<T>> read) {
    return place.require(outer(key), read);
  }

  @Override
  public Optional<Listed> stat(String key) {
    return place.stat(outer(key)).map(this::inner);
  }

  @Override
  public void put(String key, byte[] content) {
    place.put(outer(key), content);
  }

  @Override
  public void replace(String key, byte[] content) {
    place.replace(outer(key), content);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return place.putIfAbsent(outer(key), content);
  }

  @Override
  public Optional<Cell> cell(String key) {
    return place.cell(outer(key));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    return place.swap(outer(key), expected, value);
  }

  @Override
  public List<Listed> list(String prefix) {
    return place.list(outer(prefix)).stream().map(this::inner).toList();
  }

  @Override
  public void forEachListed(String prefix, Consumer<Listed> action) {
    place.forEachListed(outer(prefix), object -> action.accept(inner(object)));
  }

  @Override
  public void delete(String key) {
    place.delete(outer(key));
  }

  @Override
  public void deleteAll(List<String> keys) {
    place.deleteAll(keys.stream().map(this::outer).toList());
  }

  @Override
  public Reader open(String key) {
    return place.open(outer(key));
  }

  @Override
  public Upload create(String key) {
    return place.create(outer(key));
  }

  @Override
  public Upload createOrReplace(String key) {
    return place.createOrReplace(outer(key));
  }

  @Override
  public void discardUploads(String prefix, Predicate<String> keys) {
    place.discardUploads(outer(prefix), key -> keys.test(inner(key)));
  }

  @Override
  public void close() {
    place.close();
  }
}
