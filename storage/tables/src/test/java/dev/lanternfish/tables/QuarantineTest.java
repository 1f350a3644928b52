package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Utf8;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.load.Loads;
import dev.lanternfish.tables.text.TextOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code on_error => 'quarantine'}, and forgetting files. */
class QuarantineTest {
  private volatile Consumer<byte[]> afterRead = _ -> {};

  /** Its folder drop/ stands for a bucket that can fail. */
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Reader open(String key) {
          Reader whole = super.open(key);
          return new Reader() {
            @Override
            public void readFully(long position, byte[] buffer, int offset, int length) {
              whole.readFully(position, buffer, offset, length);
              if (key.startsWith("drop/")) {
                afterRead.accept(buffer);
              }
            }

            @Override
            public void close() {}
          };
        }
      };

  @TempDir Path drop;
  private Warehouse node;

  @BeforeEach
  void createTable() {
    Catalogs.init(store);
    node = new Warehouse(store);
    node.create("", column("id", SqlType.BIGINT), column("body", SqlType.TEXT));
  }

  private static Load choose(
      Warehouse on, String format, Object path, LoadRecord record, String... more) {
    Map<String, String> options =
        new HashMap<>(Map.of("only_new", "true", "on_error", "quarantine"));
    for (int i = 0; i < more.length; i += 2) {
      options.put(more[i], more[i + 1]);
    }
    var call = new Loads.Call(format, path.toString(), new TextOptions(options, ZoneOffset.UTC));
    return on.storage.loads().choose(call, record);
  }

  private void stage(Warehouse on, Transaction work, String format, String... options) {
    Load load = choose(on, format, drop, work.loadRecord(T), options);
    if (!load.source().files().isEmpty()) {
      on.insert(work, on.read(load.source()));
    }
    if (!load.recordsNothing()) {
      work.recordLoads(T, List.of(on.storage.loads().complete(load)));
    }
  }

  private void load(String format, String... options) {
    node.commit(work -> stage(node, work, format, options));
  }

  /** By name, as a node with empty caches has them. */
  private Map<String, String> states() {
    var cold = new Warehouse(store);
    try (Transaction work = cold.tables.begin()) {
      return cold.storage.loads().list(work.loadRecord(T)).stream()
          .collect(
              toMap(
                  file -> drop.relativize(Path.of(file.path())).toString(),
                  file -> file.quarantine() == null ? "loaded" : "quarantined"));
    }
  }

  private List<Object> ids() {
    return node.read().stream().map(List::getFirst).sorted().toList();
  }

  /** By a rename, which gives it another tag however soon it follows the last version. */
  private void arrive(String name, byte[] content) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Path staged = Files.write(drop.resolve(".staged"), content);
    Files.move(staged, drop.resolve(name), StandardCopyOption.REPLACE_EXISTING);
  }

  private void arrive(String name, String content) throws IOException {
    arrive(name, content.getBytes(UTF_8));
  }

  private static String text(String format, LongStream ids) {
    return format.equals("csv")
        ? ids.mapToObj("%d,\"é, %<d\"\n"::formatted).collect(joining("", "id,body\n", ""))
        : ids.mapToObj("{\"id\": %d, \"body\": \"é, %<d\"}\n"::formatted).collect(joining());
  }

  private byte[] file(String format, String packing, long first, int rows) throws IOException {
    LongStream ids = LongStream.range(first, first + rows);
    if (format.equals("parquet")) {
      node.write(node.table(), ids.mapToObj(id -> row(id, "é, " + id)).toList());
      var written =
          store.list("tables/").stream().filter(f -> f.key().endsWith(".parquet")).toList();
      byte[] content = store.get(written.getFirst().key()).orElseThrow();
      store.delete(written.getFirst().key());
      return content;
    }
    byte[] text = text(format, ids).getBytes(UTF_8);
    if (packing.equals("plain")) {
      return text;
    }
    var packed = new ByteArrayOutputStream();
    try (OutputStream out =
        packing.equals("zip")
            ? new ZipOutputStream(packed)
            : new CompressorStreamFactory().createCompressorOutputStream(packing, packed)) {
      if (out instanceof ZipOutputStream zip) {
        zip.putNextEntry(new ZipEntry("rows"));
      }
      out.write(text);
    }
    return packed.toByteArray();
  }

  /** The plain way is a read of that file alone. */
  @ParameterizedTest
  @CsvSource({
    "json, plain",
    "json, gz",
    "json, zstd",
    "json, bzip2",
    "json, zip",
    "csv, plain",
    "csv, gz",
    "csv, xz",
    "parquet, plain"
  })
  void aDamagedFileIsQuarantinedIfAndOnlyIfItCannotBeRead(String format, String packing)
      throws IOException {
    var random = new Random(format.hashCode() * 31L + packing.hashCode());
    byte[] whole = file(format, packing, 0, 50);
    int quarantined = 0;
    for (int i = 0; i < Integer.getInteger("damages", 60); i++) {
      // Its first bytes say what kind of file it is.
      int at = 12 + random.nextInt(whole.length - 12);
      byte[] damaged = i % 2 == 0 ? Arrays.copyOf(whole, at) : whole.clone();
      if (i % 2 == 1) {
        damaged[at] = (byte) (damaged[at] ^ 0x80);
      }
      Path path = Files.write(drop.resolve("file" + i), damaged);
      SqlException failure = null;
      try {
        node.read(node.files(format, path));
      } catch (SqlException e) {
        failure = e;
      }
      Load load = choose(node, format, path, LoadRecord.EMPTY);
      assertThat(load.quarantined())
          .as("damage %d, at %d: %s", i, at, failure)
          .hasSize(failure == null ? 0 : 1);
      quarantined += load.quarantined().size();
    }
    assertThat(quarantined).isGreaterThan(20);
  }

  @Test
  void aCsvThatIsCutInsideAColumnsNameKeepsNoOtherFileOut() throws IOException {
    arrive("first", "id,body\n1,a\n");
    arrive("cut in the first load", "id,bod");
    load("csv");
    for (String cut : List.of("i", "id,", "id,b", "id,\"bo", "\uFEFFid,bo")) {
      arrive("cut " + cut.hashCode(), cut);
    }
    arrive("empty export", "id,body");
    arrive("empty export with a line break", "id,body\r\n");
    arrive("second", "id,body\n2,b");
    load("csv");

    assertThat(ids()).containsExactly(1L, 2L);
    assertThat(states())
        .hasSize(10)
        .allSatisfy(
            (name, state) ->
                assertThat(state)
                    .as(name)
                    .isEqualTo(name.startsWith("cut") ? "quarantined" : "loaded"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void racingLoadsRepairsAndForgettingLoseAndDoubleNoRow(int seed) throws IOException {
    var random = new Random(seed);
    var rival = new Warehouse(store);
    Map<String, Long> firstIds = new TreeMap<>();
    Map<String, String> expected = new TreeMap<>();
    List<String> broken = new ArrayList<>();
    List<Long> rows = new ArrayList<>();
    for (long step = 0; step < 25; step++) {
      try (Transaction slow = rival.tables.begin()) {
        stage(rival, slow, "json");
        String name = broken.isEmpty() || random.nextBoolean() ? "f" + step : broken.removeFirst();
        firstIds.put(name, step * 10);
        byte[] content = file("json", "plain", step * 10, 3);
        if (random.nextInt(3) == 0) {
          // Its first rows are whole, and it has a column of its own.
          arrive(name, new String(content, UTF_8) + "{\"other\": 1}\n{\"id\": " + step);
          broken.add(name);
        } else {
          arrive(name, content);
        }
        load("json");
        firstIds.forEach(
            (file, first) -> {
              String state = broken.contains(file) ? "quarantined" : "loaded";
              if (!state.equals(expected.put(file, state)) && state.equals("loaded")) {
                rows.addAll(List.of(first, first + 1, first + 2));
              }
            });
        try {
          slow.commit();
        } catch (ConflictException _) {
          // It had chosen a forgotten file, which the other load has taken.
        }
      }
      assertThat(states()).isEqualTo(expected);
      assertThat(ids()).containsExactlyInAnyOrderElementsOf(rows);
      if (random.nextInt(3) == 0) {
        String start = "f" + random.nextInt(3);
        int before = expected.size();
        expected.keySet().removeIf(file -> file.startsWith(start));
        node.commit(
            work ->
                assertThat(work.forgetLoads(T, drop + "/" + start + "*"))
                    .isEqualTo(before - expected.size()));
      }
    }
  }

  @Test
  void aQuarantinedFileShapesNoColumnAndIsNotReadAgain() throws IOException {
    arrive("a", "{\"id\": \"text\", \"other\": 1}\n".repeat(20_000) + "{");
    arrive("b", text("json", LongStream.of(1)));
    assertThat(choose(node, "json", drop, LoadRecord.EMPTY).columns())
        .containsExactly(new Column("id", SqlType.BIGINT), new Column("body", SqlType.TEXT));
    load("json");
    try (Transaction work = node.tables.begin()) {
      assertThat(choose(node, "json", drop, work.loadRecord(T)).recordsNothing()).isTrue();
    }
    assertFails(() -> load("json", "on_error", "fail"), SqlState.BAD_COPY_FILE_FORMAT, "/a");
  }

  @Test
  void anErrorPageInPlaceOfACsvFileIsQuarantined() throws IOException {
    arrive("a", "<html><body>502 Bad Gateway</body></html>\n");
    arrive("b", "<!DOCTYPE html>\n<title>Sign in</title>\n");
    arrive("c", "<?xml version=\"1.0\"?>\n<Error><Code>AccessDenied</Code></Error>");
    arrive("d", "id,body\n1,<html>\n");
    load("csv");
    assertThat(states())
        .isEqualTo(
            Map.of("a", "quarantined", "b", "quarantined", "c", "quarantined", "d", "loaded"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16"})
  void soIsOneOfAnyOtherCommonForm(String encoding) throws IOException {
    arrive("good", "id,body\n1,a\n");
    load("csv");
    List<String> pages =
        List.of(
            "<h1>Bad Gateway</h1>\n",
            "<!-- sign-in -->\n<html>\n<body>Sign in</body>\n</html>\n",
            "<Error>\n<Code>Denied</Code>\n</Error>\n",
            "{\n  \"error\": \"expired\"\n}\n",
            "[{\"error\":1}]\n",
            "Service Unavailable\n");
    for (String page : pages) {
      for (String start :
          List.of("", "\r\n".repeat(40), encoding.equals("UTF-8") ? "\uFEFF" : " ")) {
        arrive("page" + (start + page).hashCode(), (start + page).getBytes(encoding));
      }
    }
    arrive("sound", "id,body\n2,b\n".getBytes(encoding));
    load("csv");
    assertThat(ids()).containsExactly(1L, 2L);
    assertThat(states().values()).filteredOn("quarantined"::equals).hasSize(3 * pages.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"<id>,<body>\n1,</b>\n", "<id>\n1\n", "[id],[body]\n1,a\n", "{id}\n1\n"})
  void aHeaderMayHaveBrackets(String content) throws IOException {
    arrive("a", content);
    assertThat(choose(node, "csv", drop, LoadRecord.EMPTY).source().files()).hasSize(1);
  }

  /** The plain way is Guava's check. The bytes are those at which UTF-8's rules change. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jsonLoadsIfAndOnlyIfItIsUtf8(boolean namesEncoding) throws IOException {
    byte[] leads = HexFormat.of().parseHex("c0c1c2dfe0e1edeff0f1f4f5ff");
    byte[] tails = HexFormat.of().parseHex("808f909fa0bf");
    String[] options = namesEncoding ? new String[] {"encoding", "UTF8"} : new String[0];
    var random = new Random(1);
    List<List<Object>> expected = new ArrayList<>();
    for (long id = 0; id < 300; id++) {
      byte[] text = new byte[2 + random.nextInt(3)];
      for (int i = 0; i < text.length; i++) {
        byte[] from = i == 0 ? leads : tails;
        text[i] = from[random.nextInt(from.length)];
      }
      // Some lie across the end of the parser's buffer.
      String row =
          " ".repeat(id % 2 == 0 ? 0 : 7_986 + random.nextInt(4))
              + "{\"body\": \"%s\", \"id\": %d}";
      arrive("f" + id, row.formatted(new String(text, ISO_8859_1), id).getBytes(ISO_8859_1));
      if (Utf8.isWellFormed(text)) {
        expected.add(List.of(new String(text, UTF_8), id));
      }
    }
    assertThat(node.read(choose(node, "json", drop, LoadRecord.EMPTY, options).source()))
        .hasSizeGreaterThan(20)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aParquetColumnOfAnUnknownLogicalTypeIsNoDamage() throws IOException {
    byte[] ours = file("parquet", "plain", 1, 1);
    int length = ByteBuffer.wrap(ours).order(ByteOrder.LITTLE_ENDIAN).getInt(ours.length - 8);
    int start = ours.length - 8 - length;
    FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(ours, start, length));
    metadata.unsetKey_value_metadata();
    metadata.setCreated_by("a later writer");
    metadata.getSchema().getLast().unsetField_id();
    metadata.getSchema().getLast().unsetConverted_type();
    var written = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, written);
    // In Thrift's compact form, the union's member STRING gives way to its 40th.
    String footer = written.toString(ISO_8859_1).replace("bodyl\34", "bodyl\fP");
    assertThat(footer).hasSize(written.size() + 1);
    arrive(
        "a",
        ByteBuffer.allocate(start + footer.length() + 8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(ours, 0, start)
            .put(footer.getBytes(ISO_8859_1))
            .putInt(footer.length())
            .put("PAR1".getBytes(UTF_8))
            .array());

    ScanSource.Files source = choose(node, "parquet", drop, LoadRecord.EMPTY).source();
    assertThat(source.columns())
        .extracting(Column::type)
        .containsExactly(SqlType.BIGINT, SqlType.BYTEA);
    assertThat(node.read(source)).extracting(List::getFirst).containsExactly(1L);

    arrive("b", file("parquet", "plain", 2, 1));
    ScanSource.Files both = choose(node, "parquet", drop, LoadRecord.EMPTY).source();
    assertThat(node.read(new Scan(both, List.of(0), null)))
        .containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    assertFails(() -> node.read(both), SqlState.DATATYPE_MISMATCH, "unknown logical type");
  }

  @Test
  void otherOptionsTryAFileAgain() throws IOException {
    arrive("a", text("csv", LongStream.of(1)).getBytes(ISO_8859_1));
    load("csv");
    assertThat(states()).isEqualTo(Map.of("a", "quarantined"));
    load("csv", "encoding", "WIN1252");
    load("csv");
    assertThat(states()).isEqualTo(Map.of("a", "loaded"));
    assertThat(node.read()).containsExactly(row(1L, "é, 1"));
  }

  @Test
  void aLookWithoutAVerdictIsNotRememberedUnderOtherOptions() throws IOException {
    arrive("a", "{");
    assertFails(() -> load("json", "lossy", "maybe"), SqlState.INVALID_PARAMETER_VALUE, "lossy");
    load("json", "lossy", "true");
    assertThat(states()).isEqualTo(Map.of("a", "quarantined"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsMendedAsItWasLoadedLeavesTheQuarantine(boolean isForgottenMeanwhile)
      throws IOException {
    String whole = text("json", LongStream.of(1));
    for (String content : List.of(whole, "{")) {
      arrive("a", content);
      load("json", "on_change", "reload");
    }
    arrive("a", whole);
    try (Transaction slow = node.tables.begin()) {
      stage(node, slow, "json", "on_change", "reload");
      if (isForgottenMeanwhile) {
        node.commit(work -> assertThat(work.forgetLoads(T, drop + "/a")).isOne());
      }
      slow.commit();
    }
    load("json", "on_change", "reload");

    assertThat(states()).isEqualTo(Map.of("a", "loaded"));
    assertThat(ids()).hasSize(isForgottenMeanwhile ? 2 : 1);
    try (Transaction work = node.tables.begin()) {
      assertThat(choose(node, "json", drop, work.loadRecord(T)).recordsNothing()).isTrue();
    }
  }

  @Test
  void aLoadedFileThatBreaksIsStillKnownToHaveBeenLoaded() throws IOException {
    arrive("a", text("json", LongStream.of(1)));
    load("json");
    arrive("a", "{");
    assertFails(() -> load("json"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "has changed");
    load("json", "on_change", "reload");
    assertThat(states()).isEqualTo(Map.of("a", "quarantined"));
    arrive("a", text("json", LongStream.of(1, 2)));
    assertFails(() -> load("json"), SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "has changed");
    load("json", "on_change", "reload");
    assertThat(states()).isEqualTo(Map.of("a", "loaded"));
    assertThat(ids()).containsExactly(1L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "json | {\"rows\": [{\"id\": 1}]}      | records     | row",
        "json | {\"id\": 1}\\n{\"id\": \"x\"}  | sample_rows | 1",
        "json | {\"id\": 1}                    | encoding    | none",
        "json | {\"id\": 1}                    | on_error    | skip",
        "json | {\"id\": 1}                    | delimiter   | ;",
        "csv  | 1,a\\n2,b                      | lossy       | false",
        "csv  | id,body\\n1,a\\nid,body\\n2,b  | lossy       | false",
        "csv  | id,body\\n3.60001E+11,a        | lossy       | false"
      })
  void aDoubtOrAMistakeOfTheStatementFailsTheLoad(
      String format, String content, String option, String value) throws IOException {
    arrive("a", content.replace("\\n", "\n"));
    assertThatThrownBy(() -> load(format, option, value)).isInstanceOf(SqlException.class);
    assertThat(states()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"json, plain", "json, gz", "csv, zip", "parquet, plain"})
  void aFaultOfTheStoreOrTheNodeIsNotTheFiles(String format, String packing) throws IOException {
    store.put("drop/a", file(format, packing, 0, 50));
    String path = store.uri("drop/");
    for (SqlState state : List.of(SqlState.IO_ERROR, SqlState.INSUFFICIENT_PRIVILEGE)) {
      afterRead =
          _ -> {
            throw StoreException.refused(state, "refused", null);
          };
      assertFails(() -> choose(node, format, path, LoadRecord.EMPTY), state, "refused");
    }
    afterRead =
        _ -> {
          throw new IllegalStateException(new OutOfMemoryError("Direct buffer memory"));
        };
    assertThatThrownBy(() -> choose(node, format, path, LoadRecord.EMPTY))
        .isInstanceOf(SqlException.class);

    afterRead =
        buffer -> {
          Arrays.fill(buffer, (byte) 0xFF);
          afterRead = _ -> {};
        };
    assertThat(choose(node, format, path, LoadRecord.EMPTY).source().files()).hasSize(1);
  }

  @Test
  void aCancelDoesNotWaitForAFile() {
    store.put("drop/a", new byte[] {'{'});
    var stopped = new CompletableFuture<SqlException>();
    var released = new CompletableFuture<Void>();
    afterRead =
        _ -> {
          stopped.complete(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
          released.join();
        };
    try (var _ = CancellationCheck.begin(stopped)) {
      assertFails(
          () -> choose(node, "json", store.uri("drop/"), LoadRecord.EMPTY),
          SqlState.QUERY_CANCELED,
          "cancelled");
    } finally {
      released.complete(null);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/a.json, 1",
    "/*.json, 2",
    "/?.json, 1",
    "/**, 3",
    "'', 3",
    "/day=1, 1",
    "/day=1/, 1",
    "/**/a.json, 2",
    "/a, 0",
    "/./day=1/../a.json, 1"
  })
  void forgettingMatchesAsReadersDoAlsoFilesThatAreGone(String pattern, int files)
      throws IOException {
    List<String> names = List.of("a.json", "ab.json", "day=1/a.json");
    for (String name : names) {
      arrive(name, "{");
    }
    load("json");
    for (String name : names) {
      Files.delete(drop.resolve(name));
    }
    node.commit(work -> assertThat(work.forgetLoads(T, drop + pattern)).isEqualTo(files));
    assertThat(states()).hasSize(names.size() - files);
  }

  @Test
  void forgettingDoesNotUndoALoadThatCommitsFirst() throws IOException {
    arrive("a", text("json", LongStream.of(1)));
    load("json");
    try (Transaction work = node.tables.begin()) {
      assertThat(work.forgetLoads(T, drop + "/a")).isOne();
      arrive("b", text("json", LongStream.of(2)));
      load("json");
      assertThatThrownBy(work::commit).isInstanceOf(ConflictException.class);
    }
    load("json");
    assertThat(ids()).containsExactly(1L, 2L);
  }
}
