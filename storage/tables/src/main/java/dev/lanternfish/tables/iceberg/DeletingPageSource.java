package dev.lanternfish.tables.iceberg;

import static io.trino.spi.type.BigintType.BIGINT;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Locations.CacheKey;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.LazyPage;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowSelection;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.Loss;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads a split without the rows that Iceberg's deletion vectors and delete files remove. */
final class DeletingPageSource implements PageSource {
  private static final int MOST_KEYS = 500_000;

  /** For as long as any open split uses them. */
  private static final Cache<CacheKey<KeyFiles>, KeyHashes> SHARED =
      Caffeine.newBuilder().weakValues().build();

  private record KeyFiles(ParquetFiles reader, List<Split.DeleteFile> files, List<SqlType> types) {}

  /** Rows are deleted if they hold one of the keys in the channels from {@code firstChannel}. */
  private record Keys(int firstChannel, List<SqlType> types, KeyHashes deleted) {}

  private final ParquetFiles parquet;
  private final int visibleChannels;

  /** Whether it gives the deleted rows instead. */
  private final boolean inverted;

  private final RoaringBitmap positions = new RoaringBitmap();
  private final List<Keys> allKeys = new ArrayList<>();
  private final PageSource rows;

  DeletingPageSource(
      ParquetFiles parquet,
      PositionDeletes positionDeletes,
      FileIO files,
      Split split,
      List<RowSelection> selected,
      List<Channel> visible,
      boolean inverted,
      Loss loss,
      BiFunction<ScanSource.File, Integer, FileColumn> locate,
      Function<FileColumn, Channel> values) {
    this.parquet = parquet;
    this.inverted = inverted;
    visibleChannels = visible.size();
    List<Channel> channels = new ArrayList<>(visible);
    channels.add(Channel.Hidden.ROW_NUMBER);
    ListMultimap<List<Integer>, Split.DeleteFile> byFields = ArrayListMultimap.create();
    for (Split.DeleteFile delete : split.deletes()) {
      if (delete.vector() instanceof Split.Vector vector) {
        loadVector(files, delete.file(), vector, split.file().uri());
      } else if (delete.equalityFields().isEmpty()) {
        positions.or(positionDeletes.read(delete.file(), split.file().uri()));
      } else {
        byFields.put(delete.equalityFields(), delete);
      }
    }
    for (List<Integer> fields : byFields.keySet()) {
      Function<ScanSource.File, List<FileColumn>> columnsIn =
          file -> fields.stream().map(id -> locate.apply(file, id)).toList();
      List<FileColumn> columns = columnsIn.apply(split.file());
      List<SqlType> types = columns.stream().map(FileColumn::type).toList();
      KeyHashes deleted =
          SHARED.get(
              parquet.cacheKey(new KeyFiles(parquet, List.copyOf(byFields.get(fields)), types)),
              wanted -> loadKeys(wanted.file().files(), columnsIn));
      allKeys.add(new Keys(channels.size(), types, deleted));
      columns.stream().map(values).map(DeletingPageSource::exact).forEach(channels::add);
    }
    rows = parquet.read(split.file(), selected, channels, loss);
  }

  /** A key that was changed could equal another row's, and delete it. */
  private static Channel exact(Channel key) {
    return key instanceof FileColumn column ? new Channel.Exact(column) : key;
  }

  private void loadVector(
      FileIO files, ScanSource.File file, Split.Vector vector, String dataFile) {
    DeleteFile described =
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath(file.uri())
            .withFileSizeInBytes(file.bytes())
            .withRecordCount(vector.rows())
            .withReferencedDataFile(dataFile)
            .withContentOffset(vector.offset())
            .withContentSizeInBytes(vector.length())
            .build();
    try (SeekableInputStream puffin = files.newInputFile(file.uri()).newStream()) {
      puffin.seek(vector.offset());
      PositionDeleteIndex.deserialize(
              puffin.readNBytes(Math.toIntExact(vector.length())), described)
          .forEach(position -> positions.add(Math.toIntExact(position)));
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      throw StoreException.damaged(file.uri(), e);
    }
  }

  private KeyHashes loadKeys(
      List<Split.DeleteFile> deletes, Function<ScanSource.File, List<FileColumn>> columnsIn) {
    var keys =
        new KeyHashes(
            Math.min(
                MOST_KEYS,
                deletes.stream()
                    .flatMap(delete -> parquet.footer(delete.file()).rowGroups().stream())
                    .mapToLong(BlockMetadata::rowCount)
                    .sum()));
    Consumer<List<@Nullable Object>> add =
        key -> {
          if (!keys.tryAdd(key)) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "more than "
                    + MOST_KEYS
                    + " equality deletes apply to one data file; compact the table with the engine that owns it");
          }
        };
    deletes.forEach(delete -> forEachRow(delete.file(), columnsIn.apply(delete.file()), add));
    return keys;
  }

  private void forEachRow(
      ScanSource.File file, List<FileColumn> columns, Consumer<List<@Nullable Object>> action) {
    List<SqlType> types = columns.stream().map(FileColumn::type).toList();
    try (PageSource pages =
        parquet.read(
            file,
            RowSelection.all(parquet.footer(file).rowGroups()),
            List.copyOf(columns),
            Loss.REFUSED)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        Values.rows(types, page.getPage()).forEach(action);
      }
    }
  }

  @Override
  public @Nullable SourcePage next() {
    for (SourcePage next = rows.next(); next != null; next = rows.next()) {
      SourcePage page = next;
      if (!mayHaveDeleted(page)) {
        if (inverted) {
          continue;
        }
        return new LazyPage(page, visibleChannels, page::getBlock);
      }
      int[] kept =
          IntStream.range(0, page.getPositionCount())
              .filter(position -> isDeleted(page, position) == inverted)
              .toArray();
      if (kept.length > 0) {
        page.selectPositions(kept, 0, kept.length);
        return new LazyPage(page, visibleChannels, page::getBlock);
      }
    }
    return null;
  }

  private boolean mayHaveDeleted(SourcePage page) {
    return !allKeys.isEmpty()
        || positions.intersects(
            rowNumber(page, 0), rowNumber(page, page.getPositionCount() - 1) + 1L);
  }

  private int rowNumber(SourcePage page, int position) {
    return Math.toIntExact(BIGINT.getLong(page.getBlock(visibleChannels), position));
  }

  private boolean isDeleted(SourcePage page, int position) {
    if (positions.contains(rowNumber(page, position))) {
      return true;
    }
    for (Keys keys : allKeys) {
      List<@Nullable Object> key = new ArrayList<>();
      for (SqlType type : keys.types()) {
        key.add(Values.read(type, page.getBlock(keys.firstChannel() + key.size()), position));
      }
      if (keys.deleted().contains(key)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void reportMemory(LongConsumer listener) {
    rows.reportMemory(listener);
  }

  @Override
  public void close() {
    rows.close();
  }
}
