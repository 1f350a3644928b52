package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stored record: JSON of the form {@code {"format":6,"crc32c":"...","content":...}}. */
public final class Sealed {
  /** The version of everything in a store. */
  public static final int FORMAT = 6;

  private static final int FIRST_WITH_CHECKSUM = 2;
  private static final String START = "{\"format\":";

  private static final int HEADER_BYTES = header(FORMAT, new byte[0], 0, 0).length;
  private static final ObjectMapper READER = Json.MAPPER.copy();

  static {
    // Jackson writes a string of any length, so it must read one too.
    READER
        .getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
  }

  private Sealed() {}

  public static byte[] write(Object record) {
    byte[] content = Json.write(record);
    return Bytes.concat(header(FORMAT, content, 0, content.length), content, new byte[] {'}'});
  }

  /**
   * Checks and parses a file. One of format 1 has no checksum, and is the record itself with a
   * {@code format} among its fields.
   *
   * @throws SqlException XX001, naming the file, if it is damaged, or 0A000 if a newer release
   *     wrote it
   */
  public static <T> T read(byte[] file, Class<T> type, String uri) {
    try {
      int length = file.length - HEADER_BYTES - 1;
      if (length > 0 && isIntact(file, length)) {
        return readIntact(file, length, type, uri);
      }
      JsonNode json = READER.readTree(file);
      int format = json.path("format").asInt();
      if (format > FORMAT) {
        throw newerRelease(
            uri,
            "it has format %d, and this release reads up to %d".formatted(format, FORMAT),
            null);
      }
      if (format != 1) {
        throw StoreException.damaged(uri, null);
      }
      return READER.treeToValue(json, type);
    } catch (IOException e) {
      throw StoreException.damaged(uri, e);
    }
  }

  private static <T> T readIntact(byte[] file, int length, Class<T> type, String uri)
      throws IOException {
    try {
      return READER.readValue(file, HEADER_BYTES, length, type);
    } catch (MismatchedInputException e) {
      if (formatOf(file) < FORMAT) {
        throw e;
      }
      throw newerRelease(uri, "its checksum is right, but its content is unknown here", e);
    }
  }

  private static SqlException newerRelease(String uri, String evidence, @Nullable Throwable cause) {
    return StoreException.refused(
        SqlState.FEATURE_NOT_SUPPORTED,
        "file \"%s\" was written by a newer release of Lanternfish: %s".formatted(uri, evidence),
        cause);
  }

  private static int formatOf(byte[] file) {
    return Character.digit(file[START.length()], 10);
  }

  private static boolean isIntact(byte[] file, int length) {
    int format = formatOf(file);
    return format >= FIRST_WITH_CHECKSUM
        && format <= FORMAT
        && file[file.length - 1] == '}'
        && Arrays.equals(
            file, 0, HEADER_BYTES, header(format, file, HEADER_BYTES, length), 0, HEADER_BYTES);
  }

  private static byte[] header(int format, byte[] content, int offset, int length) {
    Hasher hasher = Hashing.crc32c().newHasher().putBytes(content, offset, length);
    // Later formats sum their number too, so that damage cannot turn one into another.
    HashCode checksum = (format == FIRST_WITH_CHECKSUM ? hasher : hasher.putInt(format)).hash();
    return (START + format + ",\"crc32c\":\"" + checksum + "\",\"content\":").getBytes(US_ASCII);
  }
}
