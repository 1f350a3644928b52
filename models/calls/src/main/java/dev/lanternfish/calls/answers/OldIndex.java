package dev.lanternfish.calls.answers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.calls.wire.CallKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates the RocksDB that earlier releases kept in a worker's directory. The first of them kept
 * whole answers there, and did not copy every one to the store.
 */
final class OldIndex {
  private static final Logger LOG = LoggerFactory.getLogger(OldIndex.class);

  /** The byte after the namespace in an answer's key. Other kinds of key sort after it. */
  private static final byte ANSWER = 0;

  private OldIndex() {}

  /** Spools its answers, and then deletes it. */
  static void migrate(Path directory, ValueFiles values) throws IOException {
    Path database = directory.resolve("v1");
    if (!Files.isDirectory(database)) {
      return;
    }
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      spool(database, values);
    } catch (RocksDBException | IOException | UnsatisfiedLinkError e) {
      LOG.warn("{} is left as it is until the next start: {}", database, e.getMessage());
      return;
    }
    MoreFiles.deleteRecursively(database, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void spool(Path database, ValueFiles values) throws IOException, RocksDBException {
    try (Options options = new Options();
        RocksDB db =
            RocksDB.openReadOnly(options.setMergeOperatorName("max"), database.toString());
        RocksIterator all = db.newIterator()) {
      for (all.seekToFirst(); all.isValid(); ) {
        ByteBuffer key = ByteBuffer.wrap(all.key());
        long namespace = key.getLong();
        if (key.get() == ANSWER) {
          ByteBuffer in = ByteBuffer.wrap(all.value());
          byte[] value = Arrays.copyOfRange(in.array(), 3 * Long.BYTES, in.limit());
          var stored = new Stored(in.getLong(), in.getLong(), in.getLong(), value);
          values.append(namespace, true, List.of(Entry.of(CallKey.read(key), stored)));
          all.next();
        } else {
          all.seek(key.put(Long.BYTES, Byte.MAX_VALUE).array());
        }
      }
      all.status();
    }
  }
}
