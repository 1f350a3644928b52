package dev.lanternfish.calls.answers;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The framing of all that is in a file of answers: a length, a CRC-32C, and a body. The checksum is
 * mixed with the record's kind, so that a scan can tell kinds apart.
 */
final class Records {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  enum Kind {
    ANSWER,
    DIRECTORY,
    FINGERPRINTS
  }

  private static final Kind[] KINDS = Kind.values();

  private Records() {}

  /** Fills in the header at {@code start}, for a body that ends at the buffer's position. */
  static void seal(ByteBuffer out, int start, Kind kind) {
    int length = out.position() - start - HEADER_BYTES;
    out.putInt(start, length);
    out.putInt(start + Integer.BYTES, checksum(out.array(), start, length) ^ kind.ordinal());
  }

  /** Whether the bytes are exactly one sound record of that kind. */
  static boolean is(Kind kind, byte[] bytes) {
    return kindAt(ByteBuffer.wrap(bytes), 0) == kind.ordinal()
        && ByteBuffer.wrap(bytes).getInt(0) == bytes.length - HEADER_BYTES;
  }

  /**
   * Hands over each sound record of one kind, header included. After damage it goes on from the
   * next one. Another kind counts as damage, since one flipped bit of the checksum makes one.
   *
   * @return whether nothing was damaged
   */
  static boolean scan(byte[] bytes, Kind wanted, Consumer<ByteBuffer> reader) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    boolean sound = true;
    int at = 0;
    while (at < bytes.length) {
      int kind = kindAt(in, at);
      if (kind < 0) {
        sound = false;
        at++;
      } else {
        int size = HEADER_BYTES + in.getInt(at);
        if (KINDS[kind] == wanted) {
          reader.accept(in.slice(at, size));
        } else {
          sound = false;
        }
        at += size;
      }
    }
    return sound;
  }

  /** The kind's ordinal, or -1 if no sound record starts there. */
  private static int kindAt(ByteBuffer in, int at) {
    int room = in.limit() - at - HEADER_BYTES;
    int length = room > 0 ? in.getInt(at) : 0;
    if (length <= 0 || length > room) {
      return -1;
    }
    int kind = checksum(in.array(), at, length) ^ in.getInt(at + Integer.BYTES);
    return kind >= 0 && kind < KINDS.length ? kind : -1;
  }

  private static int checksum(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start + HEADER_BYTES, length);
    return (int) crc.getValue();
  }
}
