package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.BackupLayout;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are deleted by position, through every operation that handles a table's files. */
class MarkedRowsTest {
  private static final BackupLayout LAYOUT = new PlainLayout();

  private record Place(long id, String file, int position) {}

  private ObjectStore store;
  private Warehouse warehouse;
  private long nextId;

  private void create(ObjectStore in) {
    store = in;
    Catalogs.init(store);
    warehouse = new Warehouse(store);
    warehouse.create("bucket(id, 3)", column("id", SqlType.BIGINT));
    warehouse.insert(rows(newIds(30)));
  }

  private List<Long> newIds(int count) {
    nextId += count;
    return LongStream.range(nextId - count, nextId).boxed().toList();
  }

  private static List<List<Object>> rows(List<Long> ids) {
    return ids.stream().map(id -> row(id)).toList();
  }

  private List<Place> places(Table table) {
    return warehouse
        .read(new Scan(table.source(), List.of(0, Scan.FILE_PATH, Scan.ROW_POSITION), null))
        .stream()
        .map(r -> new Place((Long) r.get(0), (String) r.get(1), ((Long) r.get(2)).intValue()))
        .sorted((a, b) -> Long.compare(a.id, b.id))
        .toList();
  }

  private List<Long> ids(Table table) {
    return places(table).stream().map(Place::id).toList();
  }

  private static Map<String, int[]> byFile(List<Place> places) {
    Map<String, int[]> positions = new HashMap<>();
    places.stream()
        .collect(Collectors.groupingBy(Place::file))
        .forEach(
            (file, own) -> positions.put(file, own.stream().mapToInt(Place::position).toArray()));
    return positions;
  }

  private void delete(Long... ids) {
    List<Place> found =
        places(warehouse.table()).stream().filter(at -> List.of(ids).contains(at.id)).toList();
    warehouse.commit(transaction -> transaction.replace(T, List.of(), byFile(found), List.of()));
  }

