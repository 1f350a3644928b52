package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tables that a write needs on its way, among its target's files. Closing rolls them back, but
 * their files can be read until the transaction ends.
 */
public final class ScratchTables implements AutoCloseable {
  private record KeptFile(long rows, String description) {}

  private interface Maker {
    Table make(Transaction tables, TableName name, List<TableColumn> columns);
  }

  private final SqlTransaction work;
  private final SqlTransaction.Mark before;
  private final Transaction staged;
  private final Maker maker;

  /**
   * @param target null if it lies outside the store. Each table then gets a folder of its own.
   */
  public ScratchTables(StatementScope scope, @Nullable Table target) {
    this(
        scope,
        (tables, name, columns) ->
            target == null
                ? tables.create(name, columns, Map.of())
                : tables.createScratch(target, name, columns));
  }

  /** In a folder that the caller must delete. */
  static ScratchTables in(StatementScope scope, String location) {
    return new ScratchTables(
        scope, (tables, name, columns) -> tables.createScratch(location, name, columns));
  }

  private ScratchTables(StatementScope scope, Maker maker) {
    work = scope.transaction();
    before = work.mark();
    staged = work.changeTables();
    this.maker = maker;
  }

  public Table create(String name, List<Column> columns) {
    return maker.make(
        staged, new TableName(TableName.SCRATCH_SCHEMA, name), TableColumn.of(columns));
  }

  /** A table with a column for each value. */
  public Table createFor(String name, List<Term> values) {
    return create(
        name,
        IntStream.range(0, values.size())
            .mapToObj(i -> new Column("column" + i, values.get(i).type()))
            .toList());
  }

  /** Returns the number of rows. */
  public long append(StatementScope scope, Table table, Query query) {
    List<WrittenFile> files = new Queries(scope).write(query, table, Map.of());
    staged.append(table.name(), files);
    return files.stream().mapToLong(WrittenFile::rows).sum();
  }

  /**
   * Stores the rows of a query that only does bookkeeping. Empty if there are none. Each run of a
   * job gets the same files, so that the pieces which read them still count.
   *
   * @param version stands for all that decides the rows
   */
  Optional<ScanSource> store(StatementScope scope, String name, String version, Query query) {
    Table table = createFor(name, query.outputs());
    List<WrittenFile> files =
        inEachRun(
            scope.caller()::once,
            name + version,
            () -> new Queries(scope).writeAside(query, table.writeTarget()));
    staged.append(table.name(), files);
    return files.isEmpty() ? Optional.empty() : Optional.of(current(table).source());
  }

  /** As {@link #store}, for rows that no piece reads. */
  Optional<ScanSource> storeForThisRun(StatementScope scope, String name, Query query) {
    Table table = createFor(name, query.outputs());
    List<WrittenFile> files = new Queries(scope).writeAside(query, table.writeTarget());
    return files.isEmpty() ? Optional.empty() : Optional.of(withOnly(table, files));
  }

  /**
   * Gives each run of a job the files that its first wrote.
   *
   * @param once as {@link Caller#once}
   */
  static List<WrittenFile> inEachRun(
      BiFunction<String, Supplier<byte[]>, byte[]> once,
      String name,
      Supplier<List<WrittenFile>> write) {
    Supplier<byte[]> first =
        () ->
            Json.write(
                write.get().stream()
                    .map(file -> new KeptFile(file.rows(), file.description().toStringUtf8()))
                    .toList());
    return Stream.of(Json.read(once.apply(name, first), KeptFile[].class))
        .map(file -> new WrittenFile(file.rows, Slices.utf8Slice(file.description)))
        .toList();
  }

  /** A version of any table that has just these files, for reading them. */
  ScanSource withOnly(Table table, List<WrittenFile> files) {
    staged.replace(table.name(), table.files(), files);
    return current(table).source();
  }

  /** The table with all that has been appended. */
  public Table current(Table table) {
    return staged.table(table.name()).orElseThrow();
  }

  @Override
  public void close() {
    work.rollbackTo(before);
  }
}
