package dev.lanternfish.tables.parquet;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import io.airlift.units.DataSize;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import java.util.Optional;

/** An object of a store as Trino's reader wants it. */
final class StoreDataSource extends AbstractParquetDataSource {
  static final int FOOTER_READ_BYTES = 112 << 10;

  private final ObjectStore.Reader reader;

  StoreDataSource(
      ObjectStore.Reader reader,
      ScanSource.File file,
      Optional<Checksums> checksums,
      ParquetReaderOptions options) {
    super(new ParquetDataSourceId(file.uri()), file.bytes(), options);
    this.reader = checksums.map(sums -> sums.verifying(reader, file.uri())).orElse(reader);
  }

  static ParquetReaderOptions.Builder options() {
    return ParquetReaderOptions.builder()
        .withMaxBufferSize(DataSize.of(2, DataSize.Unit.MEGABYTE))
        .withMaxMergeDistance(DataSize.of(64, DataSize.Unit.KILOBYTE))
        .withFooterReadSize(DataSize.ofBytes(FOOTER_READ_BYTES))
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
