package dev.lanternfish.engine.copy;

import com.google.common.base.Strings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.BinaryCopy;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.FileEnding;
import dev.lanternfish.tables.copy.FileEnding.Compression;
import dev.lanternfish.tables.copy.JsonLines;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The format and compression that a COPY's options, or else its file's name, choose. */
record CopyOptions(Map<String, String> options, FileEnding ending, ZoneId zone) {
  /** Readers take a file with one of these endings for a container that COPY does not write. */
  private static final Set<String> NOT_WRITTEN =
      Set.of(
          "xlsx", "xlsm", "xlsb", "xls", "ods", "docx", "pdf", "avro", "orc", "arrow", "feather",
          "sqlite", "duckdb", "zip", "7z", "rar", "tar", "tgz", "gz", "gzip", "zst", "zstd", "bz2",
          "xz", "lz4", "lzo", "br", "snappy");

  /** A query may build such a document itself, so only FORMAT can say what is meant. */
  private static final Set<String> DOCUMENTS = Set.of("json", "xml", "html", "yaml", "yml");

  static CopyOptions of(UtilityStatement.CopyFrom copy, StatementScope scope) {
    FileEnding ending = FileEnding.of(Strings.nullToEmpty(copy.path()));
    Map<String, String> options = new HashMap<>(copy.options());
    if (!options.containsKey("format") && ending.extension().equals("csv")) {
      // A file of tabs under this name is in the text format, whose escapes CSV would misread.
      options.putIfAbsent("delimiter", ",");
    }
    return withFormat(options, ending, scope);
  }

  static CopyOptions of(UtilityStatement.CopyTo copy, StatementScope scope) {
    FileEnding ending = FileEnding.of(Strings.nullToEmpty(copy.path()));
    if (NOT_WRITTEN.contains(ending.extension())) {
      throw refusal(
          "COPY does not write .%s files; end the path in .csv, .jsonl or .parquet, and add .gz or .zst to compress the first two"
              .formatted(ending.extension()));
    }
    if (DOCUMENTS.contains(ending.extension()) && !copy.options().containsKey("format")) {
      throw refusal(
          "a path that ends in .%s does not say which format COPY is to write; give FORMAT json for an object on each line, or FORMAT text or csv"
              .formatted(ending.extension()));
    }
    CopyOptions chosen = withFormat(copy.options(), ending, scope);
    if (chosen.family() == Family.PARQUET && ending.compression() != Compression.NONE) {
      throw refusal("a Parquet file is compressed inside; end the path in .parquet");
    }
    return chosen;
  }

  private static CopyOptions withFormat(
      Map<String, String> given, FileEnding ending, StatementScope scope) {
    Map<String, String> options = new HashMap<>(given);
    ending.impliedFormat().ifPresent(format -> options.putIfAbsent("format", format));
    return new CopyOptions(options, ending, scope.caller().settings().timeZone());
  }

  private static SqlException refusal(String message) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
  }

  /** Writes a query's rows, and returns their count. */
  interface Encoding {
    long write(List<Column> columns, Iterator<Page> pages, OutputStream out) throws IOException;
  }

  enum Family {
    /** Text or csv, which alone take other options. */
    DELIMITED,
    BINARY,
    JSON,
    PARQUET
  }

  Family family() {
    String format = options.getOrDefault("format", "text").toLowerCase(Locale.ROOT);
    Family family =
        switch (format) {
          case "binary" -> Family.BINARY;
          case "json", "jsonl" -> Family.JSON;
          case "parquet" -> Family.PARQUET;
          default -> Family.DELIMITED;
        };
    if (family != Family.DELIMITED && !Set.of("format").containsAll(options.keySet())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "COPY's " + format + " format takes no other option");
    }
    return family;
  }

  Format wireFormat() {
    return switch (family()) {
      case DELIMITED, JSON -> Format.TEXT;
      case BINARY, PARQUET -> Format.BINARY;
    };
  }

  /** For COPY FROM. Empty for the binary format. */
  Optional<CopyFormat> textFormat() {
    return switch (family()) {
      case DELIMITED -> Optional.of(CopyFormat.of(options, zone));
      case BINARY -> Optional.empty();
      case JSON -> throw notLoaded("JSON");
      case PARQUET -> throw notLoaded("Parquet");
    };
  }

  private static SqlException notLoaded(String format) {
    return refusal(
        "COPY does not load %s; use INSERT INTO ... SELECT * FROM read_%s(...)"
            .formatted(format, format.toLowerCase(Locale.ROOT)));
  }

  Encoding encoding() {
    Encoding plain = uncompressed();
    return (columns, pages, out) -> {
      // After a failure the file is given up, so the stream is not closed, which would write more.
      OutputStream compressed = ending.compression().compress(out);
      long count = plain.write(columns, pages, compressed);
      compressed.close();
      return count;
    };
  }

  private Encoding uncompressed() {
    return switch (family()) {
      case DELIMITED -> new CopyLines(CopyFormat.of(options, zone)::writer)::write;
      case BINARY -> BinaryCopy::write;
      case JSON -> new CopyLines(columns -> new JsonLines(columns, zone))::write;
      case PARQUET -> DecimalExport::write;
    };
  }
}
