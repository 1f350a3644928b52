package dev.lanternfish.tables.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * Takes the time zone and the date style out of the driver's login. The driver always sends them,
 * and the server then has no way back to its own, in which its views and row policies are meant to
 * run.
 */
final class ZonelessLogin extends FilterOutputStream {
  private static final int HEADER_BYTES = 8;
  private static final int MAJOR_VERSION = 3;

  /** Any pairs of a name and a value, and then one to leave out. */
  private static final Pattern UNWANTED =
      Pattern.compile("\\G((?:[^\0]+\0[^\0]*\0)*?)(?:TimeZone|DateStyle)\0[^\0]*\0");

  private boolean loggedIn;

  ZonelessLogin(OutputStream out) {
    super(out);
  }

  /** The driver writes its login in one piece, perhaps after a request for TLS. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer message = ByteBuffer.wrap(bytes).slice(offset, length);
    if (loggedIn
        || length <= HEADER_BYTES
        || message.getInt(0) != length
        || message.getShort(Integer.BYTES) != MAJOR_VERSION) {
      out.write(bytes, offset, length);
      return;
    }
    loggedIn = true;
    String settings = new String(bytes, offset + HEADER_BYTES, length - HEADER_BYTES, ISO_8859_1);
    byte[] kept = UNWANTED.matcher(settings).replaceAll("$1").getBytes(ISO_8859_1);
    int size = HEADER_BYTES + kept.length;
    out.write(
        ByteBuffer.allocate(size)
            .putInt(size)
            .putInt(message.getInt(Integer.BYTES))
            .put(kept)
            .array());
  }
}
