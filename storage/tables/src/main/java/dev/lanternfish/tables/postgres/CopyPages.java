package dev.lanternfish.tables.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.BinaryFormat;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource.Remote.Snapshot;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.VariableWidthBlockBuilder;
import io.trino.spi.connector.SourcePage;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/**
 * A query's rows, by binary COPY. They are received one page ahead, on virtual threads. A wide row
 * is received only once it is asked for, and the node has room for it.
 *
 * <p>One side of a join may wait for another that needs its connection. So while nobody takes its
 * pages and the server is full, it moves its rows to the disk, and hangs up after the last.
 */
final class CopyPages implements PageSource {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int PAGE_ROWS = 8192;

  /** A signature, flags, and the length of an extension that no server sends. */
  private static final int HEADER_BYTES = 19;

  private static final int TRAILER_BYTES = 2;

  private static final int MOST_ROW_MEGABYTES = 32;
  private static final int MOST_SECONDS_BETWEEN_LOOKS = 16;

  /** An array is copied, and each of its elements becomes an object. */
  private static final long HEAP_PER_ARRAY_BYTE = 6;

  /** In megabytes of wide rows. Each takes a few times its size until its statement has used it. */
  private static final Semaphore ROOM =
      new Semaphore(
          (int) Math.max(MOST_ROW_MEGABYTES, (Runtime.getRuntime().maxMemory() >> 20) / 16));

  private final PostgresSession session;
  private final @Nullable Snapshot snapshot;
  private final String sql;
  private final Scan scan;
  private @Nullable CopyOut copy;
  private final RowBacklog backlog = new RowBacklog();
  private final AtomicLong pagesTaken = new AtomicLong();
  private volatile boolean ended;

  /** What follows the backlog's rows, if they could not be read to the end. */
  private @Nullable SqlException failure;

  /** The room that the next row needs, if it is wide. */
  private int announced;

  /** Whether the page that is being received is awaited. */
  private volatile boolean asked;

  /** Completing it gives back the room of the last wide row. */
  private volatile CompletableFuture<Boolean> room = new CompletableFuture<>();

  private volatile CompletableFuture<List<ByteBuffer>> received;

  CopyPages(PostgresSession session, @Nullable Snapshot snapshot, String sql, Scan scan) {
    this.session = session;
    this.snapshot = snapshot;
    this.sql = sql;
    this.scan = scan;
    received = receiveSoon();
    if (snapshot != null && snapshot.shared()) {
      Thread.startVirtualThread(this::makeWayWhenIdle);
    }
  }

  private CompletableFuture<List<ByteBuffer>> receiveSoon() {
    return CompletableFuture.supplyAsync(this::nextRows, Thread::startVirtualThread);
  }

  private synchronized List<ByteBuffer> nextRows() {
    try {
      int waiting = backlog.nextBytes();
      if (waiting > 0) {
        if (waiting >> 20 > 0) {
          awaitRoom(Math.min(waiting >> 20, MOST_ROW_MEGABYTES), () -> asked);
        }
        return backlog.take();
      }
      if (failure != null) {
        throw failure;
      }
      return receive(() -> asked);
    } catch (SQLException e) {
      throw session.failure(e);
    }
  }

  private void makeWayWhenIdle() {
    try {
      for (int seconds = 1; !ended; ) {
        long taken = pagesTaken.get();
        session.pause(Duration.ofSeconds(seconds));
        BooleanSupplier idle =
            () -> !ended && pagesTaken.get() == taken && received.state() == Future.State.SUCCESS;
        if (idle.getAsBoolean() && session.isServerFull()) {
          while (idle.getAsBoolean() && backlog.hasRoom()) {
            setPageAside();
          }
        }
        seconds = idle.getAsBoolean() ? Math.min(2 * seconds, MOST_SECONDS_BETWEEN_LOOKS) : 1;
      }
    } catch (SQLException _) {
      // It has been closed.
    }
  }

  private synchronized void setPageAside() {
    try {
      List<ByteBuffer> rows = receive(() -> true);
      if (!rows.isEmpty()) {
        backlog.add(rows);
      }
    } catch (SQLException | RuntimeException | OutOfMemoryError e) {
      failure = e instanceof SQLException sent ? session.failure(sent) : SqlException.from(e);
      ended = true;
      session.disconnect();
    }
    room.complete(true);
  }

