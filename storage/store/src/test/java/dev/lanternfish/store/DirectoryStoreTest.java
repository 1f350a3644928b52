package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalogs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore emptyStore() {
    return ObjectStores.open(directory + "/new/store", S3Settings.NONE);
  }

  @Test
  void aFullDiskIsNamedAndIsNoCauseForDoubt() {
    StoreException failure =
        DirectoryStore.failure("write", directory, new IOException("No space left on device"));
    assertThat(failure.state()).isEqualTo(SqlState.DISK_FULL);
    assertThat(failure.isUnclear()).isFalse();
  }

  @Test
  void whatACrashedWriterLeftIsDiscarded() {
    ObjectStore store = emptyStore();
    try (ObjectStore.Upload _ = store.create("old");
        ObjectStore.Upload live = store.create("live")) {
      store.discardUploads("", "old"::equals);
      live.finish();
      assertThat(directory.resolve("new/store").toFile().list()).containsExactly("live");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"digest.csv", ".digest.csv", "digest.tmp"})
  void otherToolsPassOverAnExportUntilItIsFinished(String name) {
    ObjectStore store = emptyStore();
    File folder = directory.resolve("new/store").toFile();
    Exports.Token token;
    try (Exports.Upload upload = store.exports().start(name)) {
      token = upload.park();
    }
    assertThat(folder.list()).singleElement().asString().startsWith("." + name);
    assertThat(store.list("")).isEmpty();

    assertThat(store.exports().finish(name, token, null)).isTrue();
    assertThat(folder.list()).containsExactly(name);
  }

  @Test
  void anExportThatAnEarlierReleaseParkedIsFinished() throws IOException {
    Path parked = Files.createFile(directory.resolve(".digest.csv.unfinished-9f3a"));
    var token = new Exports.Token(parked.toString(), List.of());

    assertThat(new DirectoryStore(directory).exports().finish(".digest.csv", token, null)).isTrue();
    assertThat(directory.toFile().list()).containsExactly(".digest.csv");
  }

  @Test
  void aWriteIsSyncedBeforeItIsNamedAndItsNameAfter() throws IOException {
    ObjectStore store = emptyStore();
    Path root = directory.resolve("new/store");

    assertThat(synced(() -> store.put("a/first", new byte[1])))
        .containsExactly(
            directory, root.getParent(), root, root.resolve("a/first.draft"), root.resolve("a"));
    assertThat(synced(() -> store.putIfAbsent("a/second", new byte[1])))
        .containsExactly(root.resolve("a/second.draft"), root.resolve("a"));
    assertThat(synced(() -> store.get("a/second"))).containsExactly(root.resolve("a"));
    assertThat(synced(() -> store.swap("a/cell", null, "1")))
        .containsExactly(root.resolve("a/cell.draft"), root.resolve("a"));
    assertThat(synced(() -> store.swap("a/cell", store.cell("a/cell").orElseThrow(), "2")))
        .containsExactly(root.resolve("a/cell"));
  }

  /** What the JVM's own recorder saw being forced to disk, in order. */
  private List<Path> synced(Runnable action) throws IOException {
    Path dump = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(dump);
    }
    return RecordingFile.readAllEvents(dump).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path").replaceFirst("\\.unfinished-.*", ".draft")))
        .filter(path -> path.startsWith(directory))
        .toList();
  }

  @Test
  void nothingIsOpenToOtherUsers() throws IOException {
    Catalogs.init(emptyStore());

    try (Stream<Path> all = Files.walk(directory.resolve("new"))) {
      for (Path path : all.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("---");
      }
    }
  }
}
