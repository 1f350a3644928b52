package dev.lanternfish.core.attachment;

import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files in locations. Methods block. They throw {@link UnusableFile} for the fault of one
 * file, and any other SqlException if the location cannot be read.
 */
public interface LocationFiles {
  /** For the evaluator, whose functions reach no services. A node sets it as it starts. */
  AtomicReference<LocationFiles> OF_THIS_NODE =
      new AtomicReference<>(
          _ -> {
            throw SqlException.unsupported("read_file outside a node");
          });

  /**
   * A file of at most {@link Attachment#MAX_BYTES}. Memory can be set aside before it is read.
   *
   * @param tag changes whenever the file does
   * @param content if the file has been replaced since, it may be just the start of the new one
   */
  record Found(int bytes, @Nullable String tag, Supplier<byte[]> content) {}

  Found find(AttachmentSource.File file);

  /**
   * @param whenDenied runs whenever a bucket says that it lacks the file, and is to be asked again
   */
  default Found find(AttachmentSource.File file, Runnable whenDenied) {
    return find(file);
  }

  /** All of one version of a file, for a reader that has no digest to check it by. */
  default byte[] read(AttachmentSource.File file) {
    Found before = find(file);
    byte[] content;
    try (var step = new LargeStep()) {
      // It is copied into a block that grows, and then sent.
      step.expect(5L * before.bytes());
      content = before.content().get();
    }
    Found after = find(file);
    if (after.bytes() != before.bytes() || !Objects.equals(after.tag(), before.tag())) {
      throw UnusableFile.changed(file);
    }
    return content;
  }
}
