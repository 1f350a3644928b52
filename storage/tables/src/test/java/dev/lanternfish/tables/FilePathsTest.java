package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.spi.PageSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files a path stands for, and in which version they are read. */
class FilePathsTest extends FileReading {
  @ParameterizedTest
  @ValueSource(strings = {"id\n100\n200\n", "id\n3\n4\n", "id\n3\n"})
  void aTextFileThatChangedSinceItWasFoundIsRefused(String next) throws IOException {
    Path path = file("id\n1\n2\n");
    FileTime written = Files.getLastModifiedTime(path);
    ScanSource source = open("csv", path);
    Files.setLastModifiedTime(file(next), written);

    assertFails(
        () -> warehouse.read(source),
        SqlState.SERIALIZATION_FAILURE,
        path.toString(),
        "has changed");
  }

  @Test
  void aFileThatChangesWhileItIsReadIsRefused() {
    Scan scan = scanAll(open("csv", file("word\n" + ("a".repeat(99) + "\n").repeat(50_000))), null);
    PageSource pages = warehouse.storage.open(scan, warehouse.storage.splits(scan).getFirst());
    pages.next();
    file("word\n" + ("b".repeat(99) + "\n").repeat(50_000));

    assertFails(
        () -> Warehouse.drain(pages, scan.types()), SqlState.SERIALIZATION_FAILURE, "has changed");
  }

  @Test
  void aFileThatGotAnotherNameOrModeIsStillRead() throws IOException {
    Path path = file("id\n1\n");
    ScanSource source = open("csv", path);
    changeOnlyTheInode(path);

    assertThat(warehouse.read(source)).containsExactly(row(1L));
  }

  @Test
  void copyGoesOnWithAFileThatGotAnotherNameOrMode() throws IOException {
    Path path = file("id\n1\n");
    try (InputStream input = warehouse.storage.readFile(path.toString())) {
      changeOnlyTheInode(path);

      assertThat(input).hasContent("id\n1\n");
    }
  }

  @Test
  @KnownBug(value = "Z84", failure = "has changed since the statement began")
  void aLargeFileThatGotAnotherNameOrModeIsStillRead() throws IOException {
    Path path = file("word\n" + ("a".repeat(999) + "\n").repeat(70_000));
    Scan scan = scanAll(open("csv", path), null);
    changeOnlyTheInode(path);

    try (PageSource pages =
        warehouse.storage.open(scan, warehouse.storage.splits(scan).getFirst())) {
      assertThat(pages.next()).isNotNull();
    }
  }

