package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * What a plan or a job keeps of a catalog's table. It has the metadata itself, since the catalog's
 * reply is what counts, and a metadata file may be deleted long before its snapshot expires.
 *
 * @param vended whether the catalog hands out the keys to the files
 * @param metadata Iceberg's, with only the current snapshot and the properties that a scan needs
 */
record IcebergSnapshot(
    CatalogConfig.IcebergRest catalog, OutsideName name, boolean vended, JsonNode metadata) {
  static ScanSource source(
      CatalogConfig.IcebergRest catalog, OutsideName name, boolean vended, TableMetadata table) {
    byte[] json = Json.write(new IcebergSnapshot(catalog, name, vended, trimmed(table)));
    String fullName = catalog.name() + "." + name;
    return TableSchema.foreignSource(
            table, fullName, fullName + "#" + Hashing.sha256().hashBytes(json))
        .withOutside(new String(json, UTF_8));
  }

  static IcebergSnapshot of(ScanSource.Table source) {
    return Json.read(requireNonNull(source.outside()).getBytes(UTF_8), IcebergSnapshot.class);
  }

  private static JsonNode trimmed(TableMetadata table) {
    ObjectNode json = parse(TableMetadataParser.toJson(table));
    json.remove(
        List.of("refs", "snapshot-log", "metadata-log", "statistics", "partition-statistics"));
    ArrayNode snapshots = json.putArray("snapshots");
    if (table.currentSnapshot() instanceof Snapshot current) {
      snapshots.add(parse(SnapshotParser.toJson(current)));
    }
    // Other properties may hold secrets.
    Maps.filterKeys(table.properties(), TableSchema::describesColumns)
        .forEach(json.putObject("properties")::put);
    return json;
  }

  private static ObjectNode parse(String json) {
    return Json.read(json.getBytes(UTF_8), ObjectNode.class);
  }
}
