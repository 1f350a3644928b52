package dev.lanternfish.scheduler.task;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;

import dev.lanternfish.core.Spool;
import dev.lanternfish.exec.Signal;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.exchange.Outlet;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.exec.page.SpooledPage;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The input of a piece's calls, on the node's disk. A piece reads it while the one before is still
 * asking, so the calls go on for a minute or more while the store does not answer.
 */
final class ReadAhead implements Inlet, Outlet, AutoCloseable {
  /** Twice what ends a piece, so only a split or a join that gives very many rows meets it. */
  private static final long MAX_BYTES = 2 * TaskMethods.SplitRequest.PIECE_BYTES;

  private final Spool disk;
  private final DiskBuffer space;
  private final CompletableFuture<?> turn;
  private final boolean shuffles;
  private final List<SpooledPage> pages = new ArrayList<>();
  private final Signal changed = new Signal();
  private final CompletableFuture<Void> exhausted = new CompletableFuture<>();
  private int writers = 1;
  private long heldBytes;
  private long addedBytes;
  private long addedRows;

  /**
   * @param turn no row leaves before it completes
   * @param shuffles whether pages leave in random order. If an earlier piece asked about the first
   *     ones, new calls then begin at once, and not after all of their stored answers.
   */
  ReadAhead(Path directory, DiskBuffer space, CompletableFuture<?> turn, boolean shuffles) {
    this.shuffles = shuffles;
    this.disk = new Spool(directory);
    this.space = space;
    this.turn = turn;
    turn.whenComplete((_, _) -> changed.fire());
  }

  synchronized void expectWriters(int count) {
    writers = count;
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return heldBytes >= MAX_BYTES || space.isFull() ? changed.next() : NOT_BLOCKED;
  }

  @Override
  public void add(Page page) {
    var entry = new SpooledPage(page, disk);
    synchronized (this) {
      pages.add(entry);
      heldBytes += entry.bytes();
      space.add(entry.bytes());
      addedBytes += entry.bytes();
      addedRows += page.getPositionCount();
    }
    changed.fire();
  }

  @Override
  public void finishWriter() {
    synchronized (this) {
      writers--;
    }
    announce();
  }

  @Override
  public boolean isAbandoned() {
    return false;
  }

  @Override
  public @Nullable Page poll() {
    Page page;
    synchronized (this) {
      if (!turn.isDone() || pages.isEmpty()) {
        return null;
      }
      SpooledPage entry =
          pages.remove(shuffles ? ThreadLocalRandom.current().nextInt(pages.size()) : 0);
      page = entry.take();
      heldBytes -= entry.bytes();
      space.add(-entry.bytes());
    }
    announce();
    return page;
  }

  private void announce() {
    if (isDrained()) {
      exhausted.complete(null);
    }
    changed.fire();
  }

  @Override
  public synchronized CompletableFuture<?> ready() {
    CompletableFuture<?> next = changed.next();
    return isDrained() || (turn.isDone() && !pages.isEmpty()) ? NOT_BLOCKED : next;
  }

  @Override
  public synchronized boolean isDrained() {
    return pages.isEmpty() && writers == 0;
  }

  @Override
  public void finishReader() {}

  /** Completes once every row has left, or the task has ended. */
  CompletableFuture<Void> exhausted() {
    return exhausted;
  }

  synchronized long addedRows() {
    return addedRows;
  }

  synchronized long addedBytes() {
    return addedBytes;
  }

  @Override
  public void close() {
    exhausted.complete(null);
    disk.close();
    space.close();
  }
}
