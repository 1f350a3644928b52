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
 * schema has, so other engines pass over them.
 */
public final class RowIdentity {
  public static final List<Column> COLUMNS =
      List.of(
          new Column("_first_file", SqlType.TEXT), new Column("_first_position", SqlType.BIGINT));

  /** Iceberg reserves the highest 200 ids. */
  private static final int FIRST_FIELD_ID = Integer.MAX_VALUE - 1000;

  private static final List<NestedField> FIELDS =
      List.of(
          NestedField.optional(FIRST_FIELD_ID, COLUMNS.get(0).name(), Types.StringType.get()),
          NestedField.optional(FIRST_FIELD_ID + 1, COLUMNS.get(1).name(), Types.LongType.get()));

  private RowIdentity() {}

  /** The schema of a file that rewrites rows. */
  static TableSchema addTo(TableSchema table) {
    List<NestedField> fields = new ArrayList<>(table.iceberg().columns());
    for (NestedField field : FIELDS) {
      String name = field.name();
      while (table.indexOf(name) >= 0) {
        name += "_";
      }
      fields.add(NestedField.from(field).withName(name).build());
    }
    return new TableSchema(
        new Schema(fields),
        Stream.concat(table.columns().stream(), TableColumn.of(COLUMNS).stream()).toList());
  }

  static List<Channel> channels(Scan scan, List<FileColumn> columns, Footer footer, String uri) {
    FileColumn file = stored(0, footer);
    return file.stored() == null
        ? Channel.of(
            scan, columns, new Channel.Constant(SqlType.TEXT, name(uri)), Channel.Hidden.ROW_NUMBER)
        : Channel.of(scan, columns, file, stored(1, footer));
  }

  static boolean isStoredIn(Footer footer) {
    return stored(0, footer).stored() != null;
  }

  private static FileColumn stored(int index, Footer footer) {
    NestedField field = FIELDS.get(index);
    return new FileColumn(field, COLUMNS.get(index).type(), footer.byId(field.fieldId()));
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
    return page.getColumns(IntStream.range(0, channel).toArray())
        .appendColumn(names.build())
        .appendColumn(new LongArrayBlock(positions.length, Optional.empty(), positions));
  }

  /** A file's name is unique, and stays the same when its store is restored elsewhere. */
  static String name(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }
}
