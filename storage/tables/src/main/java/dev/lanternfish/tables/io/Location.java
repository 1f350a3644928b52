package dev.lanternfish.tables.io;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A key in some store, which may stand for a file, a folder or a pattern. */
public record Location(ObjectStore store, String key) {
  private static final int MAX_FILES = 100_000;
  private static final Map<String, String> TABLE_LOGS =
      Map.of("/_delta_log/", "Delta", "/.hoodie/", "Hudi");
  private static final int STREAM_BUFFER_BYTES = 1 << 20;

  /** In the name of a table's file, it says that the file is damaged if it has no checksums. */
  public static final String CHECKSUMMED = "-crc";

  private static final Pattern PROMISING =
      Pattern.compile("(?:.*/)?tables/[^/]+/\\w+/\\d+-[^/]+" + CHECKSUMMED + "\\w*\\.[a-z.]+");

  private static final Pattern TABLE_DATA =
      Pattern.compile("tables/[^/]+/data/\\d+-\\p{XDigit}{8}-[^/]+");

  /** Whether it is named as a table's data files are, with a random id. */
  boolean isTableData() {
    return TABLE_DATA.matcher(key).matches();
  }

  public boolean promisesChecksums() {
    return PROMISING.matcher(key).matches();
  }

  public boolean isRemote() {
    return isRemote(store);
  }

  /** Whether each read is a request over a network. */
  public static boolean isRemote(ObjectStore store) {
    return store.uri("").startsWith("s3://");
  }

  /** The whole of a file that must exist. */
  public byte[] read() {
    return store.require(key, () -> store.get(key));
  }

  /** Opens a file that must exist. */
  public ObjectStore.Reader open() {
    ObjectStore.Reader reader = insist(() -> store.open(key));
    return new ObjectStore.Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        insist(
            () -> {
              reader.readFully(position, buffer, offset, length);
              return true;
            });
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  private <T> T insist(Supplier<T> request) {
    return store.require(
        key,
        () -> {
          try {
            return Optional.of(request.get());
          } catch (StoreException e) {
            if (e.state() != SqlState.UNDEFINED_FILE) {
              throw e;
            }
            return Optional.empty();
          }
        });
  }

  public String uri() {
    return store.uri(key);
  }

  public long size() {
    return store.stat(key).orElseThrow(() -> StoreException.missing(uri())).size();
  }

  /** Reads the first {@code size} bytes, in order. */
  public InputStream stream(long size) {
    return stream(0, size);
  }

  public InputStream stream(long from, long to) {
    return new BufferedInputStream(new RangeStream(store.open(key), from, to), STREAM_BUFFER_BYTES);
  }

  /**
   * The file of this name, or else the files that it matches as a pattern: {@code *} and {@code ?}
   * within a name, {@code **} across folders. A folder stands for all files below it. Patterns skip
   * empty files and names that start with a dot or an underscore, as Spark's markers do.
   */
  public List<ScanSource.File> expand() {
    Optional<ObjectStore.Listed> exact = key.isEmpty() ? Optional.empty() : store.stat(key);
    if (exact.isPresent()) {
      return List.of(file(exact.get()));
    }
    String glob =
        key.contains("*") || key.contains("?")
            ? key
            : key.isEmpty() ? "**" : key.replaceFirst("/*$", "/**");
    String prefix = glob.replaceFirst("[*?].*", "");
    int folderEnd = prefix.lastIndexOf('/');
    Pattern pattern = regex(glob);
    List<ObjectStore.Listed> listed = store.list(prefix);
    TABLE_LOGS.forEach(
        (folder, format) -> {
          if (listed.stream()
              .anyMatch(found -> ("/" + found.key().substring(folderEnd + 1)).contains(folder))) {
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "\"%s\" holds a %s table, whose files include rows that were deleted or replaced; export it first"
                    .formatted(uri(), format));
          }
        });
    List<ScanSource.File> files =
        listed.stream()
            .filter(found -> found.size() > 0 && pattern.matcher(found.key()).matches())
            .filter(found -> !("/" + found.key().substring(folderEnd + 1)).matches(".*/[._].*"))
            .map(this::file)
            .toList();
    if (files.isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_FILE, "no file matches \"" + uri() + "\"");
    }
    if (files.size() > MAX_FILES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "\"" + uri() + "\" matches more than " + MAX_FILES + " files");
    }
    return files;
  }

  private ScanSource.File file(ObjectStore.Listed listed) {
    long version = ChronoUnit.MICROS.between(Instant.EPOCH, listed.modified());
    return new ScanSource.File(store.uri(listed.key()), listed.size(), version);
  }

  private static Pattern regex(String glob) {
    return Pattern.compile(
        Pattern.compile("\\*\\*/|\\*\\*+|\\*|\\?|[^*?]+")
            .matcher(glob)
            .results()
            .map(
                part ->
                    switch (part.group()) {
                      case "**/" -> "(?:.*/)?";
                      case "*" -> "[^/]*";
                      case "?" -> "[^/]";
                      default -> part.group().startsWith("*") ? ".*" : Pattern.quote(part.group());
                    })
            .collect(Collectors.joining()));
  }

  private static final class RangeStream extends InputStream {
    private final ObjectStore.Reader reader;
    private final long size;
    private long position;

    RangeStream(ObjectStore.Reader reader, long from, long size) {
      position = from;
      this.reader = reader;
      this.size = size;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      if (position == size) {
        return -1;
      }
      int count = (int) Math.min(length, size - position);
      reader.readFully(position, buffer, offset, count);
      position += count;
      return count;
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
