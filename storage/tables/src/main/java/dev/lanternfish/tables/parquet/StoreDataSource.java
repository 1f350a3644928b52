package dev.lanternfish.tables.parquet;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import io.airlift.units.DataSize;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;

/** An object of a store as Trino's reader wants it. */
final class StoreDataSource extends AbstractParquetDataSource {
  private final ObjectStore.Reader reader;

  StoreDataSource(Locations locations, ScanSource.File file, ParquetReaderOptions options) {
    super(new ParquetDataSourceId(file.uri()), file.bytes(), options);
    Location location = locations.resolve(file.uri());
    reader = location.store().open(location.key());
  }

  static ParquetReaderOptions.Builder options() {
    return ParquetReaderOptions.builder()
        .withMaxBufferSize(DataSize.of(2, DataSize.Unit.MEGABYTE))
        .withMaxMergeDistance(DataSize.of(64, DataSize.Unit.KILOBYTE))
        .withFooterReadSize(DataSize.of(128, DataSize.Unit.KILOBYTE))
        .withUseColumnIndex(false)
        .withBloomFilter(false);
  }

  @Override
  protected void readInternal(long position, byte[] buffer, int offset, int length) {
    reader.readFully(position, buffer, offset, length);
  }

  @Override
  public void close() {
    reader.close();
  }
}
