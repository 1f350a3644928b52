package dev.lanternfish.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.LoadRecord;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files of a statement's {@code read_} functions. They are found once, for all its bindings.
 */
public final class FileSources {
  private final StatementScope scope;

  public FileSources(StatementScope scope) {
    this.scope = scope;
  }

  ScanSource all(String format, String path, Map<String, String> options) {
    return pinned(
        format,
        path,
        options,
        zone -> scope.services().storage().files(format, path, options, zone));
  }

  /** Until a file has shown its columns, those of the target stand in. */
  Relation.Table newFiles(
      String format, String path, Map<String, String> options, Relation.@Nullable Table target) {
    ScanSource source =
        pinned(
            format,
            path,
            options,
            zone ->
                scope
                    .services()
                    .storage()
                    .newFiles(format, path, options, zone, recordOf(target))
                    .source());
    List<ColumnDefinition> columns =
        Load.of(source).orElseThrow().columns().stream().map(ColumnDefinition::of).toList();
    if (columns.isEmpty()) {
      if (target == null) {
        throw new SqlException(
            SqlState.UNDEFINED_FILE,
            "no file with rows matches \"" + path + "\", so the new table's columns are unknown");
      }
      columns = target.columns();
    }
    return new Relation.Table(new QualifiedName(null, path), columns, source);
  }

  private LoadRecord recordOf(Relation.@Nullable Table target) {
    if (target == null) {
      return LoadRecord.EMPTY;
    }
    return scope
        .catalog()
        .get(Keyspace.RELATIONS, RelationEntry.key(target.name()))
        .filter(entry -> entry.body() instanceof RelationEntry.Stored)
        .map(entry -> scope.transaction().loadRecord(entry.tableName()))
        .orElseThrow(FileSources::noRecordOutside);
  }

  /** For a write to another system, with whose rows no record of files could commit. */
  public void refuseOnlyNew() {
    if (scope.caller().pinnedFiles().values().stream()
        .anyMatch(source -> Load.of(source).isPresent())) {
      throw noRecordOutside();
    }
  }

  private static SqlException noRecordOutside() {
    return SqlException.unsupported("only_new for a table outside the store");
  }

  /** The calls with {@code only_new} that found files, which the write must record. */
  public List<Load> loads() {
    return scope.caller().pinnedFiles().values().stream()
        .flatMap(source -> Load.of(source).stream())
        .filter(load -> !load.source().files().isEmpty())
        .toList();
  }

  private ScanSource pinned(
      String format, String path, Map<String, String> options, Function<ZoneId, ScanSource> find) {
    return scope
        .caller()
        .pinnedFiles()
        .computeIfAbsent(
            new String(Json.write(List.of(format, path, new TreeMap<>(options))), UTF_8),
            _ -> find.apply(scope.caller().settings().timeZone()));
  }
}
