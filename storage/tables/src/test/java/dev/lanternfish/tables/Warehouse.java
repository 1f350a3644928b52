package dev.lanternfish.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.connector.SourcePage;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A coordinator and a worker in one, over any store. */
final class Warehouse {
  static final TableName T = new TableName("public", "t");

  final Storage storage;
  final Catalog catalog;
  final Tables tables;

  Warehouse(ObjectStore store) {
    this(store, S3Settings.NONE);
  }

  Warehouse(ObjectStore store, S3Settings s3) {
    this(store, new Storage(store, s3));
  }

  Warehouse(ObjectStore store, Storage storage) {
    this.storage = storage;
    catalog = new Catalog(store);
    tables = new Tables(storage, catalog);
  }

  static TableColumn column(String name, SqlType type) {
    return new TableColumn(name, type, false, null);
  }

  static List<Object> row(Object... values) {
    return Arrays.asList(values);
  }

  static Scan scanAll(ScanSource source, Expr filter) {
    return new Scan(source, IntStream.range(0, source.columns().size()).boxed().toList(), filter);
  }

  static void assertFails(ThrowingCallable action, SqlState state, String... words) {
    assertThatThrownBy(action)
        .hasMessageContainingAll(words)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.state()).isEqualTo(state));
  }

  void commit(Consumer<Transaction> work) {
    try (Transaction transaction = tables.begin()) {
      work.accept(transaction);
      transaction.commit();
    }
  }

  /** Collects as a coordinator that hears from no other. */
  int collect(Instant now) {
    return tables.collectGarbage(now);
  }

  boolean merge(boolean quiet, Predicate<CatalogSnapshot> allowed) {
    return AutomaticMerge.run(
        tables, T, quiet, allowed, tasks -> tasks.stream().map(storage::merge).toList());
  }

  void create(String partitioning, TableColumn... columns) {
    commit(
        transaction ->
            transaction.create(T, List.of(columns), Map.of("partitioning", partitioning)));
  }

  Table table() {
    try (Transaction transaction = tables.begin()) {
      return transaction.table(T).orElseThrow();
    }
  }

  List<WrittenFile> write(Table table, List<? extends List<?>> rows) {
    return write(table.writeTarget(), rows);
  }

  List<WrittenFile> write(WriteTarget target, List<? extends List<?>> rows) {
    try (PageSink sink = storage.sink(target)) {
      List<SqlType> types = target.columns().stream().map(Column::type).toList();
      Lists.partition(rows, 1_000).forEach(part -> sink.append(Values.page(types, part)));
      return sink.finish();
    }
  }

  void insert(Transaction transaction, List<? extends List<?>> rows) {
    transaction.append(T, write(transaction.table(T).orElseThrow(), rows));
  }

  void insert(List<? extends List<?>> rows) {
    commit(transaction -> insert(transaction, rows));
  }

  List<List<Object>> read() {
    return read(table().source());
  }

  List<List<Object>> read(Transaction transaction) {
    return read(transaction.table(T).orElseThrow().source());
  }

  List<List<Object>> read(ScanSource source) {
    return read(scanAll(source, null));
  }

  /** Each split goes through JSON, as it does on its way to a worker. */
  List<List<Object>> read(Scan scan) {
    List<List<Object>> rows = new ArrayList<>();
    for (Split split : storage.splits(scan)) {
      rows.addAll(
          drain(storage.open(scan, Json.read(Json.write(split), Split.class)), scan.types()));
    }
    return rows;
  }

  static List<List<Object>> drain(PageSource source, List<SqlType> types) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (SourcePage page = source.next(); page != null; page = source.next()) {
        rows.addAll(Values.rows(types, page.getPage()));
      }
    }
    return rows;
  }

  ScanSource files(String format, Object path) {
    return storage.files(format, path.toString(), Map.of(), ZoneOffset.UTC);
  }

  ScanSource newestIn(Object folder) {
    return storage.files("iceberg", folder.toString(), Map.of("version", "newest"), ZoneOffset.UTC);
  }
}
