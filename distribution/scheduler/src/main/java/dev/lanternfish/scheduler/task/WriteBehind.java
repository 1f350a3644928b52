package dev.lanternfish.scheduler.task;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.page.SpillFile;
import io.trino.spi.Page;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps its input on the node's disk, and only at its end runs it through a write, on a thread of
 * its own. So the calls that feed it never wait for the store.
 */
final class WriteBehind implements Operator {
  private final SpillFile pages;
  private final Supplier<Operator> write;
  private final LongAdder writtenRows;
  private @Nullable CompletableFuture<Page> files;
  private boolean finished;
  private volatile boolean closed;

  WriteBehind(SpillFile pages, Supplier<Operator> write, LongAdder writtenRows) {
    this.pages = pages;
    this.write = write;
    this.writtenRows = writtenRows;
  }

  @Override
  public boolean needsInput() {
    return true;
  }

  @Override
  public void addInput(Page page) {
    pages.append(page);
    writtenRows.add(page.getPositionCount());
  }

  @Override
  public void finish() {
    files = CompletableFuture.supplyAsync(this::writeAll, Thread::startVirtualThread);
  }

  private Page writeAll() {
    try (Operator writer = write.get()) {
      for (Page page : pages) {
        if (closed) {
          throw new CancellationException();
        }
        writer.addInput(page);
      }
      writer.finish();
      return requireNonNull(writer.getOutput());
    }
  }

  @Override
  public @Nullable Page getOutput() {
    if (files == null || !files.isDone()) {
      return null;
    }
    finished = true;
    return files.join();
  }

  @Override
  public CompletableFuture<?> blocked() {
    return files == null ? NOT_BLOCKED : files;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    closed = true;
  }
}
