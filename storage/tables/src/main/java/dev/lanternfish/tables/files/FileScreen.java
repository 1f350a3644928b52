package dev.lanternfish.tables.files;

import static dev.lanternfish.tables.files.TextReading.naming;

import com.google.common.base.Throwables;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowSelection;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.unpack.Unpacking;
import io.trino.spi.connector.SourcePage;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a file to its end, to see whether it is well formed. */
public final class FileScreen {
  /** The Parquet reader gives these for a file's own bytes. */
  private static final Set<SqlState> OF_PARQUET =
      Set.of(SqlState.DATA_CORRUPTED, SqlState.CHARACTER_NOT_IN_REPERTOIRE);

  /**
   * What a failed download leaves may be well-formed CSV, but no header begins so. One may have
   * names in brackets, which a delimiter follows and no tag closes.
   */
  private static final Pattern DOCUMENT =
      Pattern.compile(
          """
          \\s*+(?:
            <[!?] | <html[\\s>]
            | <(\\w++)[^>]*+>(?!\\h*[,;|\\t])(?:\\s*+<|.*</\\1)
            | (?:\\[\\s*+)?\\{\\s*+"
          )""",
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final int HEAD_BYTES = 16 << 10;

  private final Locations locations;
  private final ParquetFiles parquet;

  public FileScreen(Locations locations, ParquetFiles parquet) {
    this.locations = locations;
    this.parquet = parquet;
  }

  /**
   * What is malformed in a file, if anything is. A doubt, a limit or a missing feature ends the
   * look with no verdict, and is for the load itself to report.
   *
   * @param knownNames see {@link TextFile#verify}
   * @throws SqlException for any other failure, such as the store's or the heap's
   */
  public Optional<SqlException> fault(
      ScanSource.Format format, ScanSource.File file, TextOptions options, Set<String> knownNames) {
    try {
      if (format == ScanSource.Format.PARQUET) {
        readParquet(file);
      } else {
        readText(format, file, options, knownNames);
      }
      return Optional.empty();
    } catch (SqlException e) {
      if (isOwnFault(format, e)) {
        return Optional.of(e);
      }
      if (e instanceof StoreException || !e.state().code().matches("(0A|22|54).*")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static boolean isOwnFault(ScanSource.Format format, SqlException e) {
    List<Throwable> causes = Throwables.getCausalChain(e);
    return causes.stream().noneMatch(Error.class::isInstance)
        && (format == ScanSource.Format.PARQUET
            ? OF_PARQUET.contains(e.state())
            : causes.stream().anyMatch(MalformedFile.class::isInstance)
                && causes.stream().noneMatch(StoreException.class::isInstance));
  }

  private void readText(
      ScanSource.Format format, ScanSource.File file, TextOptions options, Set<String> knownNames) {
    try (InputStream input = locations.resolve(file).stream(file.bytes())) {
      Iterator<Unpacking.Part> parts = naming(file, "", () -> Unpacking.parts(input, options));
      while (naming(file, "", parts::hasNext)) {
        Unpacking.Part part = parts.next();
        try (InputStream text = new BufferedInputStream(part.text())) {
          var _ = naming(file, part.name(), () -> verify(format, text, options, knownNames));
        }
      }
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  private static long verify(
      ScanSource.Format format, InputStream text, TextOptions options, Set<String> knownNames) {
    try {
      text.mark(HEAD_BYTES);
      var head = new ByteArrayInputStream(text.readNBytes(HEAD_BYTES));
      text.reset();
      if (format == ScanSource.Format.CSV
          && options.flag("header", true)
          && DOCUMENT.matcher(options.decode(head).readAllAsString()).lookingAt()) {
        throw MalformedFile.at(
            1, "this is an HTML, XML or JSON document, such as a server's error page");
      }
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
    return TextFile.of(format, text, options).verify(knownNames);
  }

  /** A column at a time, which takes least memory. */
  private void readParquet(ScanSource.File file) {
    Footer footer = parquet.footer(file);
    footer.sqlColumns().forEach(column -> footer.requireUnique(column.name(), file.uri()));
    TableSchema schema = TableSchema.ofColumns(footer.sqlColumns());
    List<RowSelection> rows = RowSelection.all(footer.rowGroups());
    for (FileColumn column : FileColumn.locate(schema, field -> footer.byName(field.name()))) {
      try (PageSource pages = parquet.read(file, rows, List.of(column), Loss.ALLOWED)) {
        while (pages.next() instanceof SourcePage page) {
          CancellationCheck.spend(page.getPage().getSizeInBytes());
        }
      }
    }
  }
}
