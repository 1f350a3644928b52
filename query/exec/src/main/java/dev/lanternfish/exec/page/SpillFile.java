package dev.lanternfish.exec.page;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.ScratchFile;
import dev.lanternfish.exec.memory.TaskMemory;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.io.File;
import java.nio.file.Path;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Pages on the node's own disk, counted against its cap on spill. Any thread may append or read,
 * and each reader starts at the first page.
 */
public final class SpillFile implements Iterable<Page>, AutoCloseable {
  private final ScratchFile file;
  private final File directory;
  private final TaskMemory account;
  private long accounted;

  private SpillFile(Path directory, TaskMemory account) {
    this.file = new ScratchFile(directory);
    this.directory = directory.toFile();
    this.account = account;
  }

  public static SpillFile create(Path directory, TaskMemory account) {
    return new SpillFile(directory, account);
  }

  public synchronized void append(Page page) {
    Slice encoded = PageCodec.encode(page);
    account.spill(encoded.length(), directory.getUsableSpace());
    accounted += encoded.length();
    file.append(Slices.wrappedBuffer(Ints.toByteArray(encoded.length())), encoded);
  }

  public long bytes() {
    return file.length();
  }

  @Override
  public Iterator<Page> iterator() {
    return new AbstractIterator<>() {
      private long offset;

      @Override
      protected @Nullable Page computeNext() {
        if (offset >= file.length()) {
          return endOfData();
        }
        int length = Ints.fromByteArray(file.read(offset, Integer.BYTES));
        long start = ScratchFile.next(offset, Integer.BYTES);
        byte[] encoded = file.read(start, length);
        offset = ScratchFile.next(start, length);
        return PageCodec.decode(Slices.wrappedBuffer(encoded));
      }
    };
  }

  /** Frees the disk space. It may be called more than once. */
  @Override
  public synchronized void close() {
    account.unspill(accounted);
    accounted = 0;
    file.close();
  }
}
