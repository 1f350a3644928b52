package dev.lanternfish.engine.copy;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.ScratchFile;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.tables.copy.ParquetExport;
import dev.lanternfish.tables.schema.IcebergTypes;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * COPY TO as Parquet, in which every numeric is a decimal. A decimal has one scale, so if a column
 * declares none, the rows wait on disk until all its values have been seen.
 */
final class DecimalExport {
  private static final int MAX_DIGITS = 38;

  private record Place(long offset, int bytes) {}

  private DecimalExport() {}

  static long write(List<Column> columns, Iterator<Page> pages, OutputStream out) {
    Map<Integer, Digits> unsized = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      SqlType element = type.kind() == Kind.ARRAY ? type.elementType() : type;
      if (element.kind() == Kind.NUMERIC && !IcebergTypes.isDecimal(element)) {
        unsized.put(i, new Digits(columns.get(i)));
      }
    }
    if (unsized.isEmpty()) {
      return ParquetExport.write(columns, pages, out);
    }
    try (ScratchFile file = ScratchFile.temporary()) {
      List<Place> places = new ArrayList<>();
      pages.forEachRemaining(
          page -> {
            unsized.forEach((channel, digits) -> digits.addAll(page, channel));
            Slice encoded = PageCodec.encode(page);
            places.add(new Place(file.append(encoded), encoded.length()));
          });
      List<Column> sized = new ArrayList<>(columns);
      unsized.forEach((channel, digits) -> sized.set(channel, digits.decimal()));
      return ParquetExport.write(
          sized,
          Iterators.transform(
              places.iterator(),
              place -> {
                CancellationCheck.spend(place.bytes);
                return PageCodec.decode(Slices.wrappedBuffer(file.read(place.offset, place.bytes)));
              }),
          out);
    }
  }

  /** The most digits that a column's values have before and after the point. */
  private static final class Digits {
    private final Column column;
    private int whole;
    private int written;
    private int needed;

    Digits(Column column) {
      this.column = column;
    }

    void addAll(Page page, int channel) {
      for (int row = 0; row < page.getPositionCount(); row++) {
        add(Values.read(column.type(), page.getBlock(channel), row));
      }
      if (whole + needed > MAX_DIGITS) {
        throw new SqlException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "the values of column \"%s\" need more than the %s digits of a Parquet decimal; round them, or cast them to double precision or text"
                .formatted(column.name(), MAX_DIGITS));
      }
    }

    private void add(@Nullable Object value) {
      if (value instanceof List<?> elements) {
        elements.forEach(this::add);
      } else if (value instanceof BigDecimal number) {
        whole = Math.max(whole, number.precision() - number.scale());
        written = Math.max(written, number.scale());
        if (number.scale() > needed) {
          needed = Math.max(needed, number.stripTrailingZeros().scale());
        }
      }
    }

    Column decimal() {
      SqlType type = SqlType.numeric(MAX_DIGITS, Math.min(written, MAX_DIGITS - whole));
      return new Column(
          column.name(), column.type().kind() == Kind.ARRAY ? SqlType.arrayOf(type) : type);
    }
  }
}
