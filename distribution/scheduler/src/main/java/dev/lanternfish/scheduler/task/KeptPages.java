package dev.lanternfish.scheduler.task;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;

import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.page.PageCodec;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A piece's list of files, kept so that it reaches the coordinator whole or not at all. */
final class KeptPages implements Inlet {
  private final List<byte[]> pages = new ArrayList<>();

  synchronized List<byte[]> pages() {
    return List.copyOf(pages);
  }

  @Override
  public CompletableFuture<?> room() {
    return NOT_BLOCKED;
  }

  @Override
  public synchronized void add(Page page) {
    pages.add(PageCodec.encode(page).getBytes());
  }

  @Override
  public void finishWriter() {}

  @Override
  public boolean isAbandoned() {
    return false;
  }
}
