package dev.lanternfish.scheduler.statement;

import dev.lanternfish.exec.exchange.PageQueue;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.RemoteSource;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The rows between an attempt's root and its client. If they may be many, their room is set aside
 * at admission, or a crowd of clients that never read would all be admitted before any held a row.
 */
final class ResultBuffers implements AutoCloseable {
  private static final long QUEUE_BYTES = 256 << 10;

  /** A page that the coordinator makes itself. Those from workers are cut to their windows. */
  private static final long OWN_PAGE_BYTES = 1 << 20;

  private static final long MOST_HELD_BYTES = 16 << 20;

  /** Results get wide windows only while the coordinator's pool is emptier than this. */
  private static final double ROOMY_SHARE = 0.25;

  final PageQueue queue;

  /** Whether the senders to the coordinator must have narrow windows. */
  final boolean narrow;

  private final TaskMemory memory;
  private final Reservation lastPage;
  private final Reservation heldPages;
  private final Deque<Page> held = new ArrayDeque<>();
  private long heldRows;
  private long heldBytes;
  private final long minimumBytes;

  ResultBuffers(ScheduledStatement statement, Reserve reserve) {
    memory =
        statement
            .node
            .memory()
            .account(
                statement.context.id(), statement.context.user(), statement.callsModels(), reserve);
    boolean few = statement.returnsFewRows();
    memory.watchClient(statement::isIdle, few);
    narrow = !few && statement.node.memory().usedBytes() > memory.poolBytes() * ROOMY_SHARE;
    long pageBytes = few || !makesPages(statement.plan.root()) ? 0 : OWN_PAGE_BYTES;
    long queueBytes = few ? 0 : Math.max(QUEUE_BYTES, pageBytes);
    long windowBytes = few || narrow || statement.isPaced() ? 0 : TaskLayout.READER_WINDOW_BYTES;
    queue = new PageQueue(memory.reserve(queueBytes), QUEUE_BYTES, 1);
    lastPage = memory.reserve(pageBytes);
    heldPages = memory.reserve(0);
    minimumBytes = queueBytes + pageBytes + windowBytes;
  }

  private static boolean makesPages(Fragment root) {
    return root.has(Generate.class)
        || root.remoteSources().stream()
            .map(RemoteSource::mergeKeys)
            .anyMatch(keys -> !keys.isEmpty());
  }

  boolean tryAdmit() {
    return minimumBytes == 0 || memory.tryAdmit(minimumBytes);
  }

  /** Keeps a page from the queue for the reader. */
  void hold(Page page) {
    held.add(page);
    heldRows += page.getPositionCount();
    heldBytes += page.getRetainedSizeInBytes();
  }

  /** Whether the pages that are held are few, and the node has room for them. */
  boolean mayGoOnHolding() {
    return heldRows <= Reserves.FEW_RESULT_ROWS
        && heldBytes <= MOST_HELD_BYTES
        && heldPages.tryResize(heldBytes);
  }

  boolean hasPages() {
    return !held.isEmpty();
  }

  long heldRows() {
    return heldRows;
  }

  /** The oldest page that is held. It counts until the next, since the reader keeps it so long. */
  Page take() {
    Page page = held.remove();
    heldRows -= page.getPositionCount();
    heldBytes = held.isEmpty() ? 0 : Math.max(0, heldBytes - page.getRetainedSizeInBytes());
    heldPages.forceResize(heldBytes);
    lastPage.forceResize(page.getSizeInBytes());
    return page;
  }

  long bytes() {
    return memory.bytes();
  }

  @Override
  public void close() {
    // The account first, since it may never have been admitted with the queue's minimum.
    memory.close();
    queue.finishReader();
  }
}
