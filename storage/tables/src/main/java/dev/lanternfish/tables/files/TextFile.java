package dev.lanternfish.tables.files;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One open file of read_csv or read_json. */
sealed interface TextFile permits CsvFile, JsonFile {
  /** Adds what up to {@code rows} rows show to the guesses, by column name, and counts the rows. */
  long sample(Map<String, TypeGuess> guesses, long rows);

  /** Goes on, for as long as it may, with the guesses of the columns that are not settled. */
  void skim(Map<String, TypeGuess> guesses, Set<String> settled, BooleanSupplier mayGoOn);

  /**
   * What a file is compared with.
   *
   * @param names those of the statement's first file, or of what earlier loads have read
   * @param mustFit false for a file that its load keeps out
   * @param read the columns that the statement reads, if the names are all that a feed of 0.4.0 has
   *     had
   */
  record Others(
      List<String> names, boolean areEarlierLoads, BooleanSupplier mustFit, List<String> read) {}

  /**
   * The rows, each with a field for each of the columns.
   *
   * @param wantsAll whether the scan reads all of them, and so may be meant to read any other too
   */
  Lines lines(List<Column> columns, Others others, boolean wantsAll);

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
