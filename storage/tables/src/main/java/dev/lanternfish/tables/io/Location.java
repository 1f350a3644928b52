package dev.lanternfish.tables.io;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.Exports;
import dev.lanternfish.store.InsistentReader;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key in some store, which may stand for a file, a folder or a pattern.
 *
 * @param found the version that must be read, if the file can change
 */
public record Location(ObjectStore store, String key, ScanSource.@Nullable File found) {

  private static final int MAX_FILES = 100_000;
  private static final int STREAM_BUFFER_BYTES = 1 << 20;

  /** In the name of a table's file, it says that the file is damaged if it has no checksums. */
  public static final String CHECKSUMMED = "-crc";

  private static final Pattern PROMISING =
      Pattern.compile("(?:.*/)?tables/[^/]+/\\w+/\\d+-[^/]+" + CHECKSUMMED + "\\w*\\.[a-z.]+");

  private static final Pattern TABLE_DATA =
      Pattern.compile("tables/[^/]+/data/\\d+-\\p{XDigit}{8}-[^/]+");

  public Location(ObjectStore store, String key) {
    this(store, key, null);
  }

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
    return new InsistentReader(store, key, this::openVersion);
  }

  /** The version is checked after each read, so no byte of another is ever passed on. */
  private ObjectStore.Reader openVersion() {
    ObjectStore.Reader reader = store.open(key);
    if (found == null) {
      return reader;
    }
    FileVersion version = new FileVersion(this, found);
    return new ObjectStore.Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        try {
          reader.readFully(position, buffer, offset, length);
        } catch (StoreException e) {
          if (e.state() == SqlState.DATA_CORRUPTED) {
            requireUnchanged(version);
          }
          throw e;
        }
        requireUnchanged(version);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  private void requireUnchanged(FileVersion version) {
    version.require(file(store.require(key, () -> store.stat(key))));
  }

  public String uri() {
    return store.uri(key);
  }

  /** Starts to write the file, as COPY TO does. */
  public Exports.Upload export() {
    return store.exports().start(key);
  }

  public long size() {
    return store.stat(key).orElseThrow(() -> StoreException.missing(uri())).size();
  }

  /** Reads the first {@code size} bytes, in order. */
  public InputStream stream(long size) {
    return stream(0, size);
  }

  public InputStream stream(long from, long to) {
    return new BufferedInputStream(
        new RangeStream(openVersion(), from, to),
        Math.clamp(to - from, 1 << 13, STREAM_BUFFER_BYTES));
  }

  /** The file of this name, as it is now. */
  public ScanSource.File file() {
    return versions(List.of(store.stat(key).orElseThrow(() -> StoreException.missing(uri()))))
        .getFirst();
  }

  /** The file of this name, or else the files that it matches as a {@link FilePattern}. */
  public List<ScanSource.File> expand() {
    List<ObjectStore.Listed> matches = matches();
    if (matches.isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_FILE, "no file matches \"" + uri() + "\"");
    }
    return versions(matches);
  }

  /** Those of the same files that are wanted and not empty, which may be none. */
  public List<ScanSource.File> expandOnly(BiPredicate<Location, ScanSource.File> wanted) {
    return versions(
        matches().stream()
            .filter(one -> one.size() > 0 && wanted.test(new Location(store, one.key()), file(one)))
            .toList());
  }

  /** The same files in any number, without digests. */
  public Stream<ScanSource.File> allMatches() {
    return matches().stream().map(this::file);
  }

  /** Those of some {@link Locations#plain} URIs that this path would match. It asks no store. */
  public Set<String> matchesAmong(Set<String> uris) {
    String exact = Locations.plain(uri());
    return uris.contains(exact)
        ? Set.of(exact)
        : Set.copyOf(uris.stream().filter(new FilePattern(store, key).ofUris()).toList());
  }

  /** Whether nothing has touched this file since an earlier statement found it. Reads nothing. */
  public boolean hasSameTag(ScanSource.File then, ScanSource.File now) {
    return new FileVersion(this, then).isUntouched(now);
  }

  /**
   * Whether this file is still what an earlier statement found, whatever its owner, mode or inode.
   */
  public boolean hasSameContent(ScanSource.File then, ScanSource.File now) {
    return new FileVersion(this, then).isContinuedBy(now);
  }

  /** Whether nothing tells if this file was rewritten or only got another mode, owner or inode. */
  public boolean isInDoubt(ScanSource.File then, ScanSource.File now) {
    return lacksDigest(then)
        && !hasSameTag(then, now)
        && then.bytes() == now.bytes()
        && then.version() == now.version();
  }

  /** Whether a file is on a disk, and {@link #hasSameContent} has only its tag to go by. */
  public static boolean lacksDigest(ScanSource.File file) {
    return file.uri().startsWith("file:") && file.tag() != null && !FileVersion.hasDigest(file);
  }

  /** This file with what {@link #hasSameContent} needs, for which it may read all of it. */
  public ScanSource.File withDigest(ScanSource.File file) {
    return FileVersion.withDigest(this, file);
  }

  private List<ObjectStore.Listed> matches() {
    // Some programs mark a folder on S3 with an empty object.
    Optional<ObjectStore.Listed> exact =
        key.isEmpty() || key.endsWith("/") ? Optional.empty() : store.stat(key);
    return exact.map(List::of).orElseGet(() -> new FilePattern(store, key).matches());
  }

  private List<ScanSource.File> versions(List<ObjectStore.Listed> listed) {
    if (listed.size() > MAX_FILES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "\"" + uri() + "\" matches more than " + MAX_FILES + " files");
    }
    List<ScanSource.File> files = listed.stream().map(this::file).toList();
    return isRemote() || !FileVersion.areWorthDigests(files)
        ? files
        : listed.stream()
            .map(one -> FileVersion.withDigest(new Location(store, one.key()), file(one)))
            .toList();
  }

  private ScanSource.File file(ObjectStore.Listed listed) {
    long version = ChronoUnit.MICROS.between(Instant.EPOCH, listed.modified());
    return new ScanSource.File(store.uri(listed.key()), listed.size(), version, listed.tag());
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
