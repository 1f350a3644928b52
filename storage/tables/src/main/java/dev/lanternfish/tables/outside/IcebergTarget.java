package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.iceberg.TableSink;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.outside.IcebergRestCatalog.Loaded;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.Page;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.LocationUtil;
import org.slf4j.LoggerFactory;

/** A catalog's table, with the columns and partitioning for which a statement writes its files. */
public final class IcebergTarget {
  private final ScanSource.Table source;
  private final IcebergSnapshot snapshot;
  private final TableMetadata metadata;
  private final Locations files;
  private final CatalogScanner scanner;
  private final IcebergTargets.Clients clients;

  IcebergTarget(
      ScanSource.Table source,
      IcebergSnapshot snapshot,
      Locations files,
      IcebergTargets.Clients clients,
      CatalogScanner scanner) {
    this.scanner = scanner;
    this.source = source;
    this.snapshot = snapshot;
    this.files = files;
    this.clients = clients;
    metadata = TableMetadataParser.fromJson(snapshot.metadata());
  }

  public ScanSource.Table source() {
    return source;
  }

  /** Fails with 0A000 if the table cannot be written. */
  public WriteTarget writeTarget() {
    WritableColumns.requireWritable(metadata);
    byte[] descriptor =
        Json.write(
            new TableSink.Descriptor(
                source.metadataLocation(),
                null,
                metadata.spec().isPartitioned(),
                source,
                Map.of()));
    return new WriteTarget(source.name(), source.columns(), new String(descriptor, UTF_8));
  }

  /** Fails unless this node can write a file there, so that a job learns that before its night. */
  public void probe() {
    Location file = files.resolve(newDataFile());
    writing(() -> file.store().put(file.key(), new byte[0]));
    delete(file.uri());
  }

  public PageSink sink() {
    var sink = new TableSink(files, metadata, source.columns(), this::newDataFile);
    return new PageSink() {
      @Override
      public void append(Page page) {
        WritableColumns.requireIcebergTimes(source.columns(), page);
        writing(() -> sink.append(page));
      }

      @Override
      public long retainedBytes() {
        return sink.retainedBytes();
      }

      @Override
      public void flush() {
        writing(sink::flush);
      }

      @Override
      public List<WrittenFile> finish() {
        flush();
        return sink.finish();
      }

      @Override
      public void close() {
        sink.close();
      }
    };
  }

  /**
   * The commit of files that its sinks wrote.
   *
   * @param queryId the same in all runs of a job
   */
  public IcebergAppend append(List<WrittenFile> written, String queryId) {
    return new IcebergAppend(this, written, queryId);
  }

  /** Whether the write is to create it. */
  boolean isNew() {
    return snapshot.staged();
  }

  TableMetadata metadata() {
    return metadata;
  }

  Locations files() {
    return files;
  }

  /** Reads some columns of a file of the table, with its deleted rows. */
  PageSource open(DataFile file, List<Integer> columns) {
    return scanner.open(
        new Scan(source, columns, null),
        Split.whole(
            new ScanSource.File(file.location(), file.fileSizeInBytes(), 0), file.recordCount()));
  }

  /** Whichever table has its name now. */
  Optional<Loaded> load() {
    return ask(client -> client.load(snapshot.name()));
  }

  Loaded stageAgain() {
    return ask(client -> client.stageAgain(snapshot));
  }

  <T> T ask(Function<IcebergRestCatalog, T> request) {
    try {
      return clients
          .ask(snapshot.catalog(), client -> request.apply((IcebergRestCatalog) client))
          .join();
    } catch (CompletionException e) {
      SqlException error = SqlException.from(e);
      throw error.state() == SqlState.IO_ERROR && !(error instanceof OutsideCommit.Failure)
          ? new OutsideCommit.Setback(error.state(), error.getMessage())
          : error;
    }
  }

  /**
   * Keys that may write need not be allowed to delete. The file is then an orphan, and harmless.
   */
  void delete(String uri) {
    try {
      Location file = files.resolve(uri);
      file.store().delete(file.key());
    } catch (SqlException e) {
      LoggerFactory.getLogger(IcebergTarget.class).info("Left {}: {}", uri, e.getMessage());
    }
  }

  private String newDataFile() {
    return folder(metadata, TableProperties.WRITE_DATA_LOCATION, "data")
        + UUID.randomUUID()
        + ".parquet";
  }

  /** The folder that a table's property names, or else its usual one. It ends with a slash. */
  static String folder(TableMetadata table, String property, String usual) {
    String own = LocationUtil.stripTrailingSlash(table.location()) + "/" + usual;
    return LocationUtil.stripTrailingSlash(table.property(property, own)) + "/";
  }

  /** The scheduler would take a StoreException for trouble with the cluster's own store. */
  private void writing(Runnable step) {
    try {
      step.run();
    } catch (StoreException e) {
      throw new SqlException(
          e.state(),
          "could not write table \"%s\": %s".formatted(source.name(), e.getMessage()),
          e);
    }
  }
}
