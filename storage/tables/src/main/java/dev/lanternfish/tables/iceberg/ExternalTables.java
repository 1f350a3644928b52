package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.schema.TableSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** Finds other engines' Iceberg tables, for read_iceberg. */
public final class ExternalTables {
  private static final Pattern NUMBERED =
      Pattern.compile("v?(\\d{1,18})(?:-[^/]*?)?(?:\\.gz)?\\.metadata\\.json");

  /** How many files of each suspicious kind are read to find a second table in a folder. */
  private static final int SAMPLED = 2;

  private record Version(long number, String uri, Instant modified) {}

  private ExternalTables() {}

  /** Takes a metadata file, or a table's folder, whose highest-numbered metadata file is used. */
  public static ScanSource.Table open(Locations locations, MetadataFiles metadata, String path) {
    String file =
        path.endsWith(".metadata.json")
            ? metadata.pin(path)
            : current(locations.resolve(path), metadata);
    TableMetadata table = metadata.table(file);
    String schema =
        SchemaParser.toJson(table.schema())
            + table.property(TableProperties.DEFAULT_NAME_MAPPING, "");
    return TableSchema.of(table)
        .source(path, file)
        .withSchemaHash(Hashing.sha256().hashString(schema, UTF_8).toString());
  }

  private static String current(Location folder, MetadataFiles metadata) {
    List<Version> versions = versions(folder);
    NavigableMap<Long, List<Version>> byNumber =
        versions.stream()
            .collect(Collectors.groupingBy(Version::number, TreeMap::new, Collectors.toList()));
    List<Version> highest = byNumber.lastEntry().getValue();
    String file = metadata.pin(highest.getFirst().uri());
    TableMetadata table = metadata.table(file);
    if (TableSchema.isOurs(table)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is a Lanternfish table, whose folder also holds versions that were never committed: query it by name, or name a metadata file"
              .formatted(folder.uri()));
    }
    if (highest.size() > 1) {
      throw ambiguous("only the table's catalog knows which of these is current", highest);
    }
    // A table that is dropped and made again in the same folder counts from the start.
    Comparator<Version> latestFirst = Comparator.comparing(Version::modified).reversed();
    Stream<Version> latestWritten = versions.stream().sorted(latestFirst);
    Stream<Version> lowest = byNumber.firstEntry().getValue().stream().sorted(latestFirst);
    Stream<Version> repeatedNumbers =
        byNumber.values().stream().filter(same -> same.size() > 1).flatMap(List::stream);
    List<Version> suspects =
        Stream.of(latestWritten, repeatedNumbers, lowest)
            .flatMap(kind -> kind.limit(SAMPLED))
            .filter(version -> !highest.contains(version))
            .distinct()
            .toList();
    Map<Version, TableMetadata> sampled =
        Maps.toMap(suspects, suspect -> metadata.table(metadata.pin(suspect.uri())));
    // One that was renamed stays in the folder, and may go on writing after its successor is made.
    // Only a table's first file dates it, so without that it may be older than any other.
    long made =
        Stream.concat(Stream.of(table), sampled.values().stream())
            .filter(version -> Objects.equals(version.uuid(), table.uuid()))
            .filter(version -> version.previousFiles().isEmpty())
            .mapToLong(TableMetadata::lastUpdatedMillis)
            .min()
            .orElse(Long.MIN_VALUE);
    sampled.forEach(
        (suspect, other) -> {
          if (!Objects.equals(other.uuid(), table.uuid()) && other.lastUpdatedMillis() >= made) {
            throw ambiguous("the folder holds two tables", List.of(highest.getFirst(), suspect));
          }
        });
    return file;
  }

  private static List<Version> versions(Location table) {
    String folder = table.key().replaceFirst("/*$", "") + "/metadata/";
    List<Version> versions = new ArrayList<>();
    for (ObjectStore.Listed file : table.store().list(folder)) {
      Matcher name = NUMBERED.matcher(file.key().substring(folder.length()));
      if (name.matches()) {
        String uri = table.store().uri(file.key());
        versions.add(new Version(Long.parseLong(name.group(1)), uri, file.modified()));
      }
    }
    if (versions.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FILE, "\"" + table.uri() + "\" holds no Iceberg metadata");
    }
    return versions;
  }

  private static SqlException ambiguous(String reason, List<Version> files) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        reason
            + ", so name one metadata file: "
            + files.stream().map(Version::uri).collect(Collectors.joining(", ")));
  }
}
