package dev.lanternfish.exec.exchange;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;

import dev.lanternfish.exec.Signal;
import dev.lanternfish.exec.memory.Reservation;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A queue between drivers, bounded in bytes and pages. Any reader that leaves ends it for all. */
public final class PageQueue implements Inlet, Outlet {
  /** Narrow rows fit a byte bound by the hundred thousand, and each may have cost a call. */
  private static final int MAX_PAGES = 16;

  private record Entry(Page page, long bytes) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Signal roomMade = new Signal();
  private final Signal pageAdded = new Signal();
  private final Reservation memory;
  private final long maxBytes;
  private long bytes;
  private int writers;
  private boolean abandoned;

  public PageQueue(Reservation memory, long maxBytes, int writers) {
    this.memory = memory;
    this.maxBytes = maxBytes;
    this.writers = writers;
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return isFull() ? roomMade.next() : NOT_BLOCKED;
  }

  @Override
  public void add(Page page) {
    long size = page.getRetainedSizeInBytes();
    synchronized (this) {
      if (abandoned) {
        return;
      }
      entries.add(new Entry(page, size));
      bytes += size;
      memory.forceResize(bytes);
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
    return abandoned;
  }

  @Override
  public @Nullable Page poll() {
    Entry entry;
    synchronized (this) {
      entry = entries.poll();
      if (entry == null) {
        return null;
      }
      bytes -= entry.bytes();
      memory.forceResize(bytes);
    }
    roomMade.fire();
    return entry.page();
  }

  @Override
  public synchronized CompletableFuture<?> ready() {
    return entries.isEmpty() && writers > 0 ? pageAdded.next() : NOT_BLOCKED;
  }

  @Override
  public synchronized boolean isDrained() {
    return entries.isEmpty() && writers == 0;
  }

  @Override
  public void finishReader() {
    synchronized (this) {
      abandoned = true;
      entries.clear();
      bytes = 0;
      memory.close();
    }
    roomMade.fire();
  }

  private boolean isFull() {
    return bytes >= maxBytes || entries.size() >= MAX_PAGES;
  }
}
