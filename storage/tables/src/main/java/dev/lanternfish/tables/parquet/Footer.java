package dev.lanternfish.tables.parquet;

import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.text.Loss;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** What a Parquet file says about itself. Column names are in lower case. */
public record Footer(
    MessageType schema,
    MessageColumnIO columns,
    List<BlockMetadata> rowGroups,
    Optional<String> createdBy,
    Optional<Checksums> checksums,
    Origin origin,
    Set<Integer> intervals,
    Set<String> ofUnknownType) {
  /** A note in our footers: the positions of the columns whose bytes are intervals. */
  static final String INTERVALS = "lanternfish.intervals";

  static Footer of(ParquetMetadata metadata, Optional<Checksums> checksums) throws IOException {
    if (checksums.isEmpty()) {
      // pyarrow gives a table without columns such a row group, which Trino's reader refuses.
      metadata
          .getParquetMetadata()
          .getRow_groups()
          .removeIf(group -> group.getColumns().isEmpty() && group.getNum_rows() == 0);
      FalseBounds.removeFrom(metadata);
    }
    MessageType schema = metadata.getFileMetaData().getSchema();
    return new Footer(
        schema,
        ParquetTypeUtils.getColumnIO(schema, schema),
        metadata.getBlocks().stream().filter(group -> group.rowCount() > 0).toList(),
        Optional.ofNullable(metadata.getFileMetaData().getCreatedBy()),
        checksums,
        checksums.isPresent() ? Origin.OURS : Origin.of(metadata),
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(
                checksums.isPresent()
                    ? metadata.getFileMetaData().getKeyValueMetaData().getOrDefault(INTERVALS, "")
                    : "")
            .map(Integer::valueOf)
            .collect(Collectors.toSet()),
        checksums.isPresent() ? Set.of() : UnknownTypes.columnsIn(metadata));
  }

  Footer with(Loss loss) {
    return new Footer(
        schema,
        columns,
        rowGroups,
        createdBy,
        checksums,
        origin.with(loss),
        intervals,
        ofUnknownType);
  }

  /** The columns in their own types. Nested ones are jsonb, as is one that cannot be read. */
  public List<Column> sqlColumns() {
    return IntStream.range(0, columns.getChildrenCount())
        .mapToObj(i -> new Column(columns.getChild(i).getName(), type(i)))
        .toList();
  }

  private SqlType type(int position) {
    SqlType type =
        Decoding.of(columns.getChild(position), origin).map(Decoding::type).orElse(SqlType.JSONB);
    if (!intervals.contains(position)) {
      return type;
    }
    return type.kind() == Kind.ARRAY ? SqlType.arrayOf(SqlType.INTERVAL) : SqlType.INTERVAL;
  }

  /** Whether a column is known to hold nothing but NULLs, so that its type says nothing. */
  public boolean isAllNull(ColumnIO column) {
    return origin.isUntyped(column)
        || (column.getType().isPrimitive()
            && column.getRepetitionLevel() == 0
            && rowGroups.stream()
                .flatMap(group -> RowGroupMetrics.chunks(group, column))
                .allMatch(
                    chunk ->
                        chunk.getStatistics() != null
                            && chunk.getStatistics().getNumNulls() == chunk.getValueCount()));
  }

  /** Whether a column is of lists whose elements have no type, as they are all empty or NULL. */
  public boolean hasUntypedElements(ColumnIO column) {
    return Decoding.elementOf(column).filter(origin::isUntyped).isPresent();
  }

  /** Trino's reader folds names to lower case, and would give two such columns the same values. */
  public void requireUnique(String name, String uri) {
    requireUnique(schema, name, uri);
  }

  static void requireUnique(GroupType group, String name, String uri) {
    if (group.getFields().stream().filter(field -> field.getName().equals(name)).count() > 1) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "\"%s\" has two columns named \"%s\", in some case".formatted(uri, name));
    }
  }

  public boolean hasFieldIds() {
    return schema.getFields().stream().anyMatch(field -> field.getId() != null);
  }

  public @Nullable ColumnIO byId(int id) {
    return ParquetTypeUtils.lookupColumnById(columns, id);
  }

  public @Nullable ColumnIO byName(String name) {
    return ParquetTypeUtils.lookupColumnByName(columns, name);
  }

  public static long start(BlockMetadata rowGroup) {
    return rowGroup.columns().getFirst().getStartingPos();
  }
}
