package dev.lanternfish.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.lanternfish.core.ScratchFile;
import io.airlift.slice.Slices;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A request's body, which waits on disk. Its last byte leaves only if it is still wanted. */
final class Upload implements AutoCloseable {
  private static final long ASK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int PART_BYTES = 256 << 10;

  private final ScratchFile file;
  private final BooleanSupplier wanted;
  private final List<Integer> partLengths = new ArrayList<>();
  private final ByteArrayOutputStream last = new ByteArrayOutputStream();
  private volatile long askedAt = System.nanoTime() - ASK_EVERY_NANOS;
  private volatile boolean mayBeWhole;

  Upload(Path scratch, BooleanSupplier wanted) {
    file = new ScratchFile(scratch);
    this.wanted = wanted;
  }

  void add(String text) {
    add(text.getBytes(UTF_8));
  }

  void add(byte[] bytes) {
    if (last.size() >= PART_BYTES) {
      file.append(Slices.wrappedBuffer(last.toByteArray()));
      partLengths.add(last.size());
      last.reset();
    }
    last.writeBytes(bytes);
  }

  /** False while the provider cannot have all of it. */
  boolean mayBeWhole() {
    return mayBeWhole;
  }

  HttpRequest.BodyPublisher body() {
    List<Supplier<byte[]>> parts = new ArrayList<>();
    long next = 0;
    for (int length : partLengths) {
      long offset = next;
      parts.add(
          () -> {
            if (System.nanoTime() - askedAt >= ASK_EVERY_NANOS) {
              checkWanted();
            }
            return file.read(offset, length);
          });
      next = ScratchFile.next(offset, length);
    }
    parts.add(
        () -> {
          checkWanted();
          mayBeWhole = true;
          return last.toByteArray();
        });
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofByteArrays(Iterables.transform(parts, Supplier::get)),
        partLengths.stream().mapToLong(length -> length).sum() + last.size());
  }

  void checkWanted() {
    askedAt = System.nanoTime();
    check(wanted);
  }

  static void check(BooleanSupplier wanted) {
    if (!wanted.getAsBoolean()) {
      throw new BatchException(BatchException.Kind.TRANSIENT, "the upload was stopped");
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
