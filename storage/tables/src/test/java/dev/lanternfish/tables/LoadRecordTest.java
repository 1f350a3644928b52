package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.BackupLayout;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.load.FormerFeed;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.load.Loads;
import dev.lanternfish.tables.text.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's record of the files that it has loaded. */
class LoadRecordTest {
  private static final BackupLayout LAYOUT = new PlainLayout();
  private static final Column ID = new Column("id", SqlType.BIGINT);
  private static final Column BODY = new Column("body", SqlType.TEXT);

  @TempDir Path drop;
  @TempDir Path stores;
  private ObjectStore store;
  private Warehouse node;

  @BeforeEach
  void createTable() {
    store = new InMemoryStore();
    Catalogs.init(store);
    node = new Warehouse(store);
    node.create("", column("id", SqlType.BIGINT));
  }

  private Path arrive(long id) throws IOException {
    return Files.writeString(drop.resolve(id + ".csv"), "id\n" + id);
  }

  private Load choose(Warehouse on, String format, String onChange, LoadRecord record) {
    var options =
        new TextOptions(Map.of("only_new", "true", "on_change", onChange), ZoneOffset.UTC);
    return on.storage.loads().choose(new Loads.Call(format, drop.toString(), options), record);
  }

  private void stage(Warehouse on, Transaction transaction, String onChange) {
    Load load = choose(on, "csv", onChange, transaction.loadRecord(T));
    if (!load.source().files().isEmpty()) {
      on.insert(transaction, on.read(load.source()));
    }
    if (!load.recordsNothing()) {
      transaction.recordLoads(T, List.of(on.storage.loads().complete(load)));
    }
  }

