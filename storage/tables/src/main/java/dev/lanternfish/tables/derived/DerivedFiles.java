package dev.lanternfish.tables.derived;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.Crc32c;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  static void write(ObjectStore store, String key, byte[] content) {
    store.replace(
        key, Bytes.concat(content, Ints.toByteArray(checksum(key, content, content.length))));
  }

  /**
   * Empty if the file is missing or damaged. A damaged one is deleted, so that it is made again.
   */
  static Optional<ByteBuffer> read(ObjectStore store, String key) {
    byte[] file = rootOf(key).flatMap(_ -> store.get(key)).orElse(null);
    if (file == null) {
      return Optional.empty();
    }
    if (isIntact(key, file)) {
      return Optional.of(ByteBuffer.wrap(file, 0, file.length - Integer.BYTES));
    }
    LOG.warn("The derived file {} is damaged, and will be made again", store.uri(key));
    try {
      store.delete(key);
    } catch (StoreException e) {
      LOG.warn("Left it for the next reader to delete: {}", e.getMessage());
    }
    return Optional.empty();
  }

  public static boolean isIntact(String key, byte[] file) {
    int length = file.length - Integer.BYTES;
    return length >= 0 && ByteBuffer.wrap(file).getInt(length) == checksum(key, file, length);
  }

  private static int checksum(String key, byte[] content, int length) {
    return Crc32c.of(content, 0, length) ^ key.hashCode();
  }
}
