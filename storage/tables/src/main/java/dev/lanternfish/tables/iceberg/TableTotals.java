package dev.lanternfish.tables.iceberg;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;

/** The counts and extremes of a scan's columns that its table's manifests state exactly. */
public final class TableTotals {
  /**
   * A table with fewer of both is scanned in a few milliseconds, which also finds a missing file.
   */
  private static final long MANY_ROWS = 1_000_000;

  private static final long MANY_FILES = 100;

  /** The bounds of texts are cut short, and those of floats leave out NaN. */
  private static final Set<Kind> EXACT_BOUNDS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private final Scan scan;
  private final TableSchema schema;
  private final DataFile whole;

  private TableTotals(Scan scan, TableSchema schema, DataFile whole) {
    this.scan = scan;
    this.schema = schema;
    this.whole = whole;
  }

  /** For one of our tables. Empty if it is small, or has marked rows. */
  static Optional<TableTotals> read(Scan scan, TableMetadata table, ManifestIndex manifests) {
    if (!(table.currentSnapshot() instanceof Snapshot snapshot)
        || !"0".equals(snapshot.summary().get(SnapshotSummary.TOTAL_DELETE_FILES_PROP))
        || (total(snapshot, SnapshotSummary.TOTAL_RECORDS_PROP) <= MANY_ROWS
            && total(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP) <= MANY_FILES)) {
      return Optional.empty();
    }
    List<DataFile> parts =
        Lists.transform(
            manifests.candidates(table, Expressions.alwaysTrue()), each -> each.summary().whole());
    return Optional.of(
        new TableTotals(scan, TableSchema.of(table), ManifestSummary.asOneFile(table, parts)));
  }

  private static long total(Snapshot snapshot, String name) {
    return Long.parseLong(snapshot.summary().getOrDefault(name, "0"));
  }

  public static boolean mayKnow(AggregateCall call) {
    return Set.of("count", "min", "max").contains(call.function())
        && !call.distinct()
        && call.filter() == null
        && call.stateType().equals(call.type());
  }

  /** Empty unless all are known. */
  public Optional<List<Expr>> of(List<AggregateCall> calls) {
    List<Expr> row =
        calls.stream()
            .flatMap(
                call -> of(call).<Expr>map(value -> new Expr.Constant(call.type(), value)).stream())
            .toList();
    return row.size() == calls.size() ? Optional.of(row) : Optional.empty();
  }

  private Optional<Long> of(AggregateCall call) {
    if (call.arguments().isEmpty()) {
      return Optional.of(whole.recordCount());
    }
    int column = scan.columns().get(call.arguments().getFirst());
    if (column < 0) {
      return Optional.empty();
    }
    NestedField field = schema.field(column);
    if (call.function().equals("count")) {
      return Optional.ofNullable(whole.nullValueCounts().get(field.fieldId()))
          .map(nulls -> whole.recordCount() - nulls);
    }
    Map<Integer, ByteBuffer> bounds =
        call.function().equals("min") ? whole.lowerBounds() : whole.upperBounds();
    return Optional.ofNullable(bounds.get(field.fieldId()))
        .filter(_ -> EXACT_BOUNDS.contains(schema.type(column).kind()))
        .map(bound -> Conversions.<Number>fromByteBuffer(field.type(), bound).longValue());
  }
}
