package dev.lanternfish.tables.iceberg;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.schema.ScannedSchema;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Passes the schemas of our tables from a coordinator to its workers. A schema that is missing on
 * either side only costs the worker a read of the metadata file.
 */
public final class SentSchemas {
  private static final int MOST_COLUMNS = 20_000;

  private record Received(int columns, Supplier<TableSchema> schema) {}

  private final MetadataFiles metadata;

  /** Under a feed the newest is the one in use, which Caffeine might turn away for an older one. */
  private final ConcurrentMap<String, Received> received =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_COLUMNS)
          .<String, Received>weigher((_, each) -> each.columns())
          .build()
          .asMap();

  SentSchemas(MetadataFiles metadata) {
    this.metadata = metadata;
  }

  public List<ScannedSchema> of(List<ScanSource> sources) {
    return sources.stream()
        .flatMap(SentSchemas::location)
        .distinct()
        .flatMap(
            location ->
                metadata
                    .knownTable(location)
                    .filter(TableSchema::isOurs)
                    .map(table -> ScannedSchema.of(location, TableSchema.of(table)))
                    .stream())
        .toList();
  }

  public void receive(List<ScannedSchema> schemas) {
    for (ScannedSchema each : schemas) {
      received.computeIfAbsent(
          each.metadataLocation(),
          _ -> new Received(each.columns().size(), Suppliers.memoize(each::parse)));
    }
  }

  Optional<TableSchema> find(ScanSource source) {
    return location(source).findAny().map(received::get).map(each -> each.schema().get());
  }

  private static Stream<String> location(ScanSource source) {
    return source instanceof ScanSource.Table table && table.namesFilesUniquely()
        ? Stream.of(table.metadataLocation())
        : Stream.empty();
  }
}
