package dev.lanternfish.tables.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.text.TextOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the files that a table has loaded from one pattern have had so far. A load reads its files
 * as if those came first. See journal/later-loads.md.
 *
 * @param columns in the order of {@code SELECT *}. One that has had no value has the unknown type.
 * @param filenameAt how many columns came before {@code filename} when a load first asked for it
 * @param records where their JSON has its rows, which only a large file shows by itself
 * @param longNames by column, the files' names that are too long for SQL
 * @param header that of the last CSV file, unless an earlier release loaded it
 */
public record Feed(
    String name,
    List<Column> columns,
    @Nullable Integer filenameAt,
    @Nullable String records,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> longNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> header) {
  public static final Feed NONE = new Feed("", List.of(), null, null, Map.of(), null);

  private static final String EARLIER = "feed before the load";

  /** The feed that a source continues. Empty unless a load of this release made the source. */
  public static Optional<Feed> before(ScanSource.Files source) {
    return in(source, EARLIER);
  }

  public static Optional<Feed> in(ScanSource.Files source, String option) {
    return Optional.ofNullable(source.options().get(option))
        .map(json -> Json.read(json.getBytes(UTF_8), Feed.class));
  }

  public ScanSource.Files addTo(ScanSource.Files source, String option) {
    return source.withOption(option, new String(Json.write(this), UTF_8));
  }

  ScanSource.Files continuedBy(ScanSource.Files source) {
    ScanSource.Files continued = addTo(source, EARLIER);
    if (header == null && source.format() == ScanSource.Format.CSV) {
      for (Column column : columns) {
        continued = continued.withOption(Note.MAY_BE_RENAMED.key(column), "");
      }
    }
    return continued;
  }

  /** This feed after a source that continues it, whose new columns come last. */
  public Feed after(ScanSource.Files source, String newName) {
    Map<String, SqlType> types = new LinkedHashMap<>();
    columns.forEach(column -> types.put(column.name(), column.type()));
    for (Column column : source.columns()) {
      types.put(
          column.name(), source.has(Note.NO_VALUES, column) ? SqlType.UNKNOWN : column.type());
    }
    Integer at = filenameAt;
    if (FileColumns.options(source).flag(PathColumns.FILENAME, false)
        && !source.files().isEmpty()) {
      types.remove(PathColumns.FILENAME);
      at = at == null ? types.size() : Math.min(at, types.size());
    }
    Map<String, String> names = new TreeMap<>(longNames);
    names.putAll(FileNaming.longNames(source));
    return new Feed(
        newName,
        types.entrySet().stream().map(each -> new Column(each.getKey(), each.getValue())).toList(),
        at,
        source.options().get(JsonEnvelope.RECORDS),
        names,
        header);
  }

  public Feed named(String other) {
    return new Feed(other, columns, filenameAt, records, longNames, header);
  }

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public Feed withHeader(List<String> last) {
    return new Feed(name, columns, filenameAt, records, longNames, last);
  }

  /** The options of a call, with what the earlier files have settled. */
  TextOptions settle(TextOptions options) {
    return records == null || options.has(JsonEnvelope.RECORDS)
        ? options
        : JsonEnvelope.withFound(options, records);
  }

  /** Empty for a column that is new, or has had no value. */
  Optional<SqlType> typeOf(String column) {
    return columns.stream()
        .filter(each -> each.name().equals(column) && !each.type().equals(SqlType.UNKNOWN))
        .map(Column::type)
        .findFirst();
  }

  String writtenName(Column column) {
    return longNames.getOrDefault(column.name(), column.name());
  }

  /** The names with which each file of a source is compared. None before the first file. */
  List<String> expectedOf(ScanSource.Files source) {
    // 0.4.0 kept only the cut names.
    Map<String, String> whole = new TreeMap<>(FileNaming.longNames(source));
    whole.putAll(longNames);
    return header != null
        ? header
        : columns.stream()
            .filter(column -> !source.has(Note.IN_PATH, column))
            .map(column -> whole.getOrDefault(column.name(), column.name()))
            .toList();
  }
}
