package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableSortedMap;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where a {@link Scan} gets its rows. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface ScanSource {
  /** The name that EXPLAIN and errors show. */
  String name();

  List<Column> columns();

  /**
   * An Iceberg table at the current snapshot of one metadata file.
   *
   * @param fieldIds tell its columns from earlier ones of the same names; null if they are unknown
   * @param schemaHash of another engine's table, which also tells apart the fields of its structs
   * @param outside for a catalog's table, its metadata, of which the location is then only a name
   * @param lossy whether a value that SQL cannot hold is read as the nearest that it can
   * @param textIndexes change no row, so they do not tell two tables apart
   */
  record Table(
      String name,
      List<Column> columns,
      String metadataLocation,
      @Nullable List<Integer> fieldIds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String schemaHash,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String outside,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lossy,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<TextIndex> textIndexes)
      implements ScanSource {
    public Table(String name, List<Column> columns, String metadataLocation) {
      this(name, columns, metadataLocation, null);
    }

    public Table(
        String name,
        List<Column> columns,
        String metadataLocation,
        @Nullable List<Integer> fieldIds) {
      this(name, columns, metadataLocation, fieldIds, null, null, false, List.of());
    }

    public Table withTextIndexes(List<TextIndex> all) {
      return new Table(name, columns, metadataLocation, fieldIds, schemaHash, outside, lossy, all);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Table table && identity().equals(table.identity());
    }

    @Override
    public int hashCode() {
      return identity().hashCode();
    }

    private List<@Nullable Object> identity() {
      return Arrays.asList(name, columns, metadataLocation, fieldIds, schemaHash, outside, lossy);
    }

    public Table withSchemaHash(String hash) {
      return new Table(
          name, columns, metadataLocation, fieldIds, hash, outside, lossy, textIndexes);
    }

    public Table withOutside(String snapshot) {
      return new Table(
          name, columns, metadataLocation, fieldIds, schemaHash, snapshot, lossy, textIndexes);
    }

    public Table withLossy(boolean allowed) {
      return new Table(
          name, columns, metadataLocation, fieldIds, schemaHash, outside, allowed, textIndexes);
    }

    /** Whether no two of its files have one name in different folders, as other engines' may. */
    public boolean namesFilesUniquely() {
      return schemaHash == null && outside == null;
    }

    /** Only its first columns, under other names. */
    public Table withColumns(List<Column> first) {
      return new Table(
          name,
          first,
          metadataLocation,
          fieldIds == null ? null : fieldIds.subList(0, first.size()),
          schemaHash,
          outside,
          lossy,
          textIndexes);
    }
  }

  /**
   * Files outside any table.
   *
   * @param files with patterns already expanded, so that a replay reads the same files
   */
  record Files(
      String name,
      List<Column> columns,
      Format format,
      List<File> files,
      Map<String, String> options)
      implements ScanSource {
    /** What is known of a column. A note is kept among the options. */
    public enum Note {
      /** It is text for lack of values. */
      NO_VALUES("no values in "),
      /** Its files have shown empty strings, and no value. */
      EMPTY_STRINGS("empty strings in "),
      /** The files' paths give it. */
      IN_PATH("path gives "),
      /** No file has shown it, so far as they were looked at. */
      NOT_SEEN("not seen "),
      /** They were all looked at, and none has it. */
      ABSENT("absent "),
      /** It is new to the table. In a first load, that is so unless every sampled row has it. */
      NEW("new "),
      /**
       * Releases before 0.6.0 gave it positions in {@code SELECT *}, which the note's value lists.
       */
      FORMER_PLACES("former places of "),
      /** It is text, though it may hold dates or numbers. */
      UNSURE_TEXT("unsure text "),
      /** The statement casts such a column to a date or a time. */
      CAST_TO_DATE("cast to date "),
      /** The statement casts such a column to a number. */
      CAST_TO_NUMBER("cast to number ");

      private final String prefix;

      Note(String prefix) {
        this.prefix = prefix;
      }

      public String key(Column column) {
        return prefix + column.name();
      }
    }

    public boolean has(Note note, Column column) {
      return options.containsKey(note.key(column));
    }

    /** Parquet's columns of nothing but NULL are text too, and are not told from others. */
    public boolean showsTypeOf(Column column) {
      return format == Format.PARQUET
          ? !column.type().equals(SqlType.TEXT)
          : !has(Note.NO_VALUES, column);
    }

    public Files withColumns(List<Column> changed) {
      return new Files(name, changed, format, files, options);
    }

    public Files withFiles(List<File> changed) {
      return new Files(name, columns, format, changed, options);
    }

    /** Without this note on these columns. */
    public Files without(Note note, List<Column> some) {
      Map<String, String> changed = new TreeMap<>(options);
      some.forEach(column -> changed.remove(note.key(column)));
      return new Files(name, columns, format, files, changed);
    }

    public Files withOption(String option, String value) {
      Map<String, String> changed = new TreeMap<>(options);
      changed.put(option, value);
      return new Files(name, columns, format, files, changed);
    }
  }

  /**
   * A table of another database. Before it is read, it gets either a snapshot or a copy.
   *
   * @param table where it is, in a form that only its scanner knows
   * @param copy holds the rows and columns that a job needs
   * @param only whether the rows of tables that inherit from it are left out
   * @param enums the labels, in order, of each column that is an enum there and text here. They are
   *     empty if nobody can tell any more whether it was one
   */
  record Remote(
      String name,
      List<Column> columns,
      String table,
      @Nullable Snapshot snapshot,
      @Nullable Table copy,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean only,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> enums)
      implements ScanSource {
    public Remote {
      enums = enums == null ? Map.of() : ImmutableSortedMap.copyOf(enums);
    }

    /**
     * What a statement reads of the table.
     *
     * @param id the database's
     * @param parts FROM and WHERE clauses in its SQL, which divide the rows that the statement
     *     needs
     * @param rows an estimate of those
     * @param limit how many of them are enough
     * @param checked whether readers must look for changes that its locks do not prevent
     * @param shared whether the statement has other scans, which may need a reader's connection
     */
    public record Snapshot(
        String id, List<String> parts, long rows, long limit, boolean checked, boolean shared) {}

    public Remote at(Snapshot taken) {
      return new Remote(name, columns, table, taken, null, only, enums);
    }

    public Remote withoutChildren() {
      return new Remote(name, columns, table, snapshot, copy, true, enums);
    }

    public Remote withEnums(Map<String, List<String>> labels) {
      return new Remote(name, columns, table, snapshot, copy, only, labels);
    }

    /** The plan has used the labels by now, and a job's pieces must not depend on them. */
    public Remote copiedTo(Table stored) {
      return new Remote(name, columns, table, null, stored, only, Map.of());
    }

    /** A column as a copy has it. */
    public Column copiedColumn(int position) {
      return new Column("column" + position, columns.get(position).type());
    }
  }

  /**
   * Rows that only the statement's coordinator has, such as a system table or the input of COPY. It
   * finds them by {@code name}.
   */
  record Coordinator(String name, List<Column> columns) implements ScanSource {}

  /**
   * The last two tell apart the files that a name has stood for. A table's files never change, and
   * have 0 and null.
   *
   * @param version the time of writing, in microseconds
   * @param tag the store's, unless an earlier release found the file
   */
  record File(
      String uri,
      long bytes,
      long version,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String tag) {
    public File(String uri, long bytes, long version) {
      this(uri, bytes, version, null);
    }
  }

  enum Format {
    PARQUET,
    CSV,
    JSON
  }
}
