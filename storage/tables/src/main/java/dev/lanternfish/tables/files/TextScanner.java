package dev.lanternfish.tables.files;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.TextOptions;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Scans of read_csv and read_json. A large file of plain text is read in ranges. */
public final class TextScanner implements Scanner {

  private static final long LEAST_RANGE_BYTES = 32 << 20;
  private static final long MOST_RANGE_BYTES = 256 << 20;
  private static final int WANTED_RANGES = 64;

  /** Others are likely to be packed, and all but their first range would be empty. */
  private static final Pattern PLAIN_NAME =
      Pattern.compile("(?i)\\.(csv|tsv|txt|json|jsonl|ndjson)$");

  /**
   * Under these, what a line means depends on lines far from it, or a byte may be half a character.
   */
  private static final List<String> WHOLE_FILE_OPTIONS =
      List.of("skip", "footer", "escape", "encoding", JsonEnvelope.RECORDS);

  private static final int GUESSED_ROW_BYTES = 200;

  private final Locations locations;

  public TextScanner(Locations locations) {
    this.locations = locations;
  }

  /** Finds the files, and their columns from the first rows. */
  public ScanSource.Files describe(
      ScanSource.Format format,
      String path,
      List<ScanSource.File> files,
      TextOptions options,
      Interpretation kept,
      KnownColumns known) {
    if (format == ScanSource.Format.CSV) {
      FileColumns.allowOnly(
          options,
          "header",
          "delimiter",
          "quote",
          "escape",
          "footer",
          "sheet",
          "decimal",
          "skip",
          "spaces",
          "empty_rows",
          "repeated_header",
          "encoding",
          "sample_rows");
    } else {
      FileColumns.allowOnly(options, JsonEnvelope.RECORDS, "encoding", "sample_rows");
    }

    try {
      return new TextSampling(locations, format, kept.settle(options), kept, known)
          .describe(path, files);
    } catch (JsonEnvelope.Found envelope) {
      return new TextSampling(locations, format, envelope.addTo(options), kept, known)
          .describe(path, files);
    }
  }

  @Override
  public List<Split> splits(Scan scan) {
    ScanSource.Files source = (ScanSource.Files) scan.source();
    boolean divisible = WHOLE_FILE_OPTIONS.stream().noneMatch(source.options()::containsKey);
    List<Split> splits = new ArrayList<>();
    int own = PathColumns.ownColumns(source);
    for (ScanSource.File file : source.files()) {
      if (!PathColumns.mayMatch(scan, PathColumns.values(scan, file, i -> i >= own))) {
        continue;
      }
      long most =
          divisible && PLAIN_NAME.matcher(file.uri()).find()
              ? Math.clamp(file.bytes() / WANTED_RANGES, LEAST_RANGE_BYTES, MOST_RANGE_BYTES)
              : Long.MAX_VALUE;
      long ranges = Math.max(1, Math.ceilDiv(file.bytes(), most));
      long step = Math.ceilDiv(file.bytes(), ranges);
      for (long range = 0; range < ranges; range++) {
        long length = Math.min(step, file.bytes() - range * step);
        splits.add(
            new Split(file, range * step, length, 1 + length / GUESSED_ROW_BYTES, List.of()));
      }
    }
    return splits;
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return new TableStatistics(splits(scan).stream().mapToLong(Split::rows).sum(), Map.of());
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    return NumberedLines.addTo(scan, split, own -> read(own, split));
  }

  private PageSource read(Scan scan, Split split) {
    ScanSource.Files source = (ScanSource.Files) scan.source();
    TextReading reading = new TextReading(scan, FileColumns.options(source));
    return split.length() == split.file().bytes()
        ? reading.whole(split.file(), stream(split.file()))
        : new TextRange(locations.resolve(split.file()), split, reading);
  }

  private InputStream stream(ScanSource.File file) {
    return locations.resolve(file).stream(file.bytes());
  }
}
