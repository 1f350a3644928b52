package dev.lanternfish.tables.iceberg;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.MetadataColumns.DELETE_FILE_PATH;
import static org.apache.iceberg.MetadataColumns.DELETE_FILE_POS;

import com.github.benmanes.caffeine.cache.Cache;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.io.CountedCaches;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.Locations.CacheKey;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.roaringbitmap.RoaringBitmap;

/**
 * Iceberg's position delete files. In our tables a data file has at most one, which names no other
 * data file, and is replaced to delete more and removed with its data file.
 */
public final class PositionDeletes {
  private static final long CACHED_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 1 << 10;

  private static final TableSchema SCHEMA =
      new TableSchema(
          new Schema(DELETE_FILE_PATH, DELETE_FILE_POS),
          List.of(
              new TableColumn(DELETE_FILE_PATH.name(), SqlType.TEXT, true, null),
              new TableColumn(DELETE_FILE_POS.name(), SqlType.BIGINT, true, null)));

  private record Key(ScanSource.File deletes, String dataFile) {}

  private final Locations locations;
  private final ParquetFiles parquet;

  /** Each split of a data file needs the same ones. */
  private final Cache<CacheKey<Key>, RoaringBitmap> recent =
      CountedCaches.named("deletes")
          .maximumWeight(CACHED_BYTES)
          .<CacheKey<Key>, RoaringBitmap>weigher(
              (_, positions) -> ENTRY_BYTES + positions.getSizeInBytes())
          .build();

  public PositionDeletes(Locations locations, ParquetFiles parquet) {
    this.locations = locations;
    this.parquet = parquet;
  }

  /** The positions that a delete file names in a data file. They must not be changed. */
  RoaringBitmap read(ScanSource.File deletes, String dataFile) {
    var key = locations.cacheKey(new Key(deletes, dataFile));
    RoaringBitmap positions = recent.getIfPresent(key);
    if (positions == null) {
      positions = load(deletes, Slices.utf8Slice(dataFile));
      recent.put(key, positions);
    }
    return positions;
  }

  /** A copy of all that is deleted from a data file of one of our tables. */
  RoaringBitmap of(FileScanTask task) {
    RoaringBitmap all = new RoaringBitmap();
    for (DeleteFile deletes : task.deletes()) {
      all.or(read(TableScanner.file(deletes), task.file().location()));
    }
    return all;
  }

  /** The same for a split's file. */
  public RoaringBitmap of(Split split) {
    return RoaringBitmap.or(
        split.deletes().stream()
            .map(deletes -> read(deletes.file(), split.file().uri()))
            .iterator());
  }

  private RoaringBitmap load(ScanSource.File file, Slice dataFile) {
    Footer footer = parquet.footer(file);
    List<Channel> columns =
        List.copyOf(
            FileColumn.locate(SCHEMA, field -> requireNonNull(footer.byName(field.name()))));
    RoaringBitmap positions = new RoaringBitmap();
    try (PageSource pages = parquet.read(file, footer.rowGroups(), columns)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        for (int row = 0; row < page.getPositionCount(); row++) {
          if (VARBINARY.getSlice(page.getBlock(0), row).equals(dataFile)) {
            positions.add(Math.toIntExact(BIGINT.getLong(page.getBlock(1), row)));
          }
        }
      }
    }
    return positions;
  }

  DeleteFile write(TableMetadata table, FileNames names, DataFile data, RoaringBitmap positions) {
    String uri = names.data(table);
    Location location = locations.resolve(uri);
    long[] sorted = positions.stream().asLongStream().toArray();
    try (var file = new ParquetFileWriter(location.store().create(location.key()), SCHEMA)) {
      file.append(
          new Page(
              RunLengthEncodedBlock.create(
                  VARBINARY, Slices.utf8Slice(data.location()), sorted.length),
              new LongArrayBlock(sorted.length, Optional.empty(), sorted)));
      file.finish();
      // Older readers find the data file by these bounds alone.
      Map<Integer, ByteBuffer> path =
          Map.of(
              DELETE_FILE_PATH.fieldId(),
              Conversions.toByteBuffer(DELETE_FILE_PATH.type(), data.location()));
      return FileMetadata.deleteFileBuilder(table.spec())
          .ofPositionDeletes()
          .withFormat(FileFormat.PARQUET)
          .withPath(uri)
          .withPartition(data.partition())
          .withFileSizeInBytes(file.writtenBytes())
          .withMetrics(new Metrics((long) sorted.length, null, null, null, null, path, path))
          .withReferencedDataFile(data.location())
          .build();
    }
  }
}
