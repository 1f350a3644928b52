package dev.lanternfish.tables.schema;

import java.util.List;
import org.apache.iceberg.SchemaParser;

/**
 * The schema in one metadata file of one of our tables. It travels with a task, so that the worker
 * need not fetch that file, which is new after every commit.
 *
 * @param iceberg Iceberg's schema, as JSON
 */
public record ScannedSchema(String metadataLocation, String iceberg, List<TableColumn> columns) {
  public static ScannedSchema of(String metadataLocation, TableSchema schema) {
    return new ScannedSchema(
        metadataLocation, SchemaParser.toJson(schema.iceberg()), schema.columns());
  }

  public TableSchema parse() {
    return new TableSchema(SchemaParser.fromJson(iceberg), columns);
  }
}
