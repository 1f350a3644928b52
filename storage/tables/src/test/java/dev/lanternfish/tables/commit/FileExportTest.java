package dev.lanternfish.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.Location;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileExportTest implements OutsideCommit.Host {
  private final InMemoryStore bucket = new InMemoryStore();
  private final Location file = new Location(bucket, "digest.csv");
  private final AtomicInteger uploads = new AtomicInteger();
  private final FileExport export =
      new FileExport(
          file,
          out -> new PrintStream(out, true, UTF_8).print("try " + uploads.incrementAndGet()),
          _ -> {});

  @Override
  public void record(CommitAttempt attempt) {}

  @Override
  public void clear() {}

  @Override
  public void pause(Duration time, SqlException reason) {}

  /** Has one coordinator die, after doing this with its request, and another take over. */
  private String afterTakeover(Consumer<OutsideWrite.Request> lastAct) {
    bucket.replace(file.key(), "yesterday".getBytes(UTF_8));
    OutsideWrite.Request request = export.read().prepare(null);
    lastAct.accept(request);
    new OutsideCommit(this, Duration.ZERO, request.attempt()).commit(export);
    return new String(file.read(), UTF_8);
  }

  @Test
  void aFinishedUploadIsNotRepeated() {
    assertThat(afterTakeover(OutsideWrite.Request::send)).isEqualTo("try 1");
  }

  @Test
  void anUnfinishedUploadIsFinished() {
    assertThat(afterTakeover(_ -> {})).isEqualTo("try 1");
  }

  @Test
  void soIsThatOfANewFile() {
    var successor = new OutsideCommit(this, Duration.ZERO, export.read().prepare(null).attempt());
    assertThat(successor.hasLanded(this::lookUp)).isFalse();
    successor.commit(export);
    assertThat(file.read()).asString(UTF_8).isEqualTo("try 1");
  }

  private OutsideWrite.Outcome lookUp(CommitAttempt attempt) {
    return FileExport.outcomeOf(file, (CommitAttempt.File) attempt);
  }

  @Test
  void anUploadThatTheStoreHasRemovedIsRepeatedIfTheOldFileIsStillThere() {
    assertThat(
            afterTakeover(
                request ->
                    bucket
                        .exports()
                        .discard(
                            file.key(),
                            requireNonNull(((CommitAttempt.File) request.attempt()).token()).id())))
        .isEqualTo("try 2");
  }

  @Test
  void anAttemptOfAnEarlierReleaseIsRepeatedOnlyOverTheOldFile() {
    assertThat(lookUp(new CommitAttempt.File(file.uri(), null, 1, "", null)))
        .isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    bucket.put(file.key(), "yesterday".getBytes(UTF_8));
    String old = ((CommitAttempt.File) export.read().prepare(null).attempt()).replaced();
    new OutsideCommit(this, Duration.ZERO, new CommitAttempt.File(file.uri(), old, 1, "", null))
        .commit(export);
    assertThat(file.read()).asString(UTF_8).isEqualTo("try 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void behindALinkATakeoverStopsTheFrozenRunAndNoOtherWriter(
      boolean overtaken, @TempDir Path folder) throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), folder.resolve("target"));
    var linked = new Location(new DirectoryStore(folder), "link");
    var job =
        new FileExport(linked, out -> new PrintStream(out, true, UTF_8).print("older"), _ -> {});
    var frozen = (CommitAttempt.File) job.read().prepare(null).attempt();
    var successor = new OutsideCommit(this, Duration.ZERO, frozen);

    try (ObjectStore.Upload other = linked.export()) {
      other.write("newer".getBytes(UTF_8));
      if (overtaken) {
        other.finish();
        assertThatThrownBy(() -> successor.commit(job)).hasMessageContaining("not known");
      } else {
        successor.commit(job);
        other.finish();
      }
    }

    assertThat(linked.store().exports().finish("link", requireNonNull(frozen.token()), null))
        .isFalse();
    assertThat(link).hasContent("newer");
  }

  @Test
  void aNewFileThatAReaderTookAwayBeforeTheTakeoverIsLeftInDoubt() {
    OutsideWrite.Request request = export.read().prepare(null);
    request.send();
    bucket.delete(file.key());

    var successor = new OutsideCommit(this, Duration.ZERO, request.attempt());
    assertThat(successor.hasLanded(this::lookUp)).isFalse();
    assertThatThrownBy(() -> successor.commit(export)).hasMessageContaining("not known");
    assertThat(bucket.stat(file.key())).isEmpty();
  }

  @Test
  void aRestoredJobReplacesOnlyAFileThatIsOlderThanItself() {
    Instant now = Instant.now();
    assertThat(export.read().outcomeSince(new OutsideWrite.Unrecorded(now, false)))
        .isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    bucket.replace(file.key(), "maybe its own".getBytes(UTF_8));
    assertThat(export.read().outcomeSince(new OutsideWrite.Unrecorded(now, false)))
        .isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    assertThat(
            export
                .read()
                .outcomeSince(new OutsideWrite.Unrecorded(now.plus(Duration.ofHours(1)), false)))
        .isEqualTo(OutsideWrite.Outcome.LOST);
  }

  @Test
  void aFileThatChangesWhileTheRowsAreWrittenIsReplaced() {
    FileExport overtaken =
        new FileExport(
            file,
            out -> {
              bucket.replace(file.key(), "another's".getBytes(UTF_8));
              new PrintStream(out, true, UTF_8).print("ours");
            },
            _ -> {});
    new OutsideCommit(this, Duration.ZERO, null).commit(overtaken);
    assertThat(file.read()).asString(UTF_8).isEqualTo("ours");
  }

  @Test
  void aRepeatedRequestDoesNotBringBackANewFileThatAReaderTookAway() {
    OutsideWrite.Request frozen = export.read().prepare(null);
    frozen.send();
    bucket.delete(file.key());
    // As an HTTP client does when the reply was lost.
    var _ = catchThrowable(frozen::send);
    assertThat(bucket.stat(file.key())).isEmpty();
  }

  @Test
  void aCoordinatorThatWakesLateDoesNotReplaceANewerFile() {
    OutsideWrite.Request frozen = export.read().prepare(null);
    new OutsideCommit(this, Duration.ZERO, frozen.attempt()).commit(export);
    bucket.replace(file.key(), "newer".getBytes(UTF_8));
    var _ = catchThrowable(frozen::send);
    assertThat(file.read()).asString(UTF_8).isEqualTo("newer");
  }

  @Test
  void aFileThatAnotherWriterHasSinceReplacedIsLeftInDoubt() {
    assertThatThrownBy(
            () -> afterTakeover(_ -> bucket.replace(file.key(), "newer".getBytes(UTF_8))))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo("08007"));
    assertThat(file.read()).asString(UTF_8).isEqualTo("newer");
  }
}
