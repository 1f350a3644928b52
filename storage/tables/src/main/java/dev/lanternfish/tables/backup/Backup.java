package dev.lanternfish.tables.backup;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Copies one committed version of a store while its cluster runs. It takes no lock and no pin: the
 * version's files are kept for a day after they are replaced.
 */
public final class Backup {
  private static final String CLAIM = "backup/source.json";
  private static final int MAX_LISTINGS = 20;

  /** Of the files that the backup now has, and of those that this run added. */
  public record Outcome(long version, Totals held, Totals copied) {}

  private final Source source;
  private final ObjectStore target;
  private final Map<String, Inventory.File> previous = new HashMap<>();
  private final Map<String, Long> present = new HashMap<>();
  private final Map<String, Inventory.File> held = new TreeMap<>();
  private final Queue<Inventory.File> copied = new ConcurrentLinkedQueue<>();

  private Backup(Source source, ObjectStore target) {
    this.source = source;
    this.target = target;
  }

  /** The backup that was there stays whole until this one is. */
  public static Outcome run(ObjectStore store, ObjectStore target, Layout layout) {
    Instant taken = Instant.now();
    Source source = new Source(store, layout, Source::fail);
    Claim.make(CLAIM, store, target);
    return new Backup(source, target).run(taken, layout.folders());
  }

  private Outcome run(Instant taken, List<String> folders) {
    Optional<Inventory> last = Inventory.newest(target);
    last.ifPresent(inventory -> inventory.files().forEach(file -> previous.put(file.key(), file)));
    List<String> ours =
        Stream.concat(Stream.of(FileNames.ROOT, Inventory.FOLDER), folders.stream()).toList();
    ours.forEach(
        folder -> target.list(folder).forEach(file -> present.put(file.key(), file.size())));

    addAll(source.tableFiles(Source::fail));
    // A file that is merged away, before it is read or while it is listed, has a successor.
    addAll(source.otherFiles());
    for (int listing = 1; !addAll(source.otherFiles()); listing++) {
      if (listing == MAX_LISTINGS) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "stored answers are replaced faster than they are copied");
      }
    }

    publish(
        new Inventory(
            last.map(Inventory::number).orElse(0L) + 1,
            taken,
            CatalogCopies.toJson(source.catalog()),
            source.pinned().stream().map(CatalogCopies::toJson).toList(),
            List.copyOf(held.values())));
    present.keySet().stream().filter(key -> !held.containsKey(key)).forEach(target::delete);
    ours.forEach(folder -> target.discardUploads(folder, _ -> true));
    return new Outcome(source.catalog().version(), Totals.of(held.values()), Totals.of(copied));
  }

  /** False if some file had been replaced. */
  private boolean addAll(List<Source.File> files) {
    List<Optional<Inventory.File>> added =
        Parallel.map(
            files.stream().filter(file -> !held.containsKey(file.key())).toList(), this::add);
    added.stream().flatMap(Optional::stream).forEach(file -> held.put(file.key(), file));
    return added.stream().allMatch(Optional::isPresent);
  }

  private Optional<Inventory.File> add(Source.File file) {
    if (present.getOrDefault(file.key(), -1L) == file.size()) {
      Inventory.File known = previous.get(file.key());
      if (known != null && known.modified().equals(file.modified())) {
        return Optional.of(known);
      }
      if (known == null && file.key().startsWith(FileNames.ROOT)) {
        return Optional.of(leftByAnInterruptedRun(file));
      }
    }
    try {
      Inventory.File copy = source.copy(file, target);
      copied.add(copy);
      return Optional.of(copy);
    } catch (SqlException e) {
      if (source.wasReplaced(file)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Inventory.File leftByAnInterruptedRun(Source.File file) {
    CRC32C crc = new CRC32C();
    Source.readAsItIs(target, file.key(), file.size(), crc::update);
    return new Inventory.File(file.key(), file.size(), file.modified(), (int) crc.getValue());
  }

  private void publish(Inventory inventory) {
    byte[] content = Sealed.write(inventory);
    String key = inventory.key();
    target.putIfAbsent(key, content);
    if (!target.list(Inventory.FOLDER).getLast().key().equals(key)
        || !Arrays.equals(content, target.require(key, () -> target.get(key)))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "another backup to \"" + target.uri("") + "\" finished first");
    }
  }
}
