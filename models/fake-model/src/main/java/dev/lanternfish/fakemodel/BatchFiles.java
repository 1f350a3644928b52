package dev.lanternfish.fakemodel;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A temporary folder for batches' lines, which can be far larger than the heap. */
final class BatchFiles implements AutoCloseable {
  private @Nullable Path folder;

  synchronized Path create() throws IOException {
    if (folder == null) {
      folder = Files.createTempDirectory("fake-model-batches");
    }
    return Files.createTempFile(folder, "", ".jsonl");
  }

  @Override
  public synchronized void close() {
    try {
      if (folder != null && Files.exists(folder)) {
        MoreFiles.deleteRecursively(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
