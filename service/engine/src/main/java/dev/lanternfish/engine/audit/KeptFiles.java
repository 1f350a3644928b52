package dev.lanternfish.engine.audit;

import com.google.common.primitives.Longs;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.audit.KeptRecords.Kept;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.Sealed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of {@link KeptRecords}, of all coordinators. Each is written once. Methods block. */
public final class KeptFiles {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFiles.class);
  private static final String FOLDER = "audit/";

  /** A writer, and since format 3 a number. */
  private static final Pattern KEY = Pattern.compile(FOLDER + "(-?\\d+)(\\.\\d+)?");

  record KeptFile(String key, long writer) {}

  private record Content(List<Kept> records) {}

  private final ObjectStore store;

  /** Such a file is damaged or a stranger's. It is never deleted, and not read again. */
  private final Set<String> unreadable = ConcurrentHashMap.newKeySet();

  KeptFiles(ObjectStore store) {
    this.store = store;
  }

  /**
   * With a catalog that is read afterwards, these have every record that was kept before the call.
   */
  public static Map<String, byte[]> readAll(ObjectStore store) {
    var files = new KeptFiles(store);
    return files.contents(files.of(_ -> true));
  }

  static String key(long writer, long number) {
    return FOLDER + writer + "." + number;
  }

  void write(String key, List<Kept> records) {
    store.put(key, Sealed.write(new Content(records)));
  }

  List<KeptFile> of(LongPredicate processes) {
    List<KeptFile> files = new ArrayList<>();
    for (ObjectStore.Listed file : store.list(FOLDER)) {
      Matcher key = KEY.matcher(file.key());
      if (key.matches()
          && !unreadable.contains(file.key())
          && Longs.tryParse(key.group(1)) instanceof Long writer
          && processes.test(writer)) {
        files.add(new KeptFile(file.key(), writer));
      }
    }
    return files;
  }

  /** A damaged file must not stop the saving of other records. */
  List<Kept> read(List<KeptFile> files) {
    List<Kept> records = new ArrayList<>();
    contents(files)
        .forEach(
            (key, bytes) -> {
              try {
                records.addAll(Sealed.read(bytes, Content.class, store.uri(key)).records());
              } catch (SqlException e) {
                if (e.state() != SqlState.DATA_CORRUPTED) {
                  throw e;
                }
                unreadable.add(key);
                LOG.warn("The last audit records of a coordinator are lost: {}", e.getMessage());
              }
            });
    return records;
  }

  /** A file is gone only once its records are saved. */
  private Map<String, byte[]> contents(List<KeptFile> files) {
    Map<String, byte[]> contents = new ConcurrentSkipListMap<>();
    Requests.forEach(
        files,
        file -> unlessDeleted(file.key()).ifPresent(bytes -> contents.put(file.key(), bytes)));
    return contents;
  }

  /** A store can deny an object for a while, and still lists it then. */
  private Optional<byte[]> unlessDeleted(String key) {
    return store.require(
        key,
        () -> Optional.of(store.get(key)).filter(content -> content.isPresent() || !isListed(key)));
  }

  private boolean isListed(String key) {
    return store.list(FOLDER).stream().anyMatch(file -> file.key().equals(key));
  }

  void delete(List<String> keys) {
    if (!keys.isEmpty()) {
      store.deleteAll(keys.stream().filter(key -> !unreadable.contains(key)).toList());
    }
  }
}
