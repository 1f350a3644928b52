package dev.lanternfish.tables.files;

import static java.util.stream.Collectors.joining;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.text.TextOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a load from reading a renamed column as NULL. A CSV header, a Parquet schema or a JSON
 * object must have each column that the statement reads, unless that is declared optional. The
 * folders of its file count among its columns. Names are as the files write them.
 */
final class ExpectedColumns {
  static final String OPTIONAL = "optional_columns";
  static final String UNION_BY_NAME = "union_by_name";

  /** The files' own columns that the statement reads, and those of them that are not optional. */
  private final List<String> read = new ArrayList<>();

  private final List<String> required = new ArrayList<>();
  private final List<String> missingFolders = new ArrayList<>();
  private final List<String> newFolders = new ArrayList<>();
  private final Set<String> familiar = new HashSet<>();
  private final List<String> optional;

  /** The scan must be a statement's only one of its source, so that it has all that is read. */
  ExpectedColumns(Scan scan, ScanSource.File file) {
    var source = (ScanSource.Files) scan.source();
    TextOptions options = FileColumns.options(source);
    optional = options.foldedNames(OPTIONAL);
    if (!options.flag("only_new", false) || options.flag(UNION_BY_NAME, false)) {
      return;
    }
    List<Column> written = FileNaming.written(source);
    Set<Integer> given = PathColumns.values(scan, file, _ -> true).keySet();
    Set<String> folders = PathColumns.inEvery(List.of(file));
    for (int i = 0; i < written.size(); i++) {
      Column column = source.columns().get(i);
      String name = written.get(i).name();
      boolean isFolder = source.has(Note.IN_PATH, column);
      if (!source.has(Note.NEW, column)) {
        familiar.add(name);
      } else if (isFolder && folders.contains(name)) {
        newFolders.add(name);
      }
      if (scan.columns().contains(i) && !given.contains(i)) {
        if (!isFolder) {
          read.add(name);
        }
        if (!isOptional(name, options)) {
          (isFolder ? missingFolders : required).add(name);
        }
      }
    }
  }

  static boolean isOptional(String name, TextOptions options) {
    return options.flag(UNION_BY_NAME, false) || options.lists(OPTIONAL, name);
  }

  /** The names that are not new. Empty if nothing is checked. */
  Set<String> familiar() {
    return familiar;
  }

  /** Whether a record passes whatever other columns it has. */
  boolean isContentWith(Predicate<String> has) {
    for (String name : required) {
      if (!has.test(name)) {
        return false;
      }
    }
    return missingFolders.isEmpty()
        && (!required.isEmpty() || read.isEmpty() || read.stream().anyMatch(has));
  }

  /**
   * @param record what to call it in an error
   * @param names the record's
   * @param lacks whether it lacks a column
   * @param advice another remedy, to end the error with
   */
  void check(String record, List<String> names, Predicate<String> lacks, String advice) {
    if (isContentWith(lacks.negate())) {
      return;
    }
    List<String> missing =
        Stream.concat(required.stream().filter(lacks), missingFolders.stream()).toList();
    Optional<String> added =
        Stream.concat(names.stream().filter(name -> !familiar.contains(name)), newFolders.stream())
            .findFirst();
    if (missing.isEmpty()) {
      if (added.isPresent()) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s has none of the columns that the statement reads, and has the new column \"%s\"; to load it as NULLs, give union_by_name => true%s"
                .formatted(record, added.get(), advice));
      }
      return;
    }
    throw new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "%s lacks \"%s\", which the statement reads%s; to let it be NULL, give optional_columns => '%s', and if it was renamed, read the new name too%s"
            .formatted(
                record,
                missing.getFirst(),
                added.map(", and has the new column \"%s\""::formatted).orElse(""),
                Stream.concat(optional.stream(), missing.stream())
                    .map(ExpectedColumns::listed)
                    .collect(joining(", ")),
                advice));
  }

  /** As it stands in the option, inside a literal. */
  private static String listed(String name) {
    return (name.matches(".*[,\"].*") ? '"' + name.replace("\"", "\"\"") + '"' : name)
        .replace("'", "''");
  }
}