  private List<String> parquetFiles() {
    return store.list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.endsWith(".parquet"))
        .toList();
  }

  /** An open transaction, and what it should do to the table. */
  private final class Writer {
    final Transaction transaction = warehouse.tables.begin();
    final Set<Long> added = new HashSet<>();
    final Set<Long> deleted = new HashSet<>();
    final Set<String> touched = new HashSet<>();

    void step(Random random) {
      Table table = transaction.table(T).orElseThrow();
      List<Place> all = places(table);
      List<Long> fresh = newIds(1 + random.nextInt(4));
      List<Long> written = new ArrayList<>(fresh);
      Place victim = all.get(random.nextInt(all.size()));
      List<String> removed = random.nextInt(4) == 0 ? List.of(victim.file) : List.of();
      List<Place> marked =
          random.nextInt(3) == 0 || !removed.isEmpty() ? List.of() : List.of(victim);
      all.stream().filter(at -> removed.contains(at.file)).forEach(at -> written.add(at.id));

      transaction.replace(T, removed, byFile(marked), warehouse.write(table, rows(written)));

      added.addAll(fresh);
      touched.addAll(removed);
      marked.forEach(at -> touched.add(at.file));
      marked.forEach(at -> deleted.add(at.id));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void racingWritersLoseNoDeletionAndConflictOnlyOverTheSameFile(int seed) {
    create(new InMemoryStore());
    Random random = new Random(seed);
    Set<Long> expected = new HashSet<>(ids(warehouse.table()));
    for (int round = 0; round < 15; round++) {
      Set<String> taken = new HashSet<>();
      for (Writer writer : List.of(new Writer(), new Writer(), new Writer())) {
        try (Transaction transaction = writer.transaction) {
          for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
            writer.step(random);
          }
          if (!Sets.intersection(taken, writer.touched).isEmpty()) {
            assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
            continue;
          }
          transaction.commit();
          taken.addAll(writer.touched);
          expected.addAll(writer.added);
          expected.removeAll(writer.deleted);
        }
      }
      warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
      Table table = warehouse.table();
      assertThat(ids(table)).isEqualTo(expected.stream().sorted().toList());
      assertThat(table.rows()).isEqualTo(expected.size());
    }
    assertThat(Verification.of(store, LAYOUT).problems()).isEmpty();
  }

  @Test
  void theirFilesGoWhenTheDataIsRewrittenOrTruncated() {
    create(new InMemoryStore());
    delete(1L);
    delete(LongStream.range(10, 25).boxed().toArray(Long[]::new));
    Table marked = warehouse.table();
    assertThat(marked.untidyFiles()).hasSize(3);

    warehouse.commit(
        transaction ->
            transaction.replace(
                T, marked.untidyFiles(), warehouse.write(marked, rows(ids(marked)))));
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
    assertThat(parquetFiles()).hasSize(3);

    delete(9L);
    warehouse.commit(transaction -> transaction.truncate(T));
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
    assertThat(parquetFiles()).isEmpty();
    assertThat(warehouse.table().rows()).isZero();
  }

  @Test
  void anOlderSnapshotKeepsItsOwnDeletions() {
    create(new InMemoryStore());
    delete(1L, 2L, 3L, 4L, 5L, 6L);
    try (Transaction reader = warehouse.tables.begin()) {
      delete(7L, 8L, 9L, 10L, 11L, 12L);
      warehouse.collect(Instant.now().plus(Duration.ofDays(2)));

      assertThat(new Warehouse(store).read(reader)).hasSize(24).contains(row(7L));
    }
  }

  @Test
  void aLostOrDamagedDeleteFileBringsNoRowBack() {
    create(new InMemoryStore());
    List<String> data = parquetFiles();
    delete(1L);
    String key =
        parquetFiles().stream().filter(file -> !data.contains(file)).findAny().orElseThrow();
    byte[] damaged = store.get(key).orElseThrow().clone();
    damaged[damaged.length / 3] ^= 1;

    store.replace(key, damaged);
    assertFails(() -> new Warehouse(store).read(), SqlState.DATA_CORRUPTED, key);
    store.delete(key);
    assertFails(() -> new Warehouse(store).read(), SqlState.UNDEFINED_FILE, key);
    assertThat(Verification.of(store, LAYOUT).problems()).hasSize(1);
  }

  @Test
  void theyStayDeletedInARestoredStoreForOtherEnginesToo(@TempDir Path directory) throws Exception {
    create(new DirectoryStore(directory.resolve("original")));
    delete(0L, 1L, 2L, 3L, 4L);
    ObjectStore backup = new InMemoryStore();
    Backup.run(store, backup, LAYOUT);
    MoreFiles.deleteRecursively(directory.resolve("original"));

    store = new DirectoryStore(directory.resolve("restored"));
    Restore.run(backup, store, LAYOUT, _ -> Change.NONE);
    Catalogs.open(store, Migration.NONE);
    warehouse = new Warehouse(store);
    delete(5L);
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));

    List<Long> left = LongStream.range(6, 30).boxed().toList();
    assertThat(ids(warehouse.table())).isEqualTo(left);
    assertThat(
            Python.run(
                directory,
                """
                from pyiceberg.table import StaticTable
                print(sorted(StaticTable.from_metadata('%s').scan().to_arrow()['id'].to_pylist()))"""
                    .formatted(warehouse.table().metadataLocation())))
        .isEqualToIgnoringNewLines(left.toString());
  }

  @Test
  void aRestoreIsNoChangeOfTheirFilesForAJob(@TempDir Path directory) {
    create(new DirectoryStore(directory.resolve("original")));
    delete(0L);
    long version = warehouse.catalog.snapshot().version();
    try (Transaction trial = warehouse.tables.begin()) {
      trial.table(T);
      warehouse.catalog.bookmark(version, _ -> true);
      warehouse.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    warehouse.insert(rows(newIds(1)));
    ObjectStore backup = new InMemoryStore();
    Backup.run(store, backup, LAYOUT);
    store = new DirectoryStore(directory.resolve("restored"));
    Restore.run(backup, store, LAYOUT, _ -> Change.NONE);
    Catalogs.open(store, Migration.NONE);
    warehouse = new Warehouse(store);

    try (Transaction job = warehouse.tables.beginAt(version)) {
      job.replace(T, job.table(T).orElseThrow().files(), List.of());
      job.commit();
    }

    assertThat(ids(warehouse.table())).containsExactly(30L);
  }
}
