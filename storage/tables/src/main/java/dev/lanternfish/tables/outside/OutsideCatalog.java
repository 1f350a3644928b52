package dev.lanternfish.tables.outside;

import dev.lanternfish.plan.ScanSource;
import java.util.List;
import java.util.Optional;

/** A client of one catalog, of any type. Thread-safe; methods block, and may be interrupted. */
interface OutsideCatalog extends AutoCloseable {
  /** A table at its present snapshot, which the source goes on naming on any node. */
  Optional<ScanSource> table(OutsideName name);

  /** At most so many of its tables. */
  List<OutsideName> list(int limit);

  @Override
  void close();
}
