package dev.lanternfish.tables.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The columns that the loads of one table have seen, from any path. See journal/columns-by-name.md.
 *
 * @param formerPlaces by column, the positions that it had in {@code SELECT *} before 0.6.0
 * @param formerArrays the keys around the arrays from which those releases took rows of JSON
 */
public record KnownColumns(
    Map<String, KnownColumn> byName,
    Map<String, List<Integer>> formerPlaces,
    Set<String> formerArrays) {
  public static final KnownColumns NONE = new KnownColumns(Map.of(), Map.of(), Set.of());

  private static final String BEFORE = "columns before the load";

  /** What was known when a load's source was made. Empty if an earlier release made it. */
  public static Optional<KnownColumns> before(ScanSource.Files source) {
    return Optional.ofNullable(source.options().get(BEFORE))
        .map(json -> Json.read(json.getBytes(UTF_8), KnownColumns.class));
  }

  ScanSource.Files addTo(ScanSource.Files source) {
    return source.withOption(BEFORE, new String(Json.write(this), UTF_8));
  }

  /** The columns that are new, or have changed, once a source's files are loaded. */
  public List<KnownColumn> changedBy(ScanSource.Files source) {
    boolean addsFilename = FileColumns.options(source).flag(PathColumns.FILENAME, false);
    Map<String, String> longNames = FileNaming.longNames(source);
    Set<Integer> inPath = FileListing.pathColumns(source);
    List<KnownColumn> changed = new ArrayList<>();
    for (Column column : source.files().isEmpty() ? List.<Column>of() : source.columns()) {
      String name = column.name();
      if (source.has(Note.NOT_SEEN, column)
          || (addsFilename && name.equals(PathColumns.FILENAME))) {
        continue;
      }
      SqlType type = source.has(Note.NO_VALUES, column) ? SqlType.UNKNOWN : column.type();
      boolean isDeclared =
          source.format() == ScanSource.Format.PARQUET && !source.has(Note.IN_PATH, column);
      var now =
          new KnownColumn(
              name,
              longNames.getOrDefault(name, name),
              isDeclared ? get(name).guessed() : type,
              isDeclared ? type : get(name).declared(),
              inPath.contains(source.columns().indexOf(column)));
      if (!now.equals(byName.get(name))) {
        changed.add(now);
      }
    }
    return changed;
  }

  /** The names that were cut keep their columns, as they do in a view. */
  public Interpretation interpretation() {
    return new Interpretation(
        null,
        byName.values().stream()
            .filter(column -> !column.written().equals(column.name()))
            .collect(toMap(KnownColumn::name, KnownColumn::written)));
  }

  public KnownColumn get(String name) {
    return byName.getOrDefault(name, KnownColumn.named(name));
  }
}
