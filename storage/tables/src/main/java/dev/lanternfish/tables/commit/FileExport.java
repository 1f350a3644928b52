package dev.lanternfish.tables.commit;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.CountingOutputStream;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.io.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A job's COPY TO. Finishing the upload is the commit, and the file's content is the evidence. */
public final class FileExport implements OutsideWrite {
  /** S3 refuses requests from a clock that is further from its own. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(15);

  private final Location file;
  private final Consumer<OutputStream> content;

  /**
   * @param content writes all of it, once for each attempt
   */
  public FileExport(Location file, Consumer<OutputStream> content) {
    this.file = file;
    this.content = content;
  }

  /** Judges an earlier run's attempt. If there is no file, a reader may have taken it away. */
  public static Outcome outcomeOf(Location file, CommitAttempt.File attempt) {
    return file.store()
        .stat(file.key())
        .map(found -> outcomeOf(file, found, attempt))
        .orElse(Outcome.UNKNOWN);
  }

  private static Outcome outcomeOf(
      Location file, ObjectStore.@Nullable Listed found, CommitAttempt.File attempt) {
    if (Objects.equals(version(found), attempt.replaced())) {
      return Outcome.OPEN;
    }
    return found != null
            && found.size() == attempt.bytes()
            && sha256(file, found.size()).equals(attempt.sha256())
        ? Outcome.LANDED
        : Outcome.UNKNOWN;
  }

  private static @Nullable String version(ObjectStore.@Nullable Listed found) {
    return found == null ? null : found.modified() + " " + found.size() + " " + found.tag();
  }

  private static String sha256(Location file, long bytes) {
    var hashed = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    try (InputStream in = file.stream(bytes)) {
      in.transferTo(hashed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hashed.hash().toString();
  }

  @Override
  public OutsideWrite.State read() {
    ObjectStore.Listed found = stat(file);
    return new OutsideWrite.State() {
      @Override
      public Outcome outcomeOf(@Nullable CommitAttempt open) {
        return open instanceof CommitAttempt.File attempt
            ? FileExport.outcomeOf(file, found, attempt)
            : Outcome.LOST;
      }

      @Override
      public Outcome outcomeSince(Instant submitted) {
        return found != null && found.modified().plus(CLOCK_SKEW).isBefore(submitted)
            ? Outcome.LOST
            : Outcome.UNKNOWN;
      }

      @Override
      public OutsideWrite.Request prepare(@Nullable CommitAttempt open) {
        // An open attempt was judged on this state, so the next must compete for the same one.
        // Without one, the file may change freely while the rows are written.
        return upload(() -> open == null ? stat(file) : found);
      }
    };
  }

  private static ObjectStore.@Nullable Listed stat(Location file) {
    return file.store().stat(file.key()).orElse(null);
  }

  private Unfinished upload(Supplier<ObjectStore.@Nullable Listed> toReplace) {
    ObjectStore.Upload upload = file.export();
    try {
      var hashed = new HashingOutputStream(Hashing.sha256(), upload);
      var counted = new CountingOutputStream(hashed);
      content.accept(counted);
      ObjectStore.Listed replaced = toReplace.get();
      return new Unfinished(
          file,
          replaced,
          upload,
          new CommitAttempt.File(
              file.uri(), version(replaced), counted.getCount(), hashed.hash().toString()));
    } catch (RuntimeException | Error e) {
      upload.close();
      throw e;
    }
  }

  private record Unfinished(
      Location file,
      ObjectStore.@Nullable Listed replaced,
      ObjectStore.Upload upload,
      CommitAttempt attempt)
      implements OutsideWrite.Request {
    @Override
    public void send() {
      try {
        // The store's own condition covers the moment after this check, but sees only content.
        if (!Objects.equals(stat(file), replaced)) {
          throw new OutsideCommit.Setback(
              SqlState.IO_ERROR, "another writer has changed \"" + file.uri() + "\"");
        }
        upload.finishReplacing(replaced);
      } catch (StoreException e) {
        throw e.isUnclear() ? e : new OutsideCommit.Failure(e.state(), e.getMessage());
      }
    }

    @Override
    public void close() {
      upload.close();
    }
  }
}
