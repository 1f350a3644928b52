package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.LargeStep;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;

/**
 * What a plan or a job keeps of a catalog's table. It has the metadata itself, since the catalog's
 * reply is what counts, and a metadata file may be deleted long before its snapshot expires.
 *
 * @param vended whether the catalog hands out the keys to the files
 * @param metadata Iceberg's, with only the current snapshot and the properties that scans and
 *     writes need
 * @param staged whether the table is yet to be created
 */
@JsonIgnoreProperties({"folders", "displaced"})
record IcebergSnapshot(
    CatalogConfig.IcebergRest catalog,
    OutsideName name,
    boolean vended,
    JsonNode metadata,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean staged) {
  private static final int HEAP_PER_CHARACTER = 8;

  static ScanSource source(
      CatalogConfig.IcebergRest catalog, OutsideName name, IcebergRestCatalog.Loaded loaded) {
    TableMetadata table = loaded.metadata();
    byte[] json =
        Json.write(
            new IcebergSnapshot(
                catalog, name, loaded.vended().isPresent(), trimmed(table), loaded.staged()));
    String fullName = catalog.name() + "." + name;
    return TableSchema.foreignSource(
            table, fullName, fullName + "#" + Hashing.sha256().hashBytes(json))
        .withOutside(new String(json, UTF_8));
  }

  static IcebergSnapshot of(ScanSource.Table source) {
    return Json.read(requireNonNull(source.outside()).getBytes(UTF_8), IcebergSnapshot.class);
  }

  /** The same for all snapshots of a table, and for no two tables that may have different keys. */
  List<String> identity() {
    return ImmutableList.<String>builder()
        .addAll(catalog.address())
        .add(catalog.name(), name.schema(), name.table(), metadata.path("table-uuid").asText())
        .build();
  }

  private static JsonNode trimmed(TableMetadata table) {
    ObjectNode json;
    try (var step = new LargeStep()) {
      step.expect(
          HEAP_PER_CHARACTER
              * table.properties().values().stream().mapToLong(String::length).sum());
      json = parse(TableMetadataParser.toJson(table));
    }
    json.remove(CatalogReply.HISTORY);
    ArrayNode snapshots = json.putArray("snapshots");
    if (table.currentSnapshot() instanceof Snapshot current) {
      snapshots.add(parse(SnapshotParser.toJson(current)));
    }
    // Other properties may hold secrets.
    Maps.filterKeys(
            table.properties(),
            key ->
                TableSchema.describesColumns(key)
                    || key.equals(TableProperties.WRITE_DATA_LOCATION)
                    || key.equals(TableProperties.WRITE_METADATA_LOCATION))
        .forEach(json.putObject("properties")::put);
    return json;
  }

  private static ObjectNode parse(String json) {
    return Json.read(json.getBytes(UTF_8), ObjectNode.class);
  }
}
