package dev.lanternfish.tables.derived;

import com.google.common.primitives.Ints;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The registry of derived files, by which collection, erasure, backup and verification treat all
 * kinds alike.
 *
 * <p>An owner, such as an index, registers one root file for a table. Beside the root lies at most
 * one companion for each data file, which is in no commit and is found by its name. A root is kept
 * while it is registered, and a companion while both its root and its data file are. Any of them
 * may be missing, so a reader must be able to do without.
 */
public final class DerivedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DerivedFiles.class);
  private static final String PREFIX = "derived/";
  private static final Pattern KEY =
      Pattern.compile(
          "(?<root>(?<table>tables/[0-9a-f][0-9a-f.-]+)/derived/\\d+-[0-9a-f-]{36})(?:\\.(?<source>[^/]+)\\.part)?");

  private DerivedFiles() {}

  /** The key of an owner's root file, for the table in this folder. */
  public static Optional<String> root(CatalogSnapshot catalog, String folder, String owner) {
    return catalog.get(PREFIX + folder + "/" + owner, String.class);
  }

  public static Collection<String> roots(CatalogSnapshot catalog) {
    return catalog.list(PREFIX, String.class).values();
  }

  /** Replaces an owner's root, or with null gives it up. */
  public static Change register(String folder, String owner, @Nullable String root) {
    String key = PREFIX + folder + "/" + owner;
    return root == null ? Change.NONE.delete(key) : Change.NONE.put(key, root);
  }

  /** Names no location, so it holds in a restored store too. */
  public static String companion(String root, String dataFile) {
    return root + "." + dataFile.substring(dataFile.lastIndexOf('/') + 1) + ".part";
  }

  /** Empty unless the key is a derived file's. A root is its own. */
  public static Optional<String> rootOf(String key) {
    return parse(key).map(name -> name.group("root"));
  }

  /** The key of a companion's data file. */
  public static Optional<String> sourceOf(String key) {
    return parse(key)
        .filter(name -> name.group("source") != null)
        .map(name -> name.group("table") + "/data/" + name.group("source"));
  }

  private static Optional<Matcher> parse(String key) {
    return Optional.of(KEY.matcher(key)).filter(Matcher::matches);
  }

  /** Ends the file with a checksum, which also covers its key. */
  public static void write(ObjectStore store, String key, byte[] content) {
    try (var file = new Output(store, key)) {
      file.write(content);
      file.finish();
    }
  }

  /**
   * Empty if the file is missing or damaged. A damaged one is deleted, so that it is made again.
   */
  public static Optional<ByteBuffer> read(ObjectStore store, String key) {
    byte[] file = rootOf(key).flatMap(_ -> store.get(key)).orElse(null);
    if (file == null) {
      return Optional.empty();
    }
    if (isIntact(key, file)) {
      return Optional.of(ByteBuffer.wrap(file, 0, file.length - Integer.BYTES));
    }
    discard(store, key);
    return Optional.empty();
  }

  /** Deletes a damaged file. */
  public static void discard(ObjectStore store, String key) {
    LOG.warn("The derived file {} is damaged, and will be made again", store.uri(key));
    try {
      store.delete(key);
    } catch (StoreException e) {
      LOG.warn("Left it for the next reader to delete: {}", e.getMessage());
    }
  }

  /** Writes a file piece by piece, as {@link #write} would. Closing discards an unfinished one. */
  public static final class Output implements AutoCloseable {
    private final String key;
    private final ObjectStore.Upload upload;
    private final CRC32C crc = new CRC32C();
    private long size;

    public Output(ObjectStore store, String key) {
      this.key = key;
      upload = store.createOrReplace(key);
    }

    public void write(byte[] bytes) {
      upload.write(bytes, 0, bytes.length);
      crc.update(bytes);
      size += bytes.length;
    }

    public long size() {
      return size;
    }

    public void finish() {
      write(Ints.toByteArray((int) crc.getValue() ^ key.hashCode()));
      upload.finish();
    }

    @Override
    public void close() {
      upload.close();
    }
  }

  /** Checks a file of a known size piece by piece. */
  public static final class Check {
    private final String key;
    private final CRC32C crc = new CRC32C();
    private long contentLeft;
    private int ending;

    public Check(String key, long size) {
      this.key = key;
      contentLeft = size - Integer.BYTES;
    }

    public void add(byte[] piece) {
      int content = Math.clamp(contentLeft, 0, piece.length);
      crc.update(piece, 0, content);
      for (int i = content; i < piece.length; i++) {
        ending = ending << Byte.SIZE | (piece[i] & 0xFF);
      }
      contentLeft -= content;
    }

    public boolean isIntact() {
      return contentLeft == 0 && ending == ((int) crc.getValue() ^ key.hashCode());
    }
  }

  public static boolean isIntact(String key, byte[] file) {
    var check = new Check(key, file.length);
    check.add(file);
    return check.isIntact();
  }
}
