package dev.lanternfish.tables.iceberg;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds other engines' Iceberg tables, for read_iceberg. */
public final class ExternalTables {
  private static final Pattern NUMBERED =
      Pattern.compile("v?(\\d{1,18})(?:-[^/]*?)?(?:\\.gz)?\\.metadata\\.json");

  private ExternalTables() {}

  /** Takes a metadata file, or a table's folder, whose highest-numbered metadata file is used. */
  public static ScanSource.Table open(Locations locations, MetadataFiles metadata, String path) {
    String uri = path.endsWith(".metadata.json") ? path : newest(locations.resolve(path));
    return new ScanSource.Table(path, TableSchema.of(metadata.reload(uri)).plainColumns(), uri);
  }

  private static String newest(Location table) {
    String folder = table.key().replaceFirst("/*$", "") + "/metadata/";
    TreeMap<Long, List<String>> byNumber = new TreeMap<>();
    for (ObjectStore.Listed file : table.store().list(folder)) {
      Matcher name = NUMBERED.matcher(file.key().substring(folder.length()));
      if (name.matches()) {
        byNumber
            .computeIfAbsent(Long.parseLong(name.group(1)), _ -> new ArrayList<>())
            .add(table.store().uri(file.key()));
      }
    }
    if (byNumber.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FILE, "\"" + table.uri() + "\" holds no Iceberg metadata");
    }
    List<String> newest = byNumber.lastEntry().getValue();
    if (newest.size() > 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "only the table's catalog knows which of these is current, so name one: "
              + String.join(", ", newest));
    }
    return newest.getFirst();
  }
}
