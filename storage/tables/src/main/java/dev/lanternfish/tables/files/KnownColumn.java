package dev.lanternfish.tables.files;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.lanternfish.core.type.SqlType;

/**
 * A column that a table's loads have seen. Each of its types is unknown until it has had a value.
 *
 * @param written its name in the files, which may be too long for SQL
 * @param guessed its type in CSV, JSON and folders' names
 * @param declared its type in Parquet. It is kept apart, since a guess says nothing about a schema.
 * @param inPath whether folders' names gave it last, even if the rows repeated it
 */
@JsonIgnoreProperties("inherited") // Stored by 0.6.0.
public record KnownColumn(
    String name, String written, SqlType guessed, SqlType declared, boolean inPath) {
  /** A column that no load has seen. */
  public static KnownColumn named(String name) {
    return new KnownColumn(name, name, SqlType.UNKNOWN, SqlType.UNKNOWN, false);
  }
}
