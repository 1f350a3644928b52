package dev.lanternfish.engine.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.BinaryCopy;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.JsonLines;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The format that a COPY's options, or else its file's name, choose. */
record CopyOptions(Map<String, String> options, String defaultFormat, ZoneId zone) {
  static CopyOptions of(UtilityStatement.CopyFrom copy, StatementScope scope) {
    return new CopyOptions(
        copy.options(),
        isNamed(copy.path(), "parquet") ? "parquet" : "text",
        scope.caller().settings().timeZone());
  }

  static CopyOptions of(UtilityStatement.CopyTo copy, StatementScope scope) {
    return new CopyOptions(
        copy.options(),
        isNamed(copy.path(), "parquet")
            ? "parquet"
            : isNamed(copy.path(), "jsonl") || isNamed(copy.path(), "ndjson") ? "json" : "text",
        scope.caller().settings().timeZone());
  }

  private static boolean isNamed(@Nullable String path, String extension) {
    return path != null && path.toLowerCase(Locale.ROOT).endsWith("." + extension);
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
    String format = options.getOrDefault("format", defaultFormat).toLowerCase(Locale.ROOT);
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
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "COPY does not load %s; use INSERT INTO ... SELECT * FROM read_%s(...)"
            .formatted(format, format.toLowerCase(Locale.ROOT)));
  }

  Encoding encoding() {
    return switch (family()) {
      case DELIMITED -> new CopyLines(CopyFormat.of(options, zone)::writer)::write;
      case BINARY -> BinaryCopy::write;
      case JSON -> new CopyLines(columns -> new JsonLines(columns, zone))::write;
      case PARQUET -> DecimalExport::write;
    };
  }
}
