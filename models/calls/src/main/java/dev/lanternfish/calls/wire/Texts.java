package dev.lanternfish.calls.wire;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.Spool;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the texts of waiting calls. Short ones stay in memory, and their holder bounds them. Long
 * ones stay there up to a bound of their own, and go to disk past it.
 */
public final class Texts {
  private final Spool spool;
  private final long memoryLimit;
  private final AtomicLong shortBytes = new AtomicLong();
  private final AtomicLong longBytes = new AtomicLong();

  public Texts(Spool spool, long memoryLimit) {
    this.spool = spool;
    this.memoryLimit = memoryLimit;
  }

  /** Any thread. */
  public long memoryBytes() {
    return shortBytes.get() + longBytes.get();
  }

  /** Whether a text of this length would go to disk now. */
  public boolean wouldSpool(int length) {
    return isLong(length) && longBytes.get() + length > memoryLimit;
  }

  private static boolean isLong(int length) {
    return length >= Spool.WORTHWHILE_BYTES;
  }

  private AtomicLong countFor(int length) {
    return isLong(length) ? longBytes : shortBytes;
  }

  /**
   * Any thread. A part of a larger array is copied, or one slow call would hold its whole page.
   *
   * @throws SqlException if the disk fails
   */
  public Text keep(Slice text) {
    if (wouldSpool(text.length())) {
      return new Text(text.length(), null, spool.add(text));
    }
    countFor(text.length()).addAndGet(text.length());
    return new Text(text.length(), text.isCompact() ? text.byteArray() : text.getBytes(), null);
  }

  /** Releases many with one change of the count of short ones, for which threads contend. */
  public void release(List<Text> many) {
    long freed = 0;
    for (Text text : many) {
      if (isLong(text.length)) {
        text.release();
      } else {
        freed += text.drop();
      }
    }
    shortBytes.addAndGet(-freed);
  }

  /** One kept text. Only one thread at a time may read or release it. */
  public final class Text {
    private final int length;
    private byte @Nullable [] bytes;
    private final Spool.@Nullable Entry spooled;

    private Text(int length, byte @Nullable [] bytes, Spool.@Nullable Entry spooled) {
      this.length = length;
      this.bytes = bytes;
      this.spooled = spooled;
    }

    public int length() {
      return length;
    }

    public boolean isSpooled() {
      return spooled != null;
    }

    /**
     * @throws SqlException if the disk fails
     */
    public byte[] read() {
      return spooled != null ? spooled.read() : requireNonNull(bytes, "the text was released");
    }

    /** May be called more than once. */
    public void release() {
      countFor(length).addAndGet(-drop());
    }

    /** Returns the bytes of memory that this frees. */
    private int drop() {
      if (spooled != null) {
        spooled.release();
      }
      int freed = bytes == null ? 0 : length;
      bytes = null;
      return freed;
    }
  }
}
