package dev.lanternfish.tables.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Places column chunks in a file. Those of narrow columns are held back and written together, so a
 * scan of such a column needs one request for many row groups.
 *
 * <pre>
 * id 1 | body 1 | id 2 | body 2 | ... | status 1 | status 2 | ... | category 1 | category 2 | ...
 * </pre>
 *
 * The first column stays in place, since readers give a row group to a split by where that starts.
 */
final class FileLayout {
  private static final Slice MAGIC = Slices.wrappedBuffer("PAR1".getBytes(US_ASCII));
  private static final long NARROW_BYTES = 128 << 10;

  /** A split's rows are estimated from its length, so most of a row group stays together. */
  private static final double MOST_HELD_SHARE = 1 / 8.0;

  private static final long MOST_HELD_BYTES = 2 << 20;
  private static final int MOST_HELD_ROW_GROUPS = 16;

  private final ChecksummingStream out;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final ListMultimap<Integer, Chunk> heldByColumn =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final List<Indexed> indexed = new ArrayList<>();
  private long heldBytes;
  private long position;

  /** A chunk's entry in the footer, and its indexes, which are written just before that. */
  private record Indexed(
      ColumnChunk entry, List<PageLocation> pages, @Nullable ColumnIndex bounds) {}

  FileLayout(ChecksummingStream out) {
    this.out = out;
    write(MAGIC);
  }

  void add(List<Chunk> chunks, long rows) {
    long size = chunks.stream().mapToLong(Chunk::size).sum();
    List<ColumnChunk> entries = new ArrayList<>();
    for (Chunk chunk : chunks) {
      entries.add(new ColumnChunk(0).setMeta_data(chunk.metadata()));
      indexed.add(new Indexed(entries.getLast(), chunk.pages(), chunk.bounds()));
    }
    rowGroups.add(
        new RowGroup(
                entries,
                chunks.stream()
                    .mapToLong(chunk -> chunk.metadata().getTotal_uncompressed_size())
                    .sum(),
                rows)
            .setTotal_compressed_size(size)
            .setFile_offset(position));
    Set<Integer> narrow = narrowest(chunks, (long) (size * MOST_HELD_SHARE));
    for (int column = 0; column < chunks.size(); column++) {
      Chunk chunk = chunks.get(column);
      if (narrow.contains(column)) {
        heldByColumn.put(column, chunk.copy());
        heldBytes += chunk.size();
      } else {
        place(chunk);
      }
    }
    if (heldBytes >= MOST_HELD_BYTES || rowGroups.size() % MOST_HELD_ROW_GROUPS == 0) {
      placeHeld();
    }
  }

  private static Set<Integer> narrowest(List<Chunk> chunks, long room) {
    Set<Integer> chosen = new HashSet<>();
    for (int column :
        IntStream.range(1, chunks.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> chunks.get(index).size()))
            .toList()) {
      long size = chunks.get(column).size();
      room -= size;
      if (size <= NARROW_BYTES && room >= 0) {
        chosen.add(column);
      }
    }
    return chosen;
  }

  /** Completes the footer of an empty file of the same schema, and ends the file with it. */
  void finish(FileMetaData footer) throws IOException {
    placeHeld();
    writeIndexes();
    footer
        .setRow_groups(rowGroups)
        .setNum_rows(rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum());
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, encoded);
    write(Slices.wrappedBuffer(encoded.toByteArray()));
    Slice length = Slices.allocate(Integer.BYTES);
    length.setInt(0, encoded.size());
    write(length);
    write(MAGIC);
  }

  private void writeIndexes() throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    for (Indexed chunk : indexed) {
      if (chunk.bounds != null) {
        int start = encoded.size();
        Util.writeColumnIndex(chunk.bounds, encoded);
        chunk
            .entry
            .setColumn_index_offset(position + start)
            .setColumn_index_length(encoded.size() - start);
      }
    }
    for (Indexed chunk : indexed) {
      int start = encoded.size();
      chunk.pages.forEach(
          page -> page.setOffset(page.getOffset() + Chunk.start(chunk.entry.getMeta_data())));
      Util.writeOffsetIndex(new OffsetIndex(chunk.pages), encoded);
      chunk
          .entry
          .setOffset_index_offset(position + start)
          .setOffset_index_length(encoded.size() - start);
    }
    write(Slices.wrappedBuffer(encoded.toByteArray()));
  }

  long retainedBytes() {
    return heldBytes;
  }

  private void placeHeld() {
    heldByColumn.values().forEach(this::place);
    heldByColumn.clear();
    heldBytes = 0;
  }

  private void place(Chunk chunk) {
    chunk.moveTo(position);
    chunk.bytes().forEach(this::write);
  }

  private void write(Slice bytes) {
    out.write(bytes.byteArray(), bytes.byteArrayOffset(), bytes.length());
    position += bytes.length();
  }
}
