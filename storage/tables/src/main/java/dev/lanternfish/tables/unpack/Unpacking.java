package dev.lanternfish.tables.unpack;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.workbook.SheetAsCsv;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.function.IOIntSupplier;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.MemoryLimitException;
import org.tukaani.xz.XZInputStream;

/** Finds the text in a file that may be compressed, an archive or a workbook, whatever its name. */
public final class Unpacking {
  /** One text, which must be read before the next is asked for. Only an archive's have names. */
  public record Part(String name, InputStream text) {}

  private static final int HEAD_BYTES = 512;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int XZ_KIB = 80 << 10;

  /** An archive can contain itself. */
  private static final int MAX_DEPTH = 3;

  private static final String DAMAGED = "the compressed data is damaged or cut off";
  private static final String ZIP = ZipEnd.ENTRY;
  private static final String EMPTY_ZIP = ZipEnd.LAST_RECORD;
  private static final String GZIP = "\u001F\u008B";
  private static final String XZ = "\u00FD7zXZ\0";
  private static final Pattern WORKBOOK =
      start(ZIP + ".{26}(\\[Content_Types]|_rels/|docProps/|xl/)");
  private static final Pattern ZSTD = start("\\x28\\xB5\\x2F\\xFD|[\\x50-\\x5F]\\x2A\\x4D\\x18");
  private static final Pattern BZIP2 = start("BZh\\d(1AY&SY|\\x17rE8P\\x90)");
  private static final Map<String, Pattern> OTHER_FORMATS =
      Map.of(
          "Parquet, which read_parquet reads", start("PAR1\\x15"),
          "an old or encrypted Excel workbook; save it as .xlsx or CSV",
              start("\\xD0\\xCF\\x11\\xE0"),
          "an OpenDocument file; save it as .xlsx or CSV", start(ZIP + ".{26}mimetype"),
          "a tar archive; unpack it", start(".{257}ustar(  )?\\x00"),
          "a 7z or RAR archive; unpack it", start("7z\\xBC\\xAF|Rar!\\x1A"),
          "compressed with LZ4 or Snappy; unpack it",
              start("\\x04\\x22\\x4D\\x18|\\xFF\\x06\\x00\\x00sNaPpY"),
          "Avro or ORC", start("Obj\\x01|ORC[\\x00-\\x08\\x11]"),
          "Arrow", start("ARROW1\\x00"),
          "an SQLite database", start("SQLite format 3\\x00"),
          "a PDF document", start("%PDF-\\d"));

  private Unpacking() {}

  public static Iterator<Part> parts(InputStream input, TextOptions options) {
    return unpack(leftOpen(new Part("", input)), options, 0);
  }

  /**
   * Whether the file is read as it is and has no mark of UTF-16. The input must support a reset.
   */
  public static boolean isPlainUtf8(InputStream input) throws IOException {
    String head = head(input);
    return !head.startsWith(ZIP)
        && !head.startsWith(EMPTY_ZIP)
        && !head.startsWith("\u00FF\u00FE")
        && !head.startsWith("\u00FE\u00FF")
        && Stream.of(GZIP, XZ).noneMatch(head::startsWith)
        && Stream.of(ZSTD, BZIP2).noneMatch(mark -> mark.matcher(head).lookingAt());
  }

  private static String head(InputStream input) throws IOException {
    input.mark(HEAD_BYTES);
    String head = new String(input.readNBytes(HEAD_BYTES), ISO_8859_1);
    input.reset();
    return head;
  }

  /** The text of a file that must hold just one. */
  public static InputStream only(InputStream input, TextOptions options) {
    Iterator<Part> parts = parts(input, options);
    return new SequenceInputStream(
        Collections.enumeration(
            List.of(
                parts.hasNext() ? parts.next().text() : InputStream.nullInputStream(),
                new InputStream() {
                  @Override
                  public int read() {
                    if (parts.hasNext()) {
                      throw new SqlException(
                          SqlState.BAD_COPY_FILE_FORMAT,
                          "the archive holds several files; load it with read_csv");
                    }
                    return -1;
                  }

                  @Override
                  public int read(byte[] buffer, int offset, int length) {
                    return read();
                  }
                })));
  }

  private static Part leftOpen(Part part) {
    return new Part(part.name(), CloseShieldInputStream.wrap(part.text()));
  }

  private static Iterator<Part> unpack(Part packed, TextOptions options, int depth) {
    try {
      InputStream input = new BufferedInputStream(packed.text(), BUFFER_BYTES);
      String head = head(input);
      OTHER_FORMATS.forEach(
          (format, start) -> {
            if (start.matcher(head).lookingAt()) {
              throw new MalformedFile(
                  SqlState.FEATURE_NOT_SUPPORTED, "the input is not text but " + format, null);
            }
          });
      if (depth > MAX_DEPTH) {
        throw SqlException.unsupported("an archive that is packed this many times");
      }
      if (WORKBOOK.matcher(head).lookingAt()) {
        return List.of(new Part(packed.name(), SheetAsCsv.open(new ZipEnd(input), options)))
            .iterator();
      }
      if (head.startsWith(ZIP) || head.startsWith(EMPTY_ZIP)) {
        return Iterators.concat(
            Iterators.transform(
                new ZipEntries(input), entry -> unpack(leftOpen(entry), options, depth + 1)));
      }
      InputStream expanded = expand(input, head);
      return expanded == null
          ? List.of(new Part(packed.name(), input)).iterator()
          : unpack(new Part(packed.name(), reportingDamage(expanded)), options, depth + 1);
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  private static @Nullable InputStream expand(InputStream input, String head) throws IOException {
    try {
      return decoder(input, head);
    } catch (IOException e) {
      throw damage(requireNonNullElse(e.getMessage(), DAMAGED), e);
    }
  }

  private static @Nullable InputStream decoder(InputStream input, String head) throws IOException {
    if (head.startsWith(GZIP)) {
      return new GzipCompressorInputStream(input, true);
    }
    if (ZSTD.matcher(head).lookingAt()) {
      return new ZstdText(input);
    }
    if (head.startsWith(XZ)) {
      return new XZInputStream(input, XZ_KIB, new CheckedArrays());
    }
    return BZIP2.matcher(head).lookingAt() ? new BZip2CompressorInputStream(input, true) : null;
  }

  /** Some decompressors throw unchecked exceptions, or ones with no message. */
  static InputStream reportingDamage(InputStream expanded) {
    return new FilterInputStream(expanded) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        return reporting(() -> in.read(buffer, offset, length));
      }

      @Override
      public int available() throws IOException {
        return reporting(in::available);
      }

      private static int reporting(IOIntSupplier step) throws IOException {
        try {
          return step.getAsInt();
        } catch (SqlException e) {
          throw e;
        } catch (IOException | RuntimeException e) {
          throw damage(DAMAGED, e);
        }
      }
    };
  }

  /** The store's own failures are unchecked, so a decoder's are the data's, but for its limit. */
  static IOException damage(String message, Exception failure) {
    return failure instanceof MemoryLimitException limit
        ? limit
        : new MalformedFile.Damage(message, failure);
  }

  private static Pattern start(String bytes) {
    return Pattern.compile(bytes, Pattern.DOTALL);
  }

  /** A small file of xz can ask for a dictionary of 64 MB. */
  private static final class CheckedArrays extends ArrayCache {
    @Override
    public byte[] getByteArray(int size, boolean fillWithZeros) {
      try (var step = new LargeStep()) {
        step.expect(size);
        return new byte[size];
      }
    }
  }
}
