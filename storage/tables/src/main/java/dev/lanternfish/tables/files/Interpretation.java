package dev.lanternfish.tables.files;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.text.TextOptions;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a reader chose by itself, from the files of one day. A view keeps it, so that its rows and
 * columns mean the same over later files.
 *
 * @param records the array that was taken for the rows of JSON, if one was
 * @param longNames by column, the files' names that are too long for SQL
 */
public record Interpretation(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String records,
    Map<String, String> longNames) {
  public static final Interpretation PLAIN = new Interpretation(null, Map.of());

  public Interpretation {
    longNames = new TreeMap<>(longNames);
  }

  public static Interpretation of(ScanSource source) {
    return source instanceof ScanSource.Files files
        ? new Interpretation(JsonEnvelope.foundIn(files), FileNaming.longNames(files))
        : PLAIN;
  }

  /** The options of a call, with what the earlier files have settled. */
  TextOptions settle(TextOptions options) {
    return records == null || options.has(JsonEnvelope.RECORDS)
        ? options
        : JsonEnvelope.withFound(options, records);
  }

  /** Fails if an object that was a row has since been taken apart. */
  public void requireSameRowsIn(ScanSource source) {
    if (records == null && of(source).records != null) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a view reads each object of \"%s\" as a row, and one is now too long for that; make the view again with the option records"
              .formatted(source.name()));
    }
  }
}
