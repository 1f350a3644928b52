package dev.lanternfish.engine.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.coordination.StoppableCommit;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.store.Exports;
import dev.lanternfish.store.StoreException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of a COPY TO for which a client waits. */
final class SessionExport implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SessionExport.class);

  private final StatementScope scope;
  private final String path;
  private final Exports.Upload upload;

  /** From then on, the commit's thread has the upload. */
  private boolean committing;

  private volatile @Nullable String uploadId;

  SessionExport(StatementScope scope, String path) {
    this.scope = scope;
    this.path = path;
    upload = scope.services().storage().writeFile(path);
  }

  OutputStream content() {
    return upload;
  }

  void commit() {
    scope.caller().checkNotStopped();
    committing = true;
    var _ =
        new StoppableCommit(
                scope.caller()::checkNotStopped, (_, _) -> Thread.startVirtualThread(this::abort))
            .run(this::finish);
  }

  private boolean finish(Runnable check) {
    try (upload) {
      // If the store does not even begin the upload, nothing is in doubt.
      uploadId = upload.id();
      try {
        upload.finish(check);
        return true;
      } catch (StoreException e) {
        throw e.isUnclear()
            ? new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "it is not known whether the file was written: " + e.getMessage())
            : e;
      }
    }
  }

  /** Keeps a request that is on its way, or is repeated, from replacing a later export. */
  private void abort() {
    try {
      if (uploadId instanceof String id) {
        scope.services().storage().discardUpload(path, id);
      }
    } catch (StoreException e) {
      LOG.warn("Could not abort the upload of {}: {}", path, e.getMessage());
    }
  }

  @Override
  public void close() {
    if (!committing) {
      upload.close();
    }
  }
}
