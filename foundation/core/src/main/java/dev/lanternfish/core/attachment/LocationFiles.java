package dev.lanternfish.core.attachment;

import dev.lanternfish.core.SqlException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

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

  /** A file of at most {@link Attachment#MAX_BYTES}. Memory can be set aside before it is read. */
  record Found(int bytes, Supplier<byte[]> content) {}

  Found find(AttachmentSource.File file);
}
