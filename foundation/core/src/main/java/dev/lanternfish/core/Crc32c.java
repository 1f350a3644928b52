package dev.lanternfish.core;

import java.util.zip.CRC32C;

/** The checksum of a range of bytes, as stored files have it. */
public final class Crc32c {
  private Crc32c() {}

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
