package dev.lanternfish.calls.input;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.attachment.UnusableFile;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Reads attachments, away from the call path's loop. The row's node reads each for its digest. The
 * owner reads it again just before a request, so the bytes neither wait in memory nor cross between
 * nodes.
 */
public final class InputReader {
  private static final int MOST_ATTACHMENTS = 20;
  private static final int MOST_INPUT_BYTES = 32 << 20;

  /** It stands for the location of bytea values. */
  private static final String NO_LOCATION = "";

  private final LocationFiles files;
  private final Executor threads;
  private final ReadBudget forDigests;
  private final ReadBudget forRequests;

  /**
   * @param threads may block
   */
  public InputReader(LocationFiles files, Executor threads, long memoryBytes) {
    this.files = files;
    this.threads = threads;
    forDigests = new ReadBudget(memoryBytes / 3);
    forRequests = new ReadBudget(memoryBytes - memoryBytes / 3);
  }

  /**
   * It fails only if a location cannot be read.
   *
   * @param whenDenied as in {@link LocationFiles#find(AttachmentSource.File, Runnable)}
   */
  public CompletableFuture<Input> inspect(
      Supplier<RowInput> row, Model model, Runnable whenDenied) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return inspectNow(row.get(), model, whenDenied);
          } catch (UnusableFile e) {
            return unusable(
                switch (e.state()) {
                  case PROGRAM_LIMIT_EXCEEDED -> Answer.Reason.INPUT_TOO_LONG;
                  case SERIALIZATION_FAILURE -> Answer.Reason.FILE_CHANGED;
                  default -> Answer.Reason.INVALID_INPUT;
                },
                String.valueOf(e.getMessage()));
          }
        },
        threads);
  }

  private Input inspectNow(RowInput row, Model model, Runnable whenDenied) {
    if (row.sources().size() > MOST_ATTACHMENTS) {
      return unusable(
          Answer.Reason.INPUT_TOO_LONG,
          "the input has more than " + MOST_ATTACHMENTS + " attachments");
    }
    List<Input.Part> parts = new ArrayList<>();
    long bytes = row.text().length;
    for (AttachmentSource source : row.sources()) {
      Input.Part part = part(source, find(source, whenDenied)).orElse(null);
      if (part == null) {
        return unusable(
            Answer.Reason.INVALID_INPUT,
            "an attachment is not a PNG, JPEG, GIF, WebP, PDF, WAV or MP3");
      }
      if (model.kind() == Model.Kind.TRANSCRIPTION && !part.type().isAudio()) {
        return unusable(
            Answer.Reason.INVALID_INPUT,
            "a recording is a WAV or an MP3, and this is a " + part.type());
      }
      if (part.bytes() > Attachment.MAX_BYTES) {
        return unusable(Answer.Reason.INPUT_TOO_LONG, "an attachment is larger than 25 MB");
      }
      bytes += part.bytes();
      if (bytes > MOST_INPUT_BYTES) {
        return unusable(
            Answer.Reason.INPUT_TOO_LONG, "the text and its attachments are larger than 32 MB");
      }
      parts.add(part);
    }
    return new Input.Usable(row.text(), parts);
  }

  private static Input unusable(Answer.Reason reason, String message) {
    return new Input.Unusable(new Result.Failure(reason, message));
  }

  /** Empty if its type is unknown. */
  private Optional<Input.Part> part(AttachmentSource source, LocationFiles.Found found) {
    Optional<Input.Part> part =
        forDigests.read(
            location(source),
            found.bytes(),
            () -> {
              byte[] content = found.content().get();
              return MediaType.of(content)
                  .map(
                      type ->
                          new Input.Part(
                              source,
                              type,
                              content.length,
                              digest(content),
                              MediaTokens.of(type, content)));
            });
    forDigests.release(found.bytes());
    return part;
  }

  private LocationFiles.Found find(AttachmentSource source, Runnable whenDenied) {
    return switch (source) {
      case AttachmentSource.Inline(byte[] content) ->
          new LocationFiles.Found(content.length, null, () -> content);
      case AttachmentSource.File file -> files.find(file, whenDenied);
    };
  }

  private static String location(AttachmentSource source) {
    return source instanceof AttachmentSource.File file ? file.location() : NO_LOCATION;
  }

  private static HashCode digest(byte[] content) {
    return Hashing.sha256().hashBytes(content);
  }

  /** Starts to read an input's files for a request. */
  public Loading load(Input.Usable input) {
    return new Loading(
        input.parts().stream()
            .filter(part -> part.source() instanceof AttachmentSource.File)
            .toList());
  }

  /** Whether a loading waits for memory that others hold. */
  public boolean isShortOfMemory() {
    return forRequests.isWanted();
  }

  /** One input's files, which take memory until it is closed. */
  public final class Loading implements AutoCloseable {
    private final int bytes;
    private final CompletableFuture<Optional<List<byte[]>>> contents;
    private volatile boolean closed;

    private Loading(List<Input.Part> parts) {
      bytes = parts.stream().mapToInt(Input.Part::bytes).sum();
      contents =
          parts.isEmpty()
              ? CompletableFuture.completedFuture(Optional.of(List.of()))
              : CompletableFuture.supplyAsync(
                  () ->
                      forRequests.read(
                          location(parts.getFirst().source()), bytes, () -> readUnchanged(parts)),
                  threads);
    }

    private Optional<List<byte[]>> readUnchanged(List<Input.Part> parts) {
      List<byte[]> read =
          parts.stream()
              .takeWhile(_ -> !closed)
              .flatMap(part -> readUnchanged(part).stream())
              .toList();
      return read.size() == parts.size() ? Optional.of(read) : Optional.empty();
    }

    private Optional<byte[]> readUnchanged(Input.Part part) {
      try {
        return Optional.of(find(part.source(), () -> {}))
            .filter(found -> found.bytes() == part.bytes())
            .map(found -> found.content().get())
            .filter(content -> digest(content).equals(part.digest()));
      } catch (UnusableFile _) {
        return Optional.empty();
      }
    }

    /**
     * Completes on any thread, with whether the files were unchanged. It fails if a location cannot
     * be read.
     */
    public CompletableFuture<Boolean> finished() {
      return contents.thenApply(Optional::isPresent);
    }

    /** Only once it has finished with unchanged files. */
    public List<Attachment> attachmentsOf(Input.Usable input) {
      Iterator<byte[]> read = contents.resultNow().orElseThrow().iterator();
      return input.parts().stream()
          .map(
              part ->
                  new Attachment(
                      part.type(),
                      part.source() instanceof AttachmentSource.Inline(byte[] content)
                          ? content
                          : read.next()))
          .toList();
    }

    @Override
    public void close() {
      closed = true;
      contents.thenRun(() -> forRequests.release(bytes));
    }
  }
}