  /** The clock of a file system is coarse, so this goes on until the time of change has moved. */
  private void changeOnlyTheInode(Path path) throws IOException {
    Object before = Files.getAttribute(path, "unix:ctime");
    Files.createLink(directory.resolve("link"), path);
    do {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("r--r--r--"));
    } while (before.equals(Files.getAttribute(path, "unix:ctime")));
  }

  @Test
  void aJobOfAnEarlierReleaseKnowsItsFilesBySizeAndTime() throws IOException {
    Path path = file("id\n1\n");
    var found = (ScanSource.Files) open("csv", path);
    ScanSource.File file = found.files().getFirst();
    var stored =
        new ScanSource.Files(
            found.name(),
            found.columns(),
            found.format(),
            List.of(new ScanSource.File(file.uri(), file.bytes(), file.version())),
            found.options());

    assertThat(warehouse.read(stored)).containsExactly(row(1L));
    Files.setLastModifiedTime(file("id\n2\n"), FileTime.fromMillis(1_000));
    assertFails(() -> warehouse.read(stored), SqlState.SERIALIZATION_FAILURE, "has changed");
  }

  @Test
  void aReplacedParquetFileIsNotReadThroughItsOldFooter() throws IOException {
    Path path = parquet("x.parquet", SqlType.BIGINT, 1L);
    FileTime written = Files.getLastModifiedTime(path);
    ScanSource before = open("parquet", path);
    Files.setLastModifiedTime(parquet("x.parquet", SqlType.BIGINT, 2L), written);

    assertThat(read("parquet", path)).containsExactly("v", "2");
    assertFails(() -> warehouse.read(before), SqlState.SERIALIZATION_FAILURE, "has changed");
  }

  private Path zip(String... names) throws IOException {
    Path path = directory.resolve("archive.zip");
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(path))) {
      for (String name : names) {
        archive.putNextEntry(new ZipEntry(name));
        archive.write(("name\n" + name + "\n").getBytes(UTF_8));
      }
    }
    return path;
  }

  @Test
  void anArchiveLosesOnlyWhatIsNotData() throws IOException {
    Path archive =
        zip(
            "./a.csv",
            "_export.csv",
            "../b.csv",
            "_SUCCESS",
            "__MACOSX/a.csv",
            "./.DS_Store",
            "t/_temporary/0/c.csv");

    assertThat(read("csv", archive)).containsExactly("name", "./a.csv", "_export.csv", "../b.csv");
  }

  @Test
  void anArchivesNotesOnItsDataAreNotRead() throws IOException {
    assertThat(read("csv", zip("_manifest.json", "a.csv", "t/_README.txt")))
        .containsExactly("name", "a.csv");
  }

  @Test
  void anArchiveWithNothingToReadIsRefused() throws IOException {
    String content = Files.readString(zip(".hidden.csv"), ISO_8859_1);

    assertFails(() -> copyCsv(content, 1), SqlState.BAD_COPY_FILE_FORMAT, "hidden");
  }

  @Test
  void anArchiveThatIsCutOffOrDamagedBetweenItsFilesIsRefused() throws IOException {
    Path archive = zip("a.csv", "b.csv");
    String whole = Files.readString(archive, ISO_8859_1);
    int second = whole.indexOf("PK\3\4", 1);

    for (String broken :
        List.of(
            whole.substring(0, second + 10),
            whole.substring(0, second) + "?" + whole.substring(second + 1))) {
      Files.writeString(archive, broken, ISO_8859_1);
      assertFails(() -> read("csv", archive), SqlState.IO_ERROR, "damaged or cut off");
    }
  }

  @Test
  void aLinkToAMissingFileFailsOnlyThePatternsThatMatchIt() throws IOException {
    parquet("a.parquet", SqlType.BIGINT, 1L);
    Files.createSymbolicLink(directory.resolve("b.parquet"), Path.of("unmounted/b.parquet"));

    assertFails(
        () -> read("parquet", directory.resolve("*.parquet")),
        SqlState.UNDEFINED_FILE,
        "b.parquet");
    assertThat(read("parquet", directory.resolve("a*"))).containsExactly("v", "1");
  }

  @Test
  void aLinkToWhatWasDeletedBesideItIsPassedOver() throws IOException {
    parquet("tuesday.parquet", SqlType.BIGINT, 1L);
    Files.createSymbolicLink(directory.resolve("first.parquet"), Path.of("monday.parquet"));
    Files.createSymbolicLink(directory.resolve("oldest"), directory.resolve("day=1"));

    assertThat(read("parquet", directory)).containsExactly("v", "1");

    Files.createSymbolicLink(directory.resolve("_far"), Path.of("unmounted/b.parquet"));
    Files.createSymbolicLink(directory.resolve("near.parquet"), Path.of("_far"));
    assertFails(() -> read("parquet", directory), SqlState.UNDEFINED_FILE, "near.parquet");
  }

  @Test
  void aPartitionsFolderMayStartWithAnUnderscore() throws IOException {
    parquet("_day=1/a.parquet", SqlType.BIGINT, 7L);
    parquet("_temporary/a.parquet", SqlType.BIGINT, 8L);

    assertThat(read("parquet", directory)).containsExactly("v|_day", "7|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"t/day=*/*.parquet", "t/day=1", "t/day=1/part-*", "t/part-*.parquet", "t/2026/01"})
  void noPatternGetsRoundTheRefusalOfADeltaTable(String pattern) throws IOException {
    for (String name :
        List.of(
            "t/day=1/part-0.parquet",
            "t/part-0.parquet",
            "t/2026/01/part-0.parquet",
            "t/_delta_log/0.parquet")) {
      parquet(name, SqlType.BIGINT, 1L);
    }

    assertFails(
        () -> read("parquet", directory.resolve(pattern)), SqlState.FEATURE_NOT_SUPPORTED, "Delta");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/a/b/*.parquet", "t/a/b/part-*", "t/a", "t/a/*/*.parquet"})
  void aPartitionOfHudiIsRefusedUnderAnyName(String pattern) throws IOException {
    for (String name :
        List.of("t/.hoodie/log", "t/a/b/.hoodie_partition_metadata", "t/a/b/part-0.parquet")) {
      parquet(name, SqlType.BIGINT, 1L);
    }

    assertFails(
        () -> read("parquet", directory.resolve(pattern)), SqlState.FEATURE_NOT_SUPPORTED, "Hudi");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_delta_log/0.json", ".hoodie/log", ".hoodie_partition_metadata.parquet"})
  void aTableRefusesOnlyThePatternsThatMatchItsFiles(String log) throws IOException {
    for (String name : List.of("a.parquet", "t/" + log, "t/x/b.parquet", "t2/x/c.parquet")) {
      parquet(name, SqlType.BIGINT, 1L);
    }

    for (String beside : List.of("*.parquet", "**/c.parquet", "t?/**")) {
      assertThat(read("parquet", directory.resolve(beside))).containsExactly("v", "1");
    }
    for (String within : List.of("", "**/b.parquet", "t*/x/*")) {
      assertFails(
          () -> read("parquet", directory.resolve(within)),
          SqlState.FEATURE_NOT_SUPPORTED,
          "export it first");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "**/*.parquet", "t", "t/d*/**", "t/data", "t/data/day=1/a*"})
  void anIcebergTablesDataIsRefused(String pattern) throws IOException {
    parquet("t/data/day=1/a.parquet", SqlType.BIGINT, 1L);
    write("t/metadata/00001-a.metadata.json", "{\"v\": 1}");

    assertFails(
        () -> read("parquet", directory.resolve(pattern)),
        SqlState.FEATURE_NOT_SUPPORTED,
        "read_iceberg");
    assertThat(read("json", directory.resolve("t/metadata"))).containsExactly("v", "1");
  }

  @Test
  void otherFoldersOfDataAndMetadataAreRead() throws IOException {
    parquet("t/data/a.parquet", SqlType.BIGINT, 1L);
    write("t/metadata/notes.json", "{}");

    assertThat(read("parquet", directory.resolve("t/data"))).containsExactly("v", "1");
  }

  /** Writes that commit, fail, retry a task or overwrite, against the rows that they leave. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void onlyTheFilesThatDatabricksHasCommittedAreRead(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    // This file's markers have been cleaned up.
    Map<String, String> live = new TreeMap<>(Map.of("part-tid-1-a.csv", "1"));
    write("t/part-tid-1-a.csv", "v\n1");
    for (int id = 2; id < 9; id++) {
      String name = "part-tid-" + id + "-a.csv";
      write("t/_started_" + id, "");
      write("t/" + name, "v\n" + id);
      if (random.nextBoolean()) {
        write("t/part-tid-" + id + "-lost.csv", "v\n" + id);
      }
      if (random.nextInt(3) > 0) {
        List<String> removed = random.nextInt(3) == 0 ? List.copyOf(live.keySet()) : List.of();
        removed.forEach(live::remove);
        live.put(name, String.valueOf(id));
        write(
            "t/_committed_" + id,
            new String(Json.write(Map.of("added", List.of(name), "removed", removed)), UTF_8));
      }
      for (String pattern : List.of("", "t", "t/part-*", "*/*.csv")) {
        assertThat(read("csv", directory.resolve(pattern)))
            .containsExactlyInAnyOrderElementsOf(Iterables.concat(List.of("v"), live.values()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "t", "t/day=1", "t/day=1/part*", "t/*/*.csv"})
  void onlyTheFilesThatASparkStreamListsAreRead(String pattern) throws IOException {
    String entry = "\n{\"path\": \"s3a://moved/day=1/%s.csv\", \"action\": \"add\"}";
    for (String name : List.of("part a", "part-b", "part-lost", "part-expired")) {
      write("t/day=1/" + name + ".csv", "v\n" + name);
    }
    write("t/_spark_metadata/8", "v1" + entry.formatted("part-expired"));
    write("t/_spark_metadata/9.compact", "v1" + entry.formatted("part%20a"));
    write("t/_spark_metadata/10", "v1" + entry.formatted("part-b"));
    write("t/_spark_metadata/.11.tmp", "v1" + entry.formatted("part-lost"));

    assertThat(read("csv", directory.resolve(pattern)))
        .extracting(row -> row.replaceFirst("[|,].*", ""))
        .containsExactly("v", "part a", "part-b");
  }

  @Test
  void aCommitThatCannotBeReadIsNamed() throws IOException {
    write("t/part-tid-1-a.csv", "v\n1");
    write("t/_committed_1", "{\"added\": [");

    assertFails(() -> read("csv", directory), SqlState.DATA_CORRUPTED, "_committed_1");
  }

  private void write(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), content);
  }

  @Test
  void aFoldersMarkerIsNotTakenForTheFolder() {
    ObjectStore store = warehouse.storage.store();
    store.put("set/", new byte[0]);
    store.put("set/a.csv", "id\n1\n".getBytes(UTF_8));

    assertThat(warehouse.read(warehouse.files("csv", store.uri("set/")))).containsExactly(row(1L));
  }

  @Test
  void aColumnOfNullsDoesNotWidenAnotherFilesType() throws IOException {
    parquet("1.parquet", SqlType.DOUBLE, (Object) null);
    parquet("2.parquet", SqlType.BIGINT, 1234567890123456L);
    parquet("3.parquet", SqlType.DOUBLE, (Object) null);

    assertThat(read("parquet", directory)).containsExactly("v", "NULL", "1234567890123456", "NULL");
  }

  private void export(Path path) {
    try (ObjectStore.Upload out = warehouse.storage.writeFile(path.toString())) {
      out.write("new".getBytes(UTF_8), 0, 3);
      out.finish();
    }
  }

  @Test
  void anExportGoesThroughALinkAndKeepsTheFilesMode() throws IOException {
    Path real =
        Files.setPosixFilePermissions(file("old"), PosixFilePermissions.fromString("rw-r--r--"));
    Path link = Files.createSymbolicLink(directory.resolve("latest"), real.getFileName());
    Path dangling = Files.createSymbolicLink(directory.resolve("next"), Path.of("tomorrow"));

    export(link);
    export(dangling);

    assertThat(List.of(link, dangling)).allMatch(Files::isSymbolicLink);
    assertThat(real).hasContent("new");
    assertThat(directory.resolve("tomorrow")).hasContent("new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(real)))
        .isEqualTo("rw-r--r--");
  }

  @Test
  void anExportDoesNotReplaceAPipe() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertFails(() -> export(pipe), SqlState.WRONG_OBJECT_TYPE, "not a regular file");
  }

  @Test
  void aMapWithoutValuesLeavesTheFileReadable() throws IOException {
    List<SchemaElement> schema =
        List.of(
            new SchemaElement("table").setNum_children(1),
            new SchemaElement("tags")
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setConverted_type(ConvertedType.MAP)
                .setNum_children(1),
            new SchemaElement("key_value")
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(1),
            new SchemaElement("key")
                .setRepetition_type(FieldRepetitionType.REQUIRED)
                .setType(Type.INT32));
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), footer);
    byte[] magic = "PAR1".getBytes(UTF_8);
    byte[] length = Ints.toByteArray(Integer.reverseBytes(footer.size()));
    Path file =
        Files.write(
            directory.resolve("keys"), Bytes.concat(magic, footer.toByteArray(), length, magic));

    assertThat(read("parquet", file)).containsExactly("tags");
  }

  @Test
  void anExportedIntervalIsReadAsOne() throws IOException {
    assertThat(read("parquet", parquet("x", SqlType.INTERVAL, new Interval(1, -2, 3_000_001))))
        .endsWith("1 mon -2 days +00:00:03.000001");
  }
}
