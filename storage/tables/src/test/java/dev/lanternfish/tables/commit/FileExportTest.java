package dev.lanternfish.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.io.Location;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FileExportTest implements OutsideCommit.Host {
  private final InMemoryStore bucket = new InMemoryStore();
  private final Location file = new Location(bucket, "digest.csv");
  private final AtomicInteger uploads = new AtomicInteger();
  private final FileExport export =
      new FileExport(
          file, out -> new PrintStream(out, true, UTF_8).print("try " + uploads.incrementAndGet()));

  @Override
  public void record(CommitAttempt attempt) {}

  @Override
  public void clear() {}

  @Override
  public void pause(Duration time, SqlException reason) {}

  /** Has one coordinator die, after doing this with its request, and another take over. */
  private String afterTakeover(Consumer<OutsideWrite.Request> lastAct) {
    bucket.replace(file.key(), "yesterday".getBytes(UTF_8));
    try (OutsideWrite.Request request = export.read().prepare(null)) {
      lastAct.accept(request);
      new OutsideCommit(this, Duration.ZERO, request.attempt()).commit(export);
    }
    return new String(file.read(), UTF_8);
  }

  @Test
  void aFinishedUploadIsNotRepeated() {
    assertThat(afterTakeover(OutsideWrite.Request::send)).isEqualTo("try 1");
  }

  @Test
  void anUnfinishedUploadIsRepeated() {
    assertThat(afterTakeover(_ -> {})).isEqualTo("try 2");
  }

  @Test
  void aNewFileThatAReaderTookAwayBeforeTheTakeoverIsLeftInDoubt() {
    try (OutsideWrite.Request request = export.read().prepare(null)) {
      request.send();
      bucket.delete(file.key());

      assertThat(FileExport.outcomeOf(file, (CommitAttempt.File) request.attempt()))
          .isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    }
  }

  @Test
  void aRestoredJobReplacesOnlyAFileThatIsOlderThanItself() {
    Instant now = Instant.now();
    assertThat(export.read().outcomeSince(now)).isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    bucket.replace(file.key(), "maybe its own".getBytes(UTF_8));
    assertThat(export.read().outcomeSince(now)).isEqualTo(OutsideWrite.Outcome.UNKNOWN);
    assertThat(export.read().outcomeSince(now.plus(Duration.ofHours(1))))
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
            });
    new OutsideCommit(this, Duration.ZERO, null).commit(overtaken);
    assertThat(file.read()).asString(UTF_8).isEqualTo("ours");
  }

  @Test
  @KnownBug("Z1466")
  void aRepeatedRequestDoesNotBringBackANewFileThatAReaderTookAway() {
    try (OutsideWrite.Request frozen = export.read().prepare(null)) {
      frozen.send();
      bucket.delete(file.key());
      // As an HTTP client does when the reply was lost.
      var _ = catchThrowable(frozen::send);
    }
    assertThat(bucket.stat(file.key())).isEmpty();
  }

  @Test
  void aCoordinatorThatWakesLateDoesNotReplaceANewerFile() {
    try (OutsideWrite.Request frozen = export.read().prepare(null)) {
      new OutsideCommit(this, Duration.ZERO, frozen.attempt()).commit(export);
      bucket.replace(file.key(), "newer".getBytes(UTF_8));
      var _ = catchThrowable(frozen::send);
    }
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
