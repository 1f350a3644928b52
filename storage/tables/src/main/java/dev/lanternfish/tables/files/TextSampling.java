package dev.lanternfish.tables.files;

import static dev.lanternfish.tables.files.TextReading.naming;

import com.google.common.collect.Maps;
import com.google.common.io.CountingInputStream;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import dev.lanternfish.tables.unpack.Unpacking;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the columns of CSV or JSON files. The first rows give their types. The rest is then
 * skimmed, within a budget, for columns that first appear later.
 */
final class TextSampling {
  private static final long SAMPLE_ROWS = 10_000;

  /** Beyond the sample, this many files, evenly spread, add their first rows to it. */
  private static final int LATER_FILES = 32;

  private static final int LATER_ROWS = 1_000;

  /** Every statement waits for the skim, but a load must not get stuck on a late key. */
  private static final long SKIMMED_BYTES = 256L << 20;

  private static final long SKIMMED_BYTES_OF_A_LOAD = 4L << 30;

  /** What opening a file counts for. */
  private static final long LOCAL_FILE_BYTES = 128 << 10;

  private static final long REMOTE_FILE_BYTES = 4 << 20;

  private final Locations locations;
  private final ScanSource.Format format;
  private final TextOptions options;
  private final boolean isLoad;
  private final Map<String, TypeGuess> guesses = new LinkedHashMap<>();
  private final FileColumns columns;
  private int firstWidth;
  private long rowsLeft;
  private long bytesLeft;

  TextSampling(
      Locations locations,
      ScanSource.Format format,
      TextOptions options,
      Interpretation kept,
      KnownColumns known) {
    columns = new FileColumns(options, kept, known);
    this.locations = locations;
    this.format = format;
    this.options = options;
    isLoad = options.flag("only_new", false);
    rowsLeft = Math.max(1, options.count("sample_rows", SAMPLE_ROWS));
    bytesLeft = isLoad ? SKIMMED_BYTES_OF_A_LOAD : SKIMMED_BYTES;
  }

  ScanSource.Files describe(String path, List<ScanSource.File> files) {
    int step = Math.ceilDiv(files.size(), LATER_FILES);
    for (int i = 0; i < files.size(); i++) {
      boolean sampled = rowsLeft > 0 || (files.size() - 1 - i) % step == 0;
      if (sampled || bytesLeft > 0) {
        look(files.get(i), sampled);
      }
    }
    if (bytesLeft <= 0) {
      columns.noteSkippedRecords();
    }
    if (guesses.isEmpty() && !isLoad) {
      throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "\"" + path + "\" has no columns");
    }
    guesses.forEach(columns::addGuessed);
    return columns
        .source(format, path, files)
        .withOption(TextReading.FIRST_WIDTH, String.valueOf(firstWidth));
  }

  private void look(ScanSource.File file, boolean sampled) {
    Location location = locations.resolve(file);
    bytesLeft -= location.isRemote() ? REMOTE_FILE_BYTES : LOCAL_FILE_BYTES;
    boolean skimming = !sampled;
    try (InputStream input = location.stream(file.bytes())) {
      Iterator<Unpacking.Part> parts = naming(file, "", () -> Unpacking.parts(input, options));
      while (naming(file, "", parts::hasNext)) {
        Unpacking.Part part = parts.next();
        skimming = !sampled;
        try (var text = new CountingInputStream(part.text())) {
          TextFile rows = naming(file, part.name(), () -> sample(text, sampled));
          skimming = true;
          rows.skim(guesses, settled(), () -> text.getCount() < bytesLeft, columns::noteRecord);
          bytesLeft -= text.getCount();
        }
      }
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    } catch (SqlException e) {
      // A fault of the file beyond the sample is for the scan to report, which may never get there.
      if (!skimming
          || !e.state().code().matches("(0A|22|54).*|58P01|58030")
          || (e instanceof StoreException store && store.isUnclear())) {
        throw e;
      }
    }
  }

  private TextFile sample(InputStream text, boolean sampled) {
    TextFile file = TextFile.of(format, text, options);
    if (sampled) {
      rowsLeft -= file.sample(guesses, rowsLeft > 0 ? rowsLeft : LATER_ROWS, columns::noteRecord);
      firstWidth = firstWidth == 0 ? guesses.size() : firstWidth;
    }
    return file;
  }

  /** The skim passes over these, and still looks for the first values of an empty column. */
  private Set<String> settled() {
    return Set.copyOf(Maps.filterValues(guesses, TypeGuess::hasValues).keySet());
  }
}
