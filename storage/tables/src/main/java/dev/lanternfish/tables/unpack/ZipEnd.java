package dev.lanternfish.tables.unpack;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lanternfish.tables.text.MalformedFile;
import java.io.IOException;
import java.io.InputStream;

/**
 * Passes on a zip archive, and keeps the records that end it. At the end it fails if the input was
 * several archives, of which a reader would see only the first or the last.
 */
final class ZipEnd extends InputStream {
  static final String ENTRY = "PK\3\4";
  static final String LAST_RECORD = "PK\5\6";

  /** An archive of the 64-bit form has such a record too, before the last. */
  private static final String WIDE_RECORD = "PK\6\6";

  private static final String WIDE_LOCATOR = "PK\6\7";
  private static final int LOCATOR_BYTES = 20;
  private static final int WIDE_RECORD_BYTES = 56;
  private static final int LAST_RECORD_BYTES = 22;

  /** The most that a count or a comment's length can be. The 64-bit form may give it for any. */
  private static final int MOST = 0xFFFF;

  private static final int KEPT = WIDE_RECORD_BYTES + LOCATOR_BYTES + LAST_RECORD_BYTES + MOST;

  private final InputStream input;
  private final StringBuilder tail = new StringBuilder();
  private long total;

  ZipEnd(InputStream input) {
    this.input = input;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    if (count >= 0) {
      total += count;
      tail.append(new String(buffer, offset, count, ISO_8859_1));
      if (tail.length() > 2 * KEPT) {
        tail.delete(0, tail.length() - KEPT);
      }
    } else if (isJoined()) {
      throw new MalformedFile.Damage(
          "the archive is damaged, or several were joined; read each on its own", null);
    }
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xFF;
  }

  /** Whether the last record counts so many entries. All of the input must have been read. */
  boolean counts(int entries) {
    int last = lastRecord();
    long count = last < 0 ? -1 : number(last + 10, Short.BYTES);
    return count == (entries & MOST) || count == MOST;
  }

  /** The end gives the directory's size and its offset, counted from its own archive's start. */
  private boolean isJoined() {
    int last = lastRecord();
    if (last < 0) {
      return false;
    }
    int locator = last - LOCATOR_BYTES;
    int wide =
        locator >= 0 && tail.indexOf(WIDE_LOCATOR, locator) == locator
            ? tail.lastIndexOf(WIDE_RECORD, locator - WIDE_RECORD_BYTES)
            : -1;
    long directoryEnd =
        wide < 0
            ? number(last + 12, Integer.BYTES) + number(last + 16, Integer.BYTES)
            : number(wide + 40, Long.BYTES) + number(wide + 48, Long.BYTES);
    long before = total - tail.length() + (wide < 0 ? last : wide) - directoryEnd;
    // Some writers let offsets wrap round at 4 GB.
    return (before > 0 && (int) before != 0) || tail.indexOf(ENTRY, last + LAST_RECORD_BYTES) >= 0;
  }

  private int lastRecord() {
    return tail.lastIndexOf(LAST_RECORD, tail.length() - LAST_RECORD_BYTES);
  }

  private long number(int at, int bytes) {
    long number = 0;
    for (int i = bytes - 1; i >= 0; i--) {
      number = number << Byte.SIZE | tail.charAt(at + i);
    }
    return number;
  }
}
