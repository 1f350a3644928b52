package dev.lanternfish.tables.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.CountingOutputStream;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Exports;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.io.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job's COPY TO. Finishing the upload is the commit, and the file's content is the evidence. Each
 * later attempt, in any run, finishes the same upload. See journal/commits-outside-the-store.md.
 */
public final class FileExport implements OutsideWrite {

  private final Location file;
  private final Consumer<OutputStream> content;
  private final Consumer<String> onUpload;

  /** The uploads that the store is known to have no more. */
  private final Set<Exports.Token> spent = new HashSet<>();

  /**
   * @param content writes all of it, once for each upload
   * @param onUpload takes each upload's id, in order to discard it if the job is given up
   */
  public FileExport(Location file, Consumer<OutputStream> content, Consumer<String> onUpload) {
    this.file = file;
    this.content = content;
    this.onUpload = onUpload;
  }

  /** Judges an earlier run's attempt. */
  public static Outcome outcomeOf(Location file, CommitAttempt.File attempt) {
    return outcomeOf(file, stat(file), attempt, Set.of());
  }

  /** No file proves nothing, since a reader may have taken it away. Only the upload can tell. */
  private static Outcome outcomeOf(
      Location file,
      ObjectStore.@Nullable Listed found,
      CommitAttempt.File attempt,
      Set<Exports.Token> spent) {
    Exports.Token token = attempt.token();
    if (found == null) {
      return token == null || spent.contains(token) ? Outcome.UNKNOWN : Outcome.OPEN;
    }
    if (Objects.equals(version(found), attempt.replaced())) {
      return token != null && spent.contains(token) ? Outcome.LOST : Outcome.OPEN;
    }
    // The file may be another writer's, which a frozen run must not replace when it wakes.
    if (token != null) {
      var _ = discard(file, token);
    }
    return found.size() == attempt.bytes() && sha256(file, found.size()).equals(attempt.sha256())
        ? Outcome.LANDED
        : Outcome.UNKNOWN;
  }

  /** Returns false if the store refuses. */
  private static boolean discard(Location file, Exports.Token token) {
    try {
      file.store().exports().discard(file.key(), token.id());
      return true;
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      return false;
    }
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
            ? FileExport.outcomeOf(file, found, attempt, spent)
            : Outcome.LOST;
      }

      @Override
      public Outcome outcomeSince(Unrecorded past) {
        return found != null && past.beganAfter(found.modified()) ? Outcome.LOST : Outcome.UNKNOWN;
      }

      @Override
      public OutsideWrite.Request prepare(@Nullable CommitAttempt open) {
        if (open instanceof CommitAttempt.File last && last.token() != null) {
          return new Finishing(
              found,
              new CommitAttempt.File(
                  last.path(), version(found), last.bytes(), last.sha256(), last.token()),
              false);
        }
        // An open attempt was judged on this state, so the next must compete for the same one.
        // Without one, the file may change freely while the rows are written.
        return upload(() -> open == null ? stat(file) : found);
      }
    };
  }

  private static ObjectStore.@Nullable Listed stat(Location file) {
    return file.store().stat(file.key()).orElse(null);
  }

  private Finishing upload(Supplier<ObjectStore.@Nullable Listed> toReplace) {
    try (Exports.Upload upload = file.export()) {
      onUpload.accept(upload.id());
      var hashed = new HashingOutputStream(Hashing.sha256(), upload);
      var counted = new CountingOutputStream(hashed);
      content.accept(counted);
      ObjectStore.Listed replaced = toReplace.get();
      return new Finishing(
          replaced,
          new CommitAttempt.File(
              file.uri(),
              version(replaced),
              counted.getCount(),
              hashed.hash().toString(),
              upload.park()),
          true);
    }
  }

  private final class Finishing implements OutsideWrite.Request {
    private final ObjectStore.@Nullable Listed replaced;
    private final CommitAttempt.File attempt;
    private final Exports.Token token;

    /** Whether no earlier request can have finished the upload. */
    private final boolean isFirst;

    Finishing(ObjectStore.@Nullable Listed replaced, CommitAttempt.File attempt, boolean isFirst) {
      this.replaced = replaced;
      this.attempt = attempt;
      this.isFirst = isFirst;
      token = requireNonNull(attempt.token());
    }

    @Override
    public CommitAttempt attempt() {
      return attempt;
    }

    @Override
    public void send() {
      try {
        // The store's own condition covers the moment after this check, but sees only content.
        if (!Objects.equals(stat(file), replaced)) {
          throw new OutsideCommit.Setback(
              SqlState.IO_ERROR, "another writer has changed \"" + file.uri() + "\"");
        }
        if (!file.store().exports().finish(file.key(), token, replaced)) {
          spent.add(token);
          throw new OutsideCommit.Failure(
              SqlState.IO_ERROR, "the upload of \"" + file.uri() + "\" was removed");
        }
      } catch (StoreException e) {
        if (e.isUnclear()) {
          throw e;
        }
        // A request that was cut off may have spoiled the upload.
        if (discard(file, token) && !isFirst) {
          spent.add(token);
        }
        throw new OutsideCommit.Failure(e.state(), e.getMessage());
      }
    }
  }
}
