package dev.lanternfish.tables.commit;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.CountingOutputStream;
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
    ObjectStore.Listed found = file.store().stat(file.key()).orElse(null);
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
        return upload(version(found));
      }
    };
  }

  private Unfinished upload(@Nullable String replaced) {
    ObjectStore.Upload upload = file.export();
    try {
      var hashed = new HashingOutputStream(Hashing.sha256(), upload);
      var counted = new CountingOutputStream(hashed);
      content.accept(counted);
      return new Unfinished(
          upload,
          new CommitAttempt.File(
              file.uri(), replaced, counted.getCount(), hashed.hash().toString()));
    } catch (RuntimeException | Error e) {
      upload.close();
      throw e;
    }
  }

  private record Unfinished(ObjectStore.Upload upload, CommitAttempt attempt)
      implements OutsideWrite.Request {
    @Override
    public void send() {
      try {
        upload.finish();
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
