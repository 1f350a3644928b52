package dev.lanternfish.exec.exchange;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.Signal;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.SpillFile;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are computed once and read any number of times, each reader at its own pace. The
 * writers run only a little ahead of the reader that has got furthest. What does not fit in memory
 * goes to disk, and all is freed when the last open reader finishes.
 */
public final class HeldPages implements Inlet {
  private static final long MAX_MEMORY_BYTES = 32 << 20;
  private static final int PAGES_AHEAD = 2;

  private final TaskContext task;
  private final Reservation memory;
  private final List<Page> inMemory = new ArrayList<>();
  private final Signal pageAdded = new Signal();
  private final Signal roomMade = new Signal();
  private @Nullable SpillFile spilled;
  private int pages;
  private int furthest;
  private int writers;
  private int readers;
  private boolean closed;

  public HeldPages(TaskContext task, int writers) {
    this.task = task;
    this.memory = task.memory().reserve();
    this.writers = writers;
  }

  /** A new reader, at the first row. One thread at a time may use it. */
  public synchronized Outlet open() {
    verify(!closed, "the rows have been freed");
    readers++;
    return new Reader();
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return closed || pages - furthest < PAGES_AHEAD ? Operator.NOT_BLOCKED : roomMade.next();
  }

  @Override
  public void add(Page page) {
    synchronized (this) {
      if (closed) {
        return;
      }
      long bytes = memory.bytes() + page.getRetainedSizeInBytes();
      if (spilled == null && bytes <= MAX_MEMORY_BYTES && memory.tryResize(bytes)) {
        inMemory.add(page);
      } else {
        spilled =
            spilled == null ? SpillFile.create(task.spillDirectory(), task.memory()) : spilled;
        spilled.append(page);
      }
      pages++;
    }
    pageAdded.fire();
  }

  @Override
  public void finishWriter() {
    synchronized (this) {
      writers--;
    }
    pageAdded.fire();
  }

  @Override
  public synchronized boolean isAbandoned() {
    return closed;
  }

  private void release() {
    synchronized (this) {
      if (--readers > 0) {
        return;
      }
      closed = true;
      inMemory.clear();
      memory.close();
      if (spilled != null) {
        spilled.close();
      }
    }
    roomMade.fire();
  }

  private final class Reader implements Outlet {
    private int next;
    private @Nullable Iterator<Page> onDisk;

    @Override
    public @Nullable Page poll() {
      Page page = null;
      synchronized (HeldPages.this) {
        if (next == pages) {
          return null;
        }
        if (next < inMemory.size()) {
          page = inMemory.get(next);
        } else if (onDisk == null) {
          onDisk = requireNonNull(spilled).iterator();
        }
        furthest = Math.max(furthest, ++next);
      }
      roomMade.fire();
      return page == null ? requireNonNull(onDisk).next() : page;
    }

    @Override
    public CompletableFuture<?> ready() {
      synchronized (HeldPages.this) {
        return next == pages && writers > 0 ? pageAdded.next() : Operator.NOT_BLOCKED;
      }
    }

    @Override
    public boolean isDrained() {
      synchronized (HeldPages.this) {
        return next == pages && writers == 0;
      }
    }

    @Override
    public void finishReader() {
      release();
    }
  }
}