  /** The server sends a message for each row. Empty at the end. */
  private List<ByteBuffer> receive(BooleanSupplier wanted) throws SQLException {
    int header = 0;
    if (copy == null) {
      begin();
      copy = session.copy(sql);
      header = HEADER_BYTES;
    }
    List<ByteBuffer> rows = new ArrayList<>();
    for (int bytes = 0; !ended && bytes < PAGE_BYTES && rows.size() < PAGE_ROWS; header = 0) {
      if (announced > 0) {
        if (!rows.isEmpty()) {
          break;
        }
        awaitRoom(announced, wanted);
        announced = 0;
      }
      byte[] message = session.read(copy);
      if (message == null) {
        ended = true;
        if (snapshot != null && snapshot.checked()) {
          new SnapshotCheck(session).requireTablesUnchanged();
        }
        session.disconnect();
      } else if (message.length - header > TRAILER_BYTES) {
        // A row begins with its number of values, and the length of the first.
        ByteBuffer row = ByteBuffer.wrap(message).position(header + Short.BYTES + Integer.BYTES);
        int wholeMegabytes = row.getInt();
        if (wholeMegabytes > 0) {
          announced = wholeMegabytes + 1;
        } else {
          rows.add(row);
          bytes += message.length;
        }
      }
    }
    return rows;
  }

  private void awaitRoom(int megabytes, BooleanSupplier wanted) throws SQLException {
    if (megabytes > MOST_ROW_MEGABYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of \"%s\" is longer than %d MB"
              .formatted(scan.source().name(), MOST_ROW_MEGABYTES));
    }
    while (!wanted.getAsBoolean() || !ROOM.tryAcquire(megabytes)) {
      session.pause(Duration.ofMillis(5));
    }
    // A stalled server or an idle client must not keep the room from others.
    room = new CompletableFuture<Boolean>().completeOnTimeout(true, 10, TimeUnit.SECONDS);
    var _ = room.thenRun(() -> ROOM.release(megabytes));
  }

  /** The exporter cannot lock the tables that a view's or a policy's functions read. */
  private void begin() throws SQLException {
    session.begin(snapshot == null ? null : snapshot.id());
    if (snapshot != null && snapshot.checked()) {
      var check = new SnapshotCheck(session);
      if (check.isInDoubt()) {
        // One row locks those tables, so that a change is found before any row is handed on.
        var _ = session.hasRows("SELECT part IS NULL FROM (%s) part LIMIT 1".formatted(sql));
        check.requireTablesUnchanged();
      }
    }
  }

  @Override
  public CompletableFuture<?> ready() {
    asked = true;
    return received.exceptionally(_ -> List.of());
  }

  @Override
  public boolean isRepeatable() {
    return false;
  }

  @Override
  public @Nullable SourcePage next() {
    asked = true;
    List<ByteBuffer> rows = awaitRows();
    if (rows.isEmpty()) {
      return null;
    }
    asked = false;
    pagesTaken.incrementAndGet();
    received = receiveSoon();
    Block[] blocks = new Block[scan.columns().size()];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = decode(scan.source().columns().get(scan.columns().get(i)), rows);
    }
    room.complete(true);
    return SourcePage.create(new Page(rows.size(), blocks));
  }

  /** Only the planner's samples wait here. */
  private List<ByteBuffer> awaitRows() {
    while (true) {
      try {
        return requireNonNull(
            Uninterruptibles.getUninterruptibly(received, Duration.ofMillis(100)));
      } catch (TimeoutException _) {
        CancellationCheck.spend(0);
      } catch (ExecutionException e) {
        throw SqlException.from(e);
      }
    }
  }

  /** Takes the next value of each row. */
  @SuppressWarnings("ByteBufferBackingArray") // No buffer is a slice.
  private Block decode(Column column, List<ByteBuffer> rows) {
    SqlType type = column.type();
    BlockBuilder out =
        type.layout() == Layout.BYTES
            ? new VariableWidthBlockBuilder(null, rows.size(), bytesOfNextValues(rows))
            : type.blockType().createBlockBuilder(null, rows.size());
    try (var step = new LargeStep()) {
      if (type.layout() == Layout.ARRAY) {
        step.expect(HEAP_PER_ARRAY_BYTE * bytesOfNextValues(rows));
      }
      for (ByteBuffer row : rows) {
        int length = row.getInt();
        if (length < 0) {
          out.appendNull();
          continue;
        }
        int start = row.position();
        row.position(start + length);
        switch (type.kind()) {
          // The server has checked these, and holds them as we do.
          case TEXT, VARCHAR, CHAR, JSON, BYTEA ->
              ((VariableWidthBlockBuilder) out).writeEntry(row.array(), start, length);
          default ->
              Values.write(
                  type,
                  out,
                  BinaryFormat.decode(
                      type, Arrays.copyOfRange(row.array(), start, start + length)));
        }
      }
    } catch (SqlException e) {
      CancellationCheck.spend(0);
      throw new SqlException(
          e.state(),
          "could not read column \"%s\" of \"%s\": %s"
              .formatted(column.name(), scan.source().name(), e.getMessage()),
          e);
    }
    return out.build();
  }

  private static int bytesOfNextValues(List<ByteBuffer> rows) {
    int bytes = 0;
    for (ByteBuffer row : rows) {
      bytes += Math.max(0, row.getInt(row.position()));
    }
    return bytes;
  }

  @Override
  public void close() {
    session.close();
    var _ = received.whenComplete((_, _) -> room.complete(true));
  }
}
