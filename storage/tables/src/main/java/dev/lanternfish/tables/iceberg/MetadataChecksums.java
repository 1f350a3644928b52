package dev.lanternfish.tables.iceberg;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.tables.io.Location;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Checksums that Iceberg's files can carry without another engine noticing. A metadata file has its
 * own in its name. A manifest is named before it is written, so it has its own as the marker that
 * Avro repeats after each block, which is otherwise random.
 */
final class MetadataChecksums {
  private static final int MARKER_BYTES = 16;

  private MetadataChecksums() {}

  /** The end of the name for a metadata file. */
  static String suffix(byte[] json) {
    return Location.CHECKSUMMED + Hashing.crc32c().hashBytes(json) + ".metadata.json";
  }

  static void mark(byte[] avro) {
    byte[] checksum = hashBetweenMarkers(avro, _ -> {}).asBytes();
    hashBetweenMarkers(avro.clone(), at -> System.arraycopy(checksum, 0, avro, at, MARKER_BYTES));
  }

  static boolean match(String name, byte[] content) {
    return name.endsWith(".json")
        ? name.endsWith(suffix(content))
        : content.length >= MARKER_BYTES
            && Arrays.equals(marker(content), hashBetweenMarkers(content, _ -> {}).asBytes());
  }

  private static HashCode hashBetweenMarkers(byte[] avro, IntConsumer onMarker) {
    byte[] marker = marker(avro);
    Hasher hasher = Hashing.murmur3_128().newHasher();
    int start = 0;
    for (int at = 0; at + MARKER_BYTES <= avro.length; at++) {
      if (at >= start
          && avro[at] == marker[0]
          && Arrays.equals(avro, at, at + MARKER_BYTES, marker, 0, MARKER_BYTES)) {
        hasher.putBytes(avro, start, at - start).putInt(at);
        onMarker.accept(at);
        start = at + MARKER_BYTES;
      }
    }
    return hasher.putInt(avro.length - start).hash();
  }

  private static byte[] marker(byte[] avro) {
    return Arrays.copyOfRange(avro, avro.length - MARKER_BYTES, avro.length);
  }
}
