package dev.lanternfish.tables.outside;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.PositionDeletes;
import dev.lanternfish.tables.iceberg.TableScanner;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.FileEstimator;
import dev.lanternfish.tables.parquet.LazyPage;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** Scans of catalogs' Iceberg tables. Every file that it opens passes {@link Confinement}. */
public final class CatalogScanner implements Scanner {
  private static final int CACHED_TABLES = 256;

  /**
   * The table whose files are being opened. It is inherited, since files are sampled on several
   * threads.
   */
  private static final ThreadLocal<IcebergSnapshot> READING = new InheritableThreadLocal<>();

  private record Parsed(IcebergSnapshot snapshot, TableMetadata metadata) {}

  private final Cache<String, Parsed> parsed =
      Caffeine.newBuilder().maximumSize(CACHED_TABLES).build();
  private final Locations files;
  private final TableScanner tables;

  CatalogScanner(
      Locations own, Confinement confinement, TableFolders folders, VendedBuckets vended) {
    // It has caches of its own, or a file that another scan had read would skip the check.
    files =
        own.restricted(
            (bucket, key) -> {
              IcebergSnapshot table = requireNonNull(READING.get());
              return table.vended() ? vended.open(table, bucket, key) : own.bucket(bucket);
            },
            // Whether a file exists is told only to a table that may have it.
            file ->
                confinement.check(
                    folders.requireOf(requireNonNull(READING.get()), confinement.checkNew(file))),
            () -> requireNonNull(READING.get()).identity());
    var parquet = new ParquetFiles(files);
    tables =
        new TableScanner(
            new MetadataFiles(files),
            this::metadata,
            parquet,
            new PositionDeletes(files, parquet),
            new FileEstimator(parquet));
  }

  public TableMetadata metadata(ScanSource.Table source) {
    return parse(source).metadata();
  }

  /** With what an INSERT must know of them. */
  public List<TableColumn> columns(ScanSource.Table source) {
    return WritableColumns.of(metadata(source));
  }

  @Override
  public List<Split> splits(Scan scan) {
    return reading(scan, () -> tables.splits(scan));
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return reading(scan, () -> tables.statistics(scan));
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    PageSource rows =
        reading(
            scan,
            () -> {
              // The table may have lost the folder since it left the file in the caches.
              var _ = files.resolve(split.file());
              return tables.open(scan, split);
            });
    return new PageSource() {
      @Override
      public @Nullable SourcePage next() {
        return reading(scan, () -> Optional.ofNullable(rows.next()))
            .map(
                page ->
                    new LazyPage(
                        page,
                        page.getChannelCount(),
                        channel -> reading(scan, () -> page.getBlock(channel))))
            .orElse(null);
      }

      @Override
      public void reportMemory(LongConsumer listener) {
        rows.reportMemory(listener);
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  private <T> T reading(Scan scan, Supplier<T> step) {
    var source = (ScanSource.Table) scan.source();
    READING.set(parse(source).snapshot());
    try {
      return step.get();
    } catch (StoreException e) {
      // The scheduler would take a StoreException for trouble with the cluster's own store, and
      // keep other statements off this node.
      String problem =
          e.state() == SqlState.UNDEFINED_FILE
              ? "the snapshot of table \"%s\" that is being read has expired, or has lost a file: %s"
              : "could not read table \"%s\": %s";
      throw new SqlException(e.state(), problem.formatted(source.name(), e.getMessage()), e);
    } finally {
      READING.remove();
    }
  }

  private Parsed parse(ScanSource.Table source) {
    return parsed.get(
        source.metadataLocation(),
        location -> {
          IcebergSnapshot snapshot = IcebergSnapshot.of(source);
          return new Parsed(snapshot, TableMetadataParser.fromJson(location, snapshot.metadata()));
        });
  }
}
