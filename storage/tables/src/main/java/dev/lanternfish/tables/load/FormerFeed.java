package dev.lanternfish.tables.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.base.Splitter;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.files.KnownColumn;
import dev.lanternfish.tables.files.KnownColumns;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.TypeGuess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What releases before 0.6.0 remembered for each pattern. Segments never change, so these are
 * folded each time that a record is read.
 *
 * @param name begins with the files' format
 * @param columns in the order of {@code SELECT *}
 * @param filenameAt how many of them came before {@code filename}
 * @param records the array that had the rows of JSON, as a key or a pointer
 * @param longNames by column, the files' names that are too long for SQL
 */
@JsonIgnoreProperties("header")
public record FormerFeed(
    String name,
    List<Column> columns,
    @Nullable Integer filenameAt,
    @Nullable String records,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> longNames) {

  /** The columns of all the feeds, which later loads' columns override. */
  static KnownColumns fold(Collection<FormerFeed> oldestFirst, Collection<KnownColumn> later) {
    Map<String, KnownColumn> byName = new LinkedHashMap<>();
    Map<String, List<Integer>> places = new TreeMap<>();
    Set<String> arrays = new TreeSet<>();
    for (FormerFeed feed : oldestFirst) {
      for (Column column : feed.columns) {
        String name = column.name();
        byName.put(name, feed.widen(byName.getOrDefault(name, KnownColumn.named(name)), column));
      }
      List<String> order = feed.order();
      for (int place = 0; place < order.size(); place++) {
        List<Integer> had = places.computeIfAbsent(order.get(place), _ -> new ArrayList<>());
        if (!had.contains(place)) {
          had.add(place);
        }
      }
      if (feed.records instanceof String array) {
        arrays.add(
            Line.name(
                array.startsWith("/") ? JsonPointer.compile(array).getMatchingProperty() : array));
      }
    }
    later.forEach(column -> byName.put(column.name(), column));
    return new KnownColumns(byName, places, arrays);
  }

  /** Its {@link FilePart}. 0.5.0 put a sheet into the name, and 0.4.0 kept none. */
  String part() {
    List<String> pieces = Splitter.on('\0').splitToList(name);
    return FilePart.of(records, pieces.size() % 2 == 0 ? pieces.get(1) : null);
  }

  private KnownColumn widen(KnownColumn known, Column column) {
    SqlType type = column.type();
    boolean isDeclared = name.startsWith("parquet ") && !type.equals(SqlType.UNKNOWN);
    // A Parquet feed's column may be a folder's. A key became jsonb also by mixing 5 and "5", which
    // is text now, so its next values decide.
    boolean mayBeGuessed = TypeGuess.PLAIN_TYPES.contains(type);
    return new KnownColumn(
        column.name(),
        longNames.getOrDefault(column.name(), known.written()),
        mayBeGuessed ? TypeGuess.wider(known.guessed(), type) : known.guessed(),
        isDeclared ? type : known.declared(),
        false);
  }

  private List<String> order() {
    List<String> names = new ArrayList<>(columns.stream().map(Column::name).toList());
    if (filenameAt != null && !names.contains("filename")) {
      names.add(Math.min(filenameAt, names.size()), "filename");
    }
    return names;
  }
}
