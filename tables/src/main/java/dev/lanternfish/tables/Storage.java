package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;

/** A node's access to rows in tables and files. Thread-safe; methods block. */
public final class Storage implements AutoCloseable {
  public Storage(ObjectStore store, S3Settings s3) {}

  /** Divides a scan of a table or of files, leaving out what its filter rules out. */
  public List<Split> splits(Scan scan) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Reads the scan's columns of one of its splits. */
  public PageSource open(Scan scan, Split split) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public PageSink sink(WriteTarget target) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Estimates for the files that the scan's filter leaves. */
  public TableStatistics statistics(Scan scan) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Finds the files and columns of read_parquet, read_csv, read_json or read_iceberg. */
  public ScanSource files(String format, String path, Map<String, String> options, ZoneId zone) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Opens a file on this node or on S3, for COPY FROM. */
  public java.io.InputStream readFile(String path) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Starts a file on this node or on S3, for COPY TO. */
  public ObjectStore.Upload writeFile(String path) {
    throw SqlException.unsupported("storage, as yet,");
  }

  @Override
  public void close() {}
}
