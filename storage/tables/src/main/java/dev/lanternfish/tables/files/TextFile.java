package dev.lanternfish.tables.files;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One open file of read_csv or read_json. */
sealed interface TextFile permits CsvFile, JsonFile {
  /**
   * Adds what up to {@code rows} rows show to the guesses, by column name, and counts the rows.
   *
   * @param records takes the names of the header, or of each object
   */
  long sample(Map<String, TypeGuess> guesses, long rows, Consumer<Collection<String>> records);

  /**
   * Goes on, for as long as it may, with the guesses of the columns that are not settled.
   *
   * @param records takes at least the names of each record that shows a further column
   */
  void skim(
      Map<String, TypeGuess> guesses,
      Set<String> settled,
      BooleanSupplier mayGoOn,
      Consumer<Collection<String>> records);

  /**
   * Reads all its records for their syntax alone, and counts them.
   *
   * @param knownNames the columns of earlier files, which tell a whole header from a cut one
   */
  long verify(Set<String> knownNames);

  /**
   * What a scan wants of a file.
   *
   * @param columns the files' own, under their written names
   * @param read the positions of those that the scan reads
   * @param ofFirstFile the names that a header is compared with, unless the statement is a load
   */
  record Wanted(
      List<Column> columns,
      List<Integer> read,
      List<String> ofFirstFile,
      ExpectedColumns expected) {}

  /** The rows, each with a field for each of the columns. */
  Lines lines(Wanted wanted);

  /** Whether a NULL in this column may mean that the file does not have the column. */
  boolean mayLack(String column);

  /** The options, with what the file itself has settled. */
  TextOptions options();

  /** Null if only a reader from the top can tell. */
  @Nullable RecordStarts recordStarts();

  /** Some later records of this file. */
  TextFile continued(InputStream records);

  static TextFile of(ScanSource.Format format, InputStream input, TextOptions options) {
    return format == ScanSource.Format.CSV
        ? new CsvFile(input, options)
        : new JsonFile(input, options);
  }
}