  /** On a node with empty caches. */
  private List<Object> load(String onChange) {
    Warehouse cold = new Warehouse(store);
    cold.commit(transaction -> stage(cold, transaction, onChange));
    return cold.read().stream().map(List::getFirst).sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void randomWritersThatRaceOrRollBackLoadEachFileOnce(int seed) throws IOException {
    Random random = new Random(seed);
    List<Warehouse> writers = List.of(node, new Warehouse(store), new Warehouse(store));
    Map<Warehouse, Transaction> open = new HashMap<>();
    arrive(-1);
    int conflicts = 0;
    for (int step = 0; step < 150; step++) {
      Warehouse writer = writers.get(random.nextInt(writers.size()));
      if (random.nextBoolean()) {
        arrive(step);
      }
      if (!open.containsKey(writer) || random.nextInt(4) == 0) {
        stage(writer, open.computeIfAbsent(writer, _ -> writer.tables.begin()), "fail");
        continue;
      }
      try (Transaction transaction = open.remove(writer)) {
        if (random.nextInt(5) > 0) {
          transaction.commit();
        }
      } catch (ConflictException e) {
        conflicts++;
      }
    }
    open.values().forEach(Transaction::close);
    assertThat(conflicts).isPositive();
    assertThat(load("fail"))
        .isEqualTo(
            node.read(node.files("csv", drop)).stream().map(List::getFirst).sorted().toList());
  }

  private Load chooseArray(Warehouse on, String records, LoadRecord record) {
    var options = new TextOptions(Map.of("only_new", "true", "records", records), ZoneOffset.UTC);
    return on.storage.loads().choose(new Loads.Call("json", drop.toString(), options), record);
  }

  @Test
  void mergedSegmentsKeepTheArrayOfEachFile() throws IOException {
    Path all = drop;
    List<String> arrays = List.of("eu", "us");
    int loads = 20;
    for (int i = 0; i < loads; i++) {
      drop = Files.createDirectory(all.resolve("load" + i));
      Files.writeString(drop.resolve("a"), "{\"eu\": [{\"id\": 1}], \"us\": [{\"id\": 2}]}");
      String array = arrays.get(i % 2);
      node.commit(
          work -> work.recordLoads(T, List.of(chooseArray(node, array, work.loadRecord(T)))));
    }

    Warehouse cold = new Warehouse(store);
    try (Transaction work = cold.tables.begin()) {
      LoadRecord record = work.loadRecord(T);
      assertThat(record.segments()).hasSizeLessThan(loads);
      for (int i = 0; i < loads; i++) {
        drop = all.resolve("load" + i);
        String other = arrays.get(1 - i % 2);
        assertThat(chooseArray(cold, arrays.get(i % 2), record).recordsNothing()).isTrue();
        assertFails(
            () -> chooseArray(cold, other, record),
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            other);
      }
    }
  }

  @Test
  void aChangedFileFailsUnlessItIsSkippedOrReloadedOnce() throws IOException {
    Path file = arrive(1);
    load("fail");
    Files.setLastModifiedTime(arrive(1), FileTime.fromMillis(0));
    assertThat(load("fail")).containsExactly(1L);

    Files.writeString(file, "id\n2");
    assertFails(
        () -> load("fail"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "1.csv", "on_change");
    assertThat(load("skip")).containsExactly(1L);
    try (Transaction late = node.tables.begin()) {
      stage(node, late, "reload");
      assertThat(load("reload")).containsExactly(1L, 2L);
      assertFails(late::commit, SqlState.SERIALIZATION_FAILURE, "1.csv");
    }
    assertThat(load("fail")).containsExactly(1L, 2L);
  }

  @Test
  void theRecordOutlastsCollectionAndRestoreAndGoesWithItsTable() throws IOException {
    for (int id = 0; id < 20; id++) {
      arrive(id);
      load("fail");
    }
    node.collect(Instant.now().plus(Duration.ofDays(2)));
    ObjectStore backup = new DirectoryStore(stores.resolve("backup"));
    Backup.run(store, backup, LAYOUT);
    store = new DirectoryStore(stores.resolve("restored"));
    Restore.run(backup, store, LAYOUT, _ -> Change.NONE);
    arrive(20);
    assertThat(load("fail")).hasSize(21).doesNotHaveDuplicates();

    node = new Warehouse(store);
    String segment = LoadRecord.segmentsIn(node.catalog.snapshot()).getFirst().key();
    store.replace(segment, new byte[] {'[', ']'});
    assertFails(() -> load("fail"), SqlState.DATA_CORRUPTED, segment);
    node.commit(transaction -> transaction.drop(T));
    assertThat(node.catalog.snapshot().containsAny(LoadRecord.PREFIX)).isFalse();
  }

  @Test
  void aHundredThousandFilesNeitherFillTheCatalogNorAreRewrittenByEachCommit() {

    ScanSource.Files none = choose(node, "csv", "fail", LoadRecord.EMPTY).source();
    int mostSegments = 0;
    for (int first = 0; first < 100_000; first += 100) {
      List<ScanSource.File> files =
          IntStream.range(first, first + 100)
              .mapToObj(n -> new ScanSource.File("/drop/" + n, 1, 1, "tag"))
              .toList();
      var load =
          new Load(new ScanSource.Files("drop", List.of(), none.format(), files, none.options()));
      node.commit(transaction -> transaction.recordLoads(T, List.of(load)));
      mostSegments = Math.max(mostSegments, LoadRecord.segmentsIn(node.catalog.cached()).size());
    }
    List<LoadRecord.Segment> live = LoadRecord.segmentsIn(node.catalog.snapshot());
    long written = store.list("tables/").stream().mapToLong(ObjectStore.Listed::size).sum();
    long kept = live.stream().mapToLong(LoadRecord.Segment::bytes).sum();

    assertThat(live.stream().mapToInt(LoadRecord.Segment::files).sum()).isEqualTo(100_000);
    assertThat(mostSegments).isLessThan(20);
    assertThat(written).isLessThan(10 * kept);
  }

  @Test
  void aLargeFileHasChangedOnlyIfItsContentHas() throws IOException {
    Path file = drop.resolve("large.csv");
    String padding = (" ".repeat(1 << 20) + "\n").repeat(65);
    FileTime written = Files.getLastModifiedTime(Files.writeString(file, "id\r\n1\r\n" + padding));
    load("fail");

    moveTag(file, written);
    assertThat(load("reload")).containsExactly(1L);
    moveTag(Files.writeString(file, "id\r\n2\r\n" + padding), written);
    assertFails(() -> load("fail"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "large.csv");
  }

  /** The clock of a file system is coarse. */
  private static void moveTag(Path file, FileTime written) throws IOException {
    Object before = Files.getAttribute(file, "unix:ctime");
    do {
      Files.setLastModifiedTime(file, written);
    } while (before.equals(Files.getAttribute(file, "unix:ctime")));
  }

  @Test
  void aKnownKeyIsReadFromFilesBeyondTheSkim() throws IOException {
    Function<Transaction, Load> choose = work -> choose(node, "json", "fail", work.loadRecord(T));
    Files.writeString(drop.resolve("first"), "{\"id\": 1, \"note\": \"first\"}");
    node.commit(work -> work.recordLoads(T, List.of(choose.apply(work))));
    for (int name = 100_000; name < 133_000; name++) {
      Files.writeString(
          drop.resolve("f" + name),
          name == 132_990 ? "{\"id\": 2, \"note\": \"late\"}" : "{\"id\": 1}");
    }
    try (Transaction work = node.tables.begin()) {
      ScanSource.Files all = choose.apply(work).source();
      List<ScanSource.File> late =
          all.files().stream().filter(file -> file.uri().endsWith("f132990")).toList();
      assertThat(node.read(all.withFiles(late))).containsExactly(List.of(2L, "late"));
    }
  }

  private LoadRecord recordOfAnEarlierRelease(List<Column> columns) {
    byte[] files = Sealed.write(choose(node, "csv", "fail", LoadRecord.EMPTY).source().files());
    store.replace("segment", files);
    String name = "csv file://" + drop.toString().replaceAll("\\d{2,}", "#");
    Map<String, ?> stored =
        Map.of(
            "segments", List.of(new LoadRecord.Segment("segment", 1, files.length)),
            "feeds", List.of(Map.of("name", name, "columns", columns)));
    return Json.read(Json.write(stored), LoadRecord.class);
  }

  @Test
  void aRecordOfAnEarlierReleaseKeepsItsFilesAndColumns() throws IOException {
    arrive(1);
    List<Column> columns = List.of(BODY, ID);
    LoadRecord record = recordOfAnEarlierRelease(columns);
    arrive(2);

    Load next = choose(node, "csv", "fail", record);

    assertThat(next.source().files()).hasSize(1);
    assertThat(next.columns()).containsExactlyInAnyOrderElementsOf(columns);
  }

  /** Reads some columns of the first file since an earlier release's loads, which had these. */
  private List<List<Object>> readAfterUpgrade(
      String earlier, String header, String read, String optional) throws IOException {
    arrive(1);
    LoadRecord record =
        recordOfAnEarlierRelease(
            Arrays.stream(earlier.split(" "))
                .map(name -> new Column(name, SqlType.BIGINT))
                .toList());
    Files.writeString(
        drop.resolve("2.csv"),
        header.replace(' ', ',') + "\n" + header.replaceAll("\\w+", "2").replace(' ', ','));
    var options =
        new TextOptions(Map.of("only_new", "true", "optional_columns", optional), ZoneOffset.UTC);
    ScanSource.Files source =
        node.storage
            .loads()
            .choose(new Loads.Call("csv", drop.toString(), options), record)
            .source();
    List<Integer> positions =
        Arrays.stream(read.split(" "))
            .map(name -> source.columns().indexOf(new Column(name, SqlType.BIGINT)))
            .toList();
    return node.read(new Scan(source, positions, null));
  }

  @ParameterizedTest
  @CsvSource({
    "id old new, id new, old",
    "id old a new, id new a, old",
    "old id new a, new id a, old",
    "id gone old new, id new, old",
    "id gone old a new, id new a, old",
    "id a old new, id new a, old",
    "id gone old a new, id new a, id old a",
    "id gone old a b new, id new a b, id old a b",
    "id a old b new, id b new, b old",
    "id old new a, id new a, old",
    "id new old, id new, old",
    "id old new, id new, old new",
    "id old, id, old"
  })
  void aColumnOfAnEarlierReleaseIsNullOnlyIfItIsOptional(String earlier, String header, String read)
      throws IOException {
    assertFails(
        () -> readAfterUpgrade(earlier, header, read, ""),
        SqlState.BAD_COPY_FILE_FORMAT,
        "optional_columns => 'old'");
    Files.delete(drop.resolve("2.csv"));
    assertThat(readAfterUpgrade(earlier, header, read, "old").getFirst()).containsNull();
  }

  @ParameterizedTest
  @CsvSource({
    "id old new, id new, new",
    "id a b, b id a, a",
    "id a a_2 a_3 b, id a a b, a a_2",
    "id a, id a b, a"
  })
  void aColumnThatIsNotReadStopsNoLoad(String earlier, String header, String read)
      throws IOException {
    assertThat(readAfterUpgrade(earlier, header, read, "")).hasSize(1);
  }

  @Test
  void aLongNameThatAnEarlierReleaseKeptCutIsNotNew() throws IOException {
    String cut = "q".repeat(63);
    assertThat(readAfterUpgrade("id " + cut, "id " + cut + "uestion", cut, ""))
        .containsExactly(List.of(2L));
  }

  @Test
  void theFeedsOfAnEarlierReleaseFoldIntoOneSetOfTypes() throws IOException {
    var record =
        new LoadRecord(
            List.of(),
            List.of(
                feed(
                    "csv a", null, new Column("n", SqlType.NUMERIC), new Column("s", SqlType.TEXT)),
                feed(
                    "json b", null, new Column("s", SqlType.DATE), new Column("n", SqlType.BIGINT)),
                feed("json c", null, new Column("team", SqlType.JSONB))));
    Files.writeString(drop.resolve("new"), "{\"n\": 1, \"s\": \"2 Jan 2026\", \"team\": \"5017\"}");

    ScanSource.Files source = choose(node, "json", "fail", record).source();

    assertThat(source.columns().getFirst().type()).isEqualTo(SqlType.NUMERIC);
    assertThat(node.read(source).getFirst()).endsWith("2 Jan 2026", "5017");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Data", "/Data/rows"})
  void anArrayThatAnEarlierReleaseRememberedMustBeNamed(String array) throws IOException {
    var record = new LoadRecord(List.of(), List.of(feed("json a", array, ID)));
    Files.writeString(drop.resolve("new"), "{\"id\": 0, \"Data\": [{\"id\": 1}]}");

    assertFails(
        () -> choose(node, "json", "fail", record),
        SqlState.BAD_COPY_FILE_FORMAT,
        "option records");
  }

  /** A file with two arrays that 0.5.0 has loaded, and the feeds that it left. */
  private LoadRecord recordWithoutParts(FormerFeed... feeds) throws IOException {
    Files.writeString(drop.resolve("a"), "{\"eu\": [{\"id\": 1}], \"us\": [{\"id\": 2}]}");
    byte[] files = Sealed.write(chooseArray(node, "eu", LoadRecord.EMPTY).source().files());
    store.replace("segment", files);
    return new LoadRecord(
        List.of(new LoadRecord.Segment("segment", 1, files.length)), List.of(feeds));
  }

  @ParameterizedTest
  @CsvSource({
    "eu,    eu, fail,   ,",
    "/eu,   eu, fail,   ,",
    "eu,    us, fail,   , was loaded into this table with records => '/eu'",
    "eu,    us, skip,   , was loaded into this table with records => '/eu'",
    "eu us, us, fail,   , former_part",
    "eu us, us, skip,   , former_part",
    "eu -,  eu, fail,   , former_part",
    "-,     eu, fail,   , former_part",
    "eu us, eu, fail, eu,",
    "eu us, us, skip, eu, was loaded into this table with records => '/eu'",
    "-,     eu, skip, '',"
  })
  void aFileOfAnEarlierReleaseIsSkippedOnlyIfItsArrayIsKnown(
      String arrays, String wanted, String onChange, String declared, String error)
      throws IOException {
    LoadRecord record =
        recordWithoutParts(
            Arrays.stream(arrays.split(" "))
                .map(array -> feed("json " + array, array.equals("-") ? null : array, ID))
                .toArray(FormerFeed[]::new));
    Map<String, String> options =
        new HashMap<>(Map.of("only_new", "true", "records", wanted, "on_change", onChange));
    if (declared != null) {
      options.put("former_part", declared);
    }
    var call = new Loads.Call("json", drop.toString(), new TextOptions(options, ZoneOffset.UTC));
    if (error == null) {
      assertThat(node.storage.loads().choose(call, record).recordsNothing()).isTrue();
    } else {
      assertFails(
          () -> node.storage.loads().choose(call, record),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          error);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv /a\0North", "csv /a\0North\0/a\0"})
  void theNameOfAnEarlierReleasesFeedTellsItsSheet(String name) throws IOException {
    LoadRecord record = recordWithoutParts(feed(name, null, ID));
    Function<String, Load> choose =
        sheet -> {
          var options = new TextOptions(Map.of("only_new", "true", "sheet", sheet), ZoneOffset.UTC);
          return node.storage
              .loads()
              .choose(new Loads.Call("csv", drop.toString(), options), record);
        };
    assertThat(choose.apply("north").recordsNothing()).isTrue();
    assertFails(() -> choose.apply("South"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "north");
  }

  private static FormerFeed feed(String name, String records, Column... columns) {
    return new FormerFeed(name, List.of(columns), null, records, Map.of());
  }

  @Test
  void aLoadConflictsWithOneThatHasGivenItsColumnAnotherType() throws IOException {
    Path all = drop;
    List<Load> loads = new ArrayList<>();
    for (String value : List.of("words", "1", "more words")) {
      drop = Files.createDirectory(all.resolve(value));
      Files.writeString(drop.resolve("a.csv"), "v\n" + value);
      loads.add(choose(node, "csv", "fail", LoadRecord.EMPTY));
    }
    node.commit(work -> work.recordLoads(T, List.of(loads.get(0))));

    assertFails(
        () -> node.commit(work -> work.recordLoads(T, List.of(loads.get(1)))),
        SqlState.SERIALIZATION_FAILURE,
        "another writer");
    node.commit(work -> work.recordLoads(T, List.of(loads.get(2))));
  }

  @Test
  void aLoadAddsTheDigestsThatItsRecordLacks() throws IOException {
    for (int id = 2; id <= 1_001; id++) {
      arrive(id);
    }
    Path file = arrive(1);
    FileTime written = Files.getLastModifiedTime(file);
    node.commit(
        work -> work.recordLoads(T, List.of(choose(node, "csv", "fail", LoadRecord.EMPTY))));
    Files.delete(drop.resolve("2.csv"));
    arrive(0);
    load("fail");

    moveTag(file, written);
    assertThat(load("reload")).containsExactly(0L);
    moveTag(Files.writeString(file, "id\n2"), written);
    assertThat(load("reload")).containsExactly(0L, 2L);
    assertThat(load("reload")).containsExactly(0L, 2L);
  }

  @Test
  void aRewrittenFileIsNoticedThoughItsRecordHasNoDigest() throws IOException {
    // So many files are chosen without digests.
    for (int id = 2; id <= 1_001; id++) {
      arrive(id);
    }
    Path file = arrive(1);
    FileTime written = Files.getLastModifiedTime(file);
    LoadRecord record = recordOfAnEarlierRelease(List.of(ID));

    moveTag(Files.writeString(file, "id\n2"), written);

    for (String onChange : List.of("fail", "reload")) {
      assertFails(
          () -> choose(node, "csv", onChange, record),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "/1.csv");
    }
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(choose(node, "csv", "reload", record).source().files()).hasSize(1);
  }

  @Test
  void oneLoadThatSkipsChangesSettlesFilesThatWereTouchedWithoutADigest() throws IOException {
    for (int id = 2; id <= 1_001; id++) {
      arrive(id);
    }
    Path file = arrive(1);
    FileTime written = Files.getLastModifiedTime(file);
    node.commit(
        work -> work.recordLoads(T, List.of(choose(node, "csv", "fail", LoadRecord.EMPTY))));
    moveTag(file, written);
    assertFails(() -> load("fail"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "'skip'");

    assertThat(load("skip")).isEmpty();
    moveTag(file, written);
    assertThat(load("fail")).isEmpty();
    moveTag(Files.writeString(file, "id\n2"), written);
    assertThat(load("reload")).containsExactly(2L);
  }
}
