package dev.lanternfish.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.io.DiskCache;
import dev.lanternfish.tables.io.RangeCache;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Workers with real links and disks, around one table whose rows are known. */
final class CacheRig implements AutoCloseable {
  private static final TableName NAME = new TableName("public", "t");
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("status", SqlType.TEXT),
          new Column("body", SqlType.TEXT));
  private static final List<SqlType> TYPES = Lists.transform(COLUMNS, Column::type);

  /** Files of several row groups, of several parts, of one part, and smaller than a tail. */
  private static final int[] FILE_ROWS = {60_000, 25_000, 20_000, 6_000, 2_000, 300, 5};

  private static final InMemoryStore STORED = new InMemoryStore();
  private static final Storage COORDINATOR = new Storage(STORED, S3Settings.NONE);
  private static final List<List<Object>> ROWS = new ArrayList<>();
  static final Scan SCAN = load();
  static final List<Split> SPLITS = COORDINATOR.splits(SCAN);

  final List<Worker> workers = new ArrayList<>();
  final AtomicLong reads = new AtomicLong();
  final AtomicLong bytes = new AtomicLong();
  final AtomicLong metadataReads = new AtomicLong();
  private final Transport transport = new Transport("test", 1);

  CacheRig(Path directory, int count, long diskBytes, Duration patience, int budgetBytes)
      throws IOException {
    for (int i = 0; i < count; i++) {
      Path own = Files.createTempDirectory(directory, "worker");
      workers.add(new Worker("worker-" + i, own, diskBytes, patience, budgetBytes));
    }
    workers.forEach(worker -> worker.peers.shareAmong(Lists.transform(workers, Worker::peer)));
  }

  private static Scan load() {
    var tables = new Tables(COORDINATOR, new Catalog(STORED));
    Random random = new Random(1);
    try (Transaction transaction = tables.begin()) {
      transaction.create(NAME, TableColumn.of(COLUMNS), Map.of("partitioning", ""));
      for (int count : FILE_ROWS) {
        int first = ROWS.size();
        for (long id = first; id < first + count; id++) {
          byte[] body = new byte[random.nextInt(300)];
          random.nextBytes(body);
          ROWS.add(List.of(id, "s" + random.nextInt(5), Base64.getEncoder().encodeToString(body)));
        }
        try (PageSink sink =
            COORDINATOR.sink(transaction.table(NAME).orElseThrow().writeTarget())) {
          Lists.partition(ROWS.subList(first, ROWS.size()), 1_000)
              .forEach(some -> sink.append(Values.page(TYPES, some)));
          transaction.append(NAME, sink.finish());
        }
      }
      transaction.commit();
    }
    try (Transaction transaction = tables.begin()) {
      return new Scan(transaction.table(NAME).orElseThrow().source(), List.of(0, 1, 2), null);
    }
  }

  static long tableBytes() {
    return SPLITS.stream().mapToLong(Split::length).sum();
  }

  static String keyOf(Split split) {
    return split.file().uri().substring(STORED.uri("").length());
  }

  final class Worker {
    final Path directory;
    final RpcServer rpc;
    final RangeCache cache;
    final Storage storage;
    final CachePeers peers;

    /** Sees each range that the store is about to give this worker, and may change or delay it. */
    volatile Consumer<byte[]> onRead = _ -> {};

    private boolean killed;

    Worker(String name, Path directory, long diskBytes, Duration patience, int budgetBytes) {
      this.directory = directory;
      rpc = RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "secret"));
      cache = diskBytes == 0 ? RangeCache.NONE : new DiskCache(directory, diskBytes);
      storage = new Storage(new OwnView(), S3Settings.NONE, cache);
      storage.receive(COORDINATOR.schemasOf(List.of(SCAN)));
      peers = new CachePeers(rpc, storage, cache, patience, budgetBytes);
    }

    Peer peer() {
      return rpc.self();
    }

    void scanAll() {
      SPLITS.forEach(this::scan);
    }

    void scan(Split split) {
      check(split, COORDINATOR.positionsIn(split), () -> storage.open(SCAN, split));
    }

    /** Reads a few rows, as a sample or a look-up does. */
    void pick(Split split, Random random, int count) {
      RoaringBitmap all = COORDINATOR.positionsIn(split);
      var picked = new RoaringBitmap();
      random.ints(count, 0, all.getCardinality()).map(all::select).forEach(picked::add);
      check(split, picked, () -> storage.openAt(SCAN, split, picked));
    }

    private void check(Split split, RoaringBitmap positions, Supplier<PageSource> open) {
      var statement =
          new StatementContext(
              UUID.randomUUID().toString(),
              "",
              "user",
              false,
              Instant.EPOCH,
              ZoneOffset.UTC,
              ModelSettings.DEFAULT);
      List<List<Object>> read =
          new Requester(statement, new CompletableFuture<>(), Runnable::run)
              .call(() -> drain(open.get()));
      int first = firstId(split);
      assertThat(read.equals(positions.stream().mapToObj(at -> ROWS.get(first + at)).toList()))
          .as("the rows of %s", split)
          .isTrue();
    }

    void kill() {
      if (!killed) {
        killed = true;
        rpc.close();
        peers.close();
      }
    }

    private final class OwnView extends InMemoryStore {
      @Override
      public boolean isRemote() {
        return true;
      }

      @Override
      public Optional<byte[]> get(String key) {
        metadataReads.incrementAndGet();
        return STORED.get(key);
      }

      @Override
      public Reader open(String key) {
        return new Reader() {
          @Override
          public void readFully(long position, byte[] buffer, int offset, int length) {
            reads.incrementAndGet();
            bytes.addAndGet(length);
            byte[] given = new byte[length];
            STORED.open(key).readFully(position, given, 0, length);
            onRead.accept(given);
            System.arraycopy(given, 0, buffer, offset, length);
          }

          @Override
          public void close() {}
        };
      }
    }
  }

  private static int firstId(Split split) {
    Split whole = Split.whole(split.file(), 1);
    PageSource first = COORDINATOR.openAt(SCAN, whole, RoaringBitmap.bitmapOf(0));
    return Math.toIntExact((Long) drain(first).getFirst().getFirst());
  }

  private static List<List<Object>> drain(PageSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (SourcePage page = source.next(); page != null; page = source.next()) {
        rows.addAll(Values.rows(TYPES, page.getPage()));
      }
    }
    return rows;
  }

  @Override
  public void close() {
    workers.forEach(Worker::kill);
    transport.close();
  }
}
