package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.statement.ColumnDefinition;
import java.util.List;
import org.apache.calcite.plan.RelOptAbstractTable;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** The table of a LogicalTableScan: {@code scan.getTable().unwrap(SourceTable.class)}. */
public final class SourceTable extends RelOptAbstractTable {
  private final ScanSource source;

  /** A stored table has one more column after its own, which is {@link Scan#FILE_PATH}. */
  @SuppressWarnings("NullAway") // Nothing reads the table's schema.
  public SourceTable(ScanSource source, List<ColumnDefinition> columns) {
    super(null, source.name(), rowType(source, columns));
    this.source = source;
  }

  private static RelDataType rowType(ScanSource source, List<ColumnDefinition> columns) {
    RelDataTypeFactory.Builder row = RelTypes.FACTORY.builder();
    columns.forEach(
        column -> row.add(column.name(), RelTypes.toRel(column.type(), !column.notNull())));
    if (source instanceof ScanSource.Table) {
      row.add("$file", RelTypes.toRel(SqlType.TEXT, false));
    }
    return row.uniquify().build();
  }

  public ScanSource source() {
    return source;
  }

  /** A field of the scan as an entry of {@link Scan#columns}. */
  public int scanColumn(int field) {
    return field == source.columns().size() ? Scan.FILE_PATH : field;
  }

  /** Calcite takes scans with equal names to be equal, and two sources may share a name. */
  @Override
  public List<String> getQualifiedName() {
    return List.of(source.name(), Integer.toHexString(source.hashCode()));
  }
}
