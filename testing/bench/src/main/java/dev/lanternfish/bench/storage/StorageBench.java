package dev.lanternfish.bench.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.tickets.Ticket;
import dev.lanternfish.cli.tickets.TicketFiles;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.CopyWriter;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "storage",
    description = "Time commits, split planning, Parquet and CSV in one process.")
public final class StorageBench implements Callable<Integer> {
  private static final int ROUNDS = 5;
  private static final int TICKETS = 500_000;
  private static final int FILES = 10_000;
  private static final int COMMITS = 256;
  private static final List<Column> IDS = List.of(new Column("id", SqlType.BIGINT));

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("lanternfish-storage");
    ObjectStore store = new DirectoryStore(directory);
    try (Storage storage = new Storage(store, S3Settings.NONE)) {
      Node node = new Node(storage, new Tables(storage, new Catalog(store)));
      for (int writers : List.of(1, 32)) {
        time(
            COMMITS + " one-row inserts, " + writers + " at a time",
            COMMITS,
            () -> insert(node, writers));
      }
      plan(node);
      readAndWrite(node, directory.resolve("tickets"));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private static long insert(Node node, int writers) {
    TableName table = node.create(IDS, Map.of());
    try (ExecutorService threads = Executors.newFixedThreadPool(writers)) {
      LongStream.range(0, COMMITS)
          .forEach(id -> threads.execute(() -> node.append(table, List.of(ids(id, id + 1)))));
    }
    return node.rows(table);
  }

  private static void plan(Node node) {
    TableName table = node.create(IDS, Map.of("partitioning", "id"));
    for (long first = 0; first < FILES; first += FILES / 20) {
      node.append(table, List.of(ids(first, first + FILES / 20)));
    }
    Expr few =
        new Expr.Call(
            "<",
            List.of(new Expr.ColumnRef(0, SqlType.BIGINT), new Expr.Constant(SqlType.BIGINT, 400L)),
            SqlType.BOOLEAN);
    time(
        "plan all of " + FILES + " files",
        FILES,
        () -> node.storage.splits(node.scan(table, null)).size());
    time(
        "plan 400 of " + FILES + " files",
        400,
        () -> node.storage.splits(node.scan(table, few)).size());
  }

  private static void readAndWrite(Node node, Path directory) {
    TicketFiles.of(Tickets.of(TICKETS, 1, 12, Tickets.Placement.NATURAL))
        .write(new DirectoryStore(directory), 0, 1);
    List<Page> pages = new ArrayList<>();
    node.read(
        all(node.storage.files("parquet", directory.toString(), Map.of(), ZoneOffset.UTC), null),
        pages::add);
    List<TableName> written = new ArrayList<>();
    time(
        "write " + TICKETS + " tickets by month",
        TICKETS,
        () -> {
          written.add(node.create(Ticket.COLUMNS, Map.of("partitioning", "month(created_at)")));
          node.append(written.getLast(), pages);
          return node.rows(written.getLast());
        });
    Scan scan = node.scan(written.getLast(), null);
    time("scan them", TICKETS, () -> node.read(scan, _ -> {}));
    for (String name : List.of("csv", "text")) {
      CopyFormat format = CopyFormat.of(Map.of("format", name), ZoneOffset.UTC);
      CopyWriter writer = format.writer(Ticket.COLUMNS);
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      pages.forEach(
          page ->
              IntStream.range(0, page.getPositionCount())
                  .forEach(row -> out.writeBytes(writer.line(page, row))));
      byte[] text = out.toByteArray();
      time(
          "parse them as " + name + ", " + text.length / 1_000_000 + " MB",
          TICKETS,
          () ->
              drain(
                  format.reader(new ByteArrayInputStream(text), TableColumn.of(Ticket.COLUMNS)),
                  _ -> {}));
    }
  }

  private static Page ids(long from, long to) {
    return new Page(Values.block(SqlType.BIGINT, LongStream.range(from, to).boxed().toList()));
  }

  private static Scan all(ScanSource source, @Nullable Expr filter) {
    return new Scan(source, IntStream.range(0, source.columns().size()).boxed().toList(), filter);
  }

  private static long drain(PageSource pages, Consumer<Page> to) {
    try (pages) {
      long rows = 0;
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        to.accept(page.getPage());
        rows += page.getPositionCount();
      }
      return rows;
    }
  }

  private static void time(String name, long expected, LongSupplier work) {
    long[] millis = new long[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      long actual = work.getAsLong();
      millis[round] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
      if (actual != expected) {
        throw new IllegalStateException(name + ": counted " + actual + ", not " + expected);
      }
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-40s median %5d ms (%d to %d)%n",
        name, millis[ROUNDS / 2], millis[0], millis[ROUNDS - 1]);
  }

  private record Node(Storage storage, Tables tables) {
    TableName create(List<Column> columns, Map<String, String> options) {
      TableName name = new TableName("public", UUID.randomUUID().toString());
      try (Transaction transaction = tables.begin()) {
        transaction.create(name, columns.stream().map(TableColumn::of).toList(), options);
        transaction.commit();
      }
      return name;
    }

    void append(TableName name, List<Page> pages) {
      try (Transaction transaction = tables.begin();
          PageSink sink = storage.sink(transaction.table(name).orElseThrow().writeTarget())) {
        pages.forEach(sink::append);
        transaction.append(name, sink.finish());
        transaction.commit();
      }
    }

    long rows(TableName name) {
      return table(name).rows();
    }

    Scan scan(TableName name, @Nullable Expr filter) {
      return all(table(name).source(), filter);
    }

    long read(Scan scan, Consumer<Page> to) {
      return storage.splits(scan).stream()
          .mapToLong(split -> drain(storage.open(scan, split), to))
          .sum();
    }

    private Table table(TableName name) {
      try (Transaction transaction = tables.begin()) {
        return transaction.table(name).orElseThrow();
      }
    }
  }
}
