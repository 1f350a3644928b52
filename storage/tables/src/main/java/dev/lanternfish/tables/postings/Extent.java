package dev.lanternfish.tables.postings;

import dev.lanternfish.core.Crc32c;
import dev.lanternfish.tables.derived.DerivedFiles;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.util.Arrays;

/**
 * A compressed part of an index's file, which is fetched, checked and cached as one.
 *
 * @param rawLength its size once it is decompressed
 */
record Extent(long position, int length, int rawLength, int checksum) {
  static Extent write(DerivedFiles.Output file, byte[] raw) {
    ZstdCompressor zstd = ZstdCompressor.create();
    byte[] room = new byte[zstd.maxCompressedLength(raw.length)];
    byte[] packed = Arrays.copyOf(room, zstd.compress(raw, 0, raw.length, room, 0, room.length));
    var extent =
        new Extent(file.size(), packed.length, raw.length, Crc32c.of(packed, 0, packed.length));
    file.write(packed);
    return extent;
  }

  static Extent decode(Decoder in) {
    return new Extent(in.number(), in.integer(), in.integer(), in.integer());
  }

  void encode(Encoder out) {
    out.number(position);
    out.number(length);
    out.number(rawLength);
    out.number(Integer.toUnsignedLong(checksum));
  }

  boolean isIntact(byte[] packed) {
    return Crc32c.of(packed, 0, packed.length) == checksum;
  }

  byte[] unpack(byte[] packed) {
    byte[] raw = new byte[rawLength];
    ZstdDecompressor.create().decompress(packed, 0, length, raw, 0, rawLength);
    return raw;
  }
}
