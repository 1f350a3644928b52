package dev.lanternfish.tables.iceberg;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Where our tables keep {@link Scan#FIRST_FILE} and {@link Scan#FIRST_POSITION}. A file of new rows
 * stores neither. One that rewrites rows has both as its last columns, under field ids that no
 * schema has, so other engines pass over them. {@link Scan#TRACE_FILE} and {@link
 * Scan#TRACE_NUMBER} are kept in the same way, after them, as is {@link Scan#TEXT_DIGESTS}.
 */
public final class RowIdentity {
  public static final List<Column> COLUMNS =
      List.of(
          new Column("_first_file", SqlType.TEXT), new Column("_first_position", SqlType.BIGINT));

  public static final List<Column> TRACE_COLUMNS =
      List.of(new Column("_trace_file", SqlType.TEXT), new Column("_trace_number", SqlType.BIGINT));

  public static final Column TEXT_DIGESTS = new Column("_texts", SqlType.BYTEA);

  public static final List<Column> AFTER_IDENTITY =
      Stream.concat(TRACE_COLUMNS.stream(), Stream.of(TEXT_DIGESTS)).toList();

  /** All that a materialized view's rows may have. */
  public static final List<Column> WITH_TRACE =
      Stream.concat(COLUMNS.stream(), AFTER_IDENTITY.stream()).toList();

  /** Iceberg reserves the highest 200 ids. */
  private static final int FIRST_FIELD_ID = Integer.MAX_VALUE - 1000;

  private RowIdentity() {}

  private static NestedField field(Column hidden) {
    return NestedField.optional(
        FIRST_FIELD_ID + WITH_TRACE.indexOf(hidden),
        hidden.name(),
        switch (hidden.type().kind()) {
          case TEXT -> Types.StringType.get();
          case BYTEA -> Types.BinaryType.get();
          default -> Types.LongType.get();
        });
  }

  /** The schema of a file that also has these hidden columns. */
  static TableSchema addTo(TableSchema table, List<Column> hidden) {
    List<NestedField> fields = new ArrayList<>(table.iceberg().columns());
    for (Column column : hidden) {
      NestedField field = field(column);
      String name = field.name();
      while (table.indexOf(name) >= 0) {
        name += "_";
      }
      fields.add(NestedField.from(field).withName(name).build());
    }
    return new TableSchema(
        new Schema(fields),
        Stream.concat(table.columns().stream(), TableColumn.of(hidden).stream()).toList());
  }

  static List<Channel> channels(Scan scan, List<FileColumn> columns, Footer footer, String uri) {
    FileColumn file = stored(COLUMNS.getFirst(), footer);
    boolean moved = file.stored() != null;
    return scan.columns().stream()
        .<Channel>map(
            position ->
                switch (position) {
                  case Scan.FIRST_FILE ->
                      moved ? file : new Channel.Constant(SqlType.TEXT, name(uri));
                  case Scan.FIRST_POSITION ->
                      moved ? stored(COLUMNS.getLast(), footer) : Channel.Hidden.ROW_NUMBER;
                  case Scan.TRACE_FILE -> stored(TRACE_COLUMNS.getFirst(), footer);
                  case Scan.TRACE_NUMBER -> stored(TRACE_COLUMNS.getLast(), footer);
                  case Scan.TEXT_DIGESTS -> stored(TEXT_DIGESTS, footer);
                  case Scan.MARKED -> new Channel.Constant(SqlType.BOOLEAN, true);
                  default -> Channel.of(position, columns);
                })
        .toList();
  }

  static boolean isStoredIn(Footer footer) {
    return stored(COLUMNS.getFirst(), footer).stored() != null;
  }

  private static FileColumn stored(Column hidden, Footer footer) {
    NestedField field = field(hidden);
    return new FileColumn(field, hidden.type(), footer.byId(field.fieldId()));
  }

  /**
   * Gives the rows whose identity is NULL the place to which they are now written.
   *
   * @param channel the first of the identity's two
   * @param position that of the page's first row in the file
   */
  static Page complete(Page page, int channel, String uri, long position) {
    Block files = page.getBlock(channel);
    if (!files.hasNull()) {
      return page;
    }
    Type text = SqlType.TEXT.blockType();
    Slice own = Slices.utf8Slice(name(uri));
    BlockBuilder names = text.createBlockBuilder(null, page.getPositionCount());
    long[] positions = new long[page.getPositionCount()];
    for (int row = 0; row < positions.length; row++) {
      boolean isNew = files.isNull(row);
      text.writeSlice(names, isNew ? own : text.getSlice(files, row));
      positions[row] = isNew ? position + row : BIGINT.getLong(page.getBlock(channel + 1), row);
    }
    Block[] blocks =
        IntStream.range(0, page.getChannelCount()).mapToObj(page::getBlock).toArray(Block[]::new);
    blocks[channel] = names.build();
    blocks[channel + 1] = new LongArrayBlock(positions.length, Optional.empty(), positions);
    return new Page(blocks);
  }

  /** A file's name is unique, and stays the same when its store is restored elsewhere. */
  static String name(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }
}
