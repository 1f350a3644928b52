package dev.lanternfish.tables.outside;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A client of one catalog, of any type. Thread-safe; methods block, and may be interrupted. */
interface OutsideCatalog extends AutoCloseable {
  /** A table as it is now. The source of an Iceberg table goes on naming that snapshot. */
  Optional<ScanSource> table(OutsideName name);

  /** At most so many of its tables. */
  List<OutsideName> list(int limit);

  /** The same with their columns, if one request can tell all that. */
  default Optional<Map<OutsideName, List<Column>>> listWithColumns(int limit) {
    return Optional.empty();
  }

  @Override
  void close();
}
