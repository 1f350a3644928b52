package dev.lanternfish.engine.job;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.Storage;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An upload that a job's export has begun, kept among the job's files. It may outlive a run, and
 * goes with those files.
 *
 * @param store where the job ran. A copy of the store leaves the upload alone.
 */
record UploadNote(String store, String path, String id) {
  private static final Logger LOG = LoggerFactory.getLogger(UploadNote.class);
  private static final String NAME = "once-upload-";

  void write(ObjectStore own, String folder) {
    own.put(folder + NAME + UUID.randomUUID(), Sealed.write(this));
  }

  /** Discards the upload, if the key is a note's. Returns false if that must be tried again. */
  static boolean settle(Storage storage, String key) {
    ObjectStore own = storage.store();
    try {
      if (key.contains("/" + NAME) && own.get(key).orElse(null) instanceof byte[] sealed) {
        UploadNote note = Sealed.read(sealed, UploadNote.class, own.uri(key));
        if (own.isAt(note.store)) {
          storage.discardUpload(note.path, note.id);
        }
      }
      return true;
    } catch (SqlException e) {
      LOG.warn("Could not discard the upload of an export: {}", e.getMessage());
      return !StoreException.isUnclear(e);
    }
  }
}
