package dev.lanternfish.tables.outside;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.postgres.PostgresSchema;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A PostgreSQL database. It keeps no connection between requests. */
record PostgresCatalog(PostgresSchema schema) implements OutsideCatalog {
  @Override
  public Optional<ScanSource> table(OutsideName name) {
    return schema.table(name.schema(), name.table()).map(ScanSource.class::cast);
  }

  @Override
  public List<OutsideName> list(int limit) {
    return List.copyOf(listWithColumns(limit).orElseThrow().keySet());
  }

  @Override
  public Optional<Map<OutsideName, List<Column>>> listWithColumns(int limit) {
    Map<OutsideName, List<Column>> tables = new LinkedHashMap<>();
    for (ScanSource.Remote source : schema.tables(limit)) {
      PostgresTable table = PostgresTable.of(source);
      tables.put(new OutsideName(table.schema(), table.name()), source.columns());
    }
    return Optional.of(tables);
  }

  @Override
  public void close() {}
}
