package dev.lanternfish.scheduler.exchange;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;

import dev.lanternfish.exec.Signal;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sending end of a stream. It stays on one link, and numbers its pages. */
public final class RemoteInlet implements Inlet {
  /** Narrow rows fit a byte bound by the hundred thousand, and each may have cost a call. */
  private static final int WINDOW_PAGES = 8;

  private final long id;
  private final TaskSpec.Target target;
  private final Reservation memory;
  private final Supplier<Link> connect;
  private final ArrayDeque<Slice> unsent = new ArrayDeque<>();
  private final ArrayDeque<Integer> untaken = new ArrayDeque<>();
  private final Signal roomMade = new Signal();
  private final CompletableFuture<Void> delivered = new CompletableFuture<>();
  private @Nullable Link link;
  private CompletableFuture<?> linkAwaited = NOT_BLOCKED;
  private long unsentBytes;
  private long untakenBytes;
  private long sentPages;
  private int writers;
  private boolean endSent;
  private volatile boolean abandoned;

  RemoteInlet(
      long id, TaskSpec.Target target, int writers, Reservation memory, Supplier<Link> connect) {
    this.id = id;
    this.target = target;
    this.writers = writers;
    this.memory = memory;
    this.connect = connect;
  }

  public void open() {
    Link opened = connect.get();
    synchronized (this) {
      link = opened;
      Message.OPEN.send(opened, target.outlet(), id);
    }
    if (opened.closed().isDone()) {
      onClosed(opened);
    }
  }

  /**
   * Completes once the reader has had every page or wants no more, and fails if the link breaks
   * first. Cancelling it drops the stream.
   */
  public CompletableFuture<Void> delivered() {
    return delivered;
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return unsent.isEmpty() ? NOT_BLOCKED : roomMade.next();
  }

  @Override
  public void add(Page page) {
    if (abandoned) {
      return;
    }
    int rows = page.getPositionCount();
    int step = Math.ceilDiv(rows, (int) (1 + 2 * page.getSizeInBytes() / target.windowBytes()));
    List<Slice> parts = new ArrayList<>();
    for (int from = 0; from < rows; from += step) {
      parts.add(PageCodec.encode(page.getRegion(from, Math.min(step, rows - from))));
    }
    synchronized (this) {
      if (!abandoned) {
        unsent.addAll(parts);
        unsentBytes += parts.stream().mapToLong(Slice::length).sum();
        sendWhatFits();
      }
    }
  }

  @Override
  public synchronized void finishWriter() {
    writers--;
    sendWhatFits();
  }

  @Override
  public boolean isAbandoned() {
    return abandoned;
  }

  void onTaken() {
    synchronized (this) {
      untakenBytes -= untaken.remove();
    }
    resume();
  }

  void onReaderClosed() {
    synchronized (this) {
      abandoned = true;
      unsent.clear();
      memory.close();
    }
    roomMade.fire();
    delivered.complete(null);
  }

  private void resume() {
    synchronized (this) {
      sendWhatFits();
      if (!unsent.isEmpty()) {
        return;
      }
    }
    roomMade.fire();
  }

  void onClosed(Link closed) {
    synchronized (this) {
      if (closed != link) {
        return;
      }
    }
    delivered.completeExceptionally(new PeerLostException(target.peer(), "an exchange was cut"));
  }

  private void awaitLink(Link full) {
    if (linkAwaited.isDone()) {
      linkAwaited = full.whenWritable();
      linkAwaited.thenRunAsync(this::resume, Thread::startVirtualThread);
    }
  }

  private void sendWhatFits() {
    if (link == null || abandoned || delivered.isDone()) {
      return;
    }
    while (!unsent.isEmpty()
        && untakenBytes < target.windowBytes()
        && untaken.size() < WINDOW_PAGES) {
      // What a link queues is native memory, and hundreds of windows would be too much of it.
      if (!link.isWritable()) {
        awaitLink(link);
        break;
      }
      Slice page = unsent.remove();
      unsentBytes -= page.length();
      untakenBytes += page.length();
      untaken.add(page.length());
      Message.PAGE.send(link, target.outlet(), id, sentPages++, page);
    }
    memory.forceResize(unsentBytes);
    if (writers == 0 && unsent.isEmpty() && !endSent) {
      endSent = true;
      Message.END.send(link, target.outlet(), id, sentPages, Slices.EMPTY_SLICE);
    }
  }
}
