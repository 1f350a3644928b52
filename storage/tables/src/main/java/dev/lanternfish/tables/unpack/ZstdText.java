package dev.lanternfish.tables.unpack;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;

/** Expands Zstandard. The decoder that works on the heap does not take {@code zstd --long}. */
final class ZstdText extends InputStream {
  private final InputStream input;
  private ZstdFrames frames;
  private InputStream text;

  /** The input must support a reset, and stays open. */
  ZstdText(InputStream input) throws IOException {
    this.input = input;
    frames = new ZstdFrames(input);
    text = decoder(frames);
  }

  private static InputStream decoder(ZstdFrames frames) throws IOException {
    return frames.longWindow() == 0 ? new ZstdInputStream(frames) : new NativeDecoder(frames);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = text.read(buffer, offset, length);
    while (count < 0 && frames.othersFollow()) {
      text.close();
      frames = new ZstdFrames(input);
      text = decoder(frames);
      count = text.read(buffer, offset, length);
    }
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /** Its window lies outside the heap, and takes memory as it fills. */
  private static final class NativeDecoder extends ProxyInputStream {
    private static final int MOST_WINDOW_BITS = 31;

    /** About what a node's budget leaves unassigned. */
    private static final long MOST_BYTES_OF_ALL = Runtime.getRuntime().maxMemory() / 8;

    private static final AtomicLong BYTES_OF_ALL = new AtomicLong();

    /** Nothing closes the stream around an archive that is read only in part. */
    private static final Cleaner CLEANER = Cleaner.create();

    private final long window;
    private final AtomicLong filled;
    private final Cleaner.Cleanable release;

    NativeDecoder(ZstdFrames frames) throws IOException {
      super(new ZstdInputStreamNoFinalizer(frames).setLongMax(MOST_WINDOW_BITS));
      window = frames.longWindow();
      filled = new AtomicLong();
      release = CLEANER.register(this, releasing(in, filled));
    }

    private static Runnable releasing(InputStream decoder, AtomicLong filled) {
      return () -> {
        IOUtils.closeQuietly(decoder);
        BYTES_OF_ALL.addAndGet(-filled.get());
      };
    }

    @Override
    protected void afterRead(int count) {
      long more = Math.min(count, window - filled.get());
      if (more > 0) {
        filled.addAndGet(more);
        if (BYTES_OF_ALL.addAndGet(more) > MOST_BYTES_OF_ALL) {
          throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the node has no room for a window of %d MB; compress the file without --long"
                  .formatted(window >> 20));
        }
      }
    }

    @Override
    public void close() {
      release.clean();
    }
  }
}
