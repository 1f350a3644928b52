package dev.lanternfish.tables.copy;

import com.google.common.io.Files;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * What the end of a path says about its file, as in {@code digest.csv.gz}.
 *
 * @param extension the one before any that names the compression, in lower case, or empty
 */
public record FileEnding(String extension, Compression compression) {
  public enum Compression {
    NONE,
    GZIP,
    ZSTD;

    private static final int BUFFER_BYTES = 64 << 10;

    /** Closing the result ends the compressed stream, and leaves {@code out} open. */
    public OutputStream compress(OutputStream out) throws IOException {
      OutputStream open = CloseShieldOutputStream.wrap(out);
      return switch (this) {
        case NONE -> open;
        case GZIP ->
            new BufferedOutputStream(new GZIPOutputStream(open, BUFFER_BYTES), BUFFER_BYTES);
        case ZSTD -> new ZstdOutputStream(open);
      };
    }
  }

  public static FileEnding of(String path) {
    String name = path.toLowerCase(Locale.ROOT);
    Compression compression =
        switch (Files.getFileExtension(name)) {
          case "gz" -> Compression.GZIP;
          case "zst" -> Compression.ZSTD;
          default -> Compression.NONE;
        };
    return new FileEnding(
        Files.getFileExtension(
            compression == Compression.NONE ? name : Files.getNameWithoutExtension(name)),
        compression);
  }

  /** The format of COPY that the extension stands for. */
  public Optional<String> impliedFormat() {
    return switch (extension) {
      case "csv", "parquet" -> Optional.of(extension);
      case "jsonl", "ndjson" -> Optional.of("json");
      default -> Optional.empty();
    };
  }
}
