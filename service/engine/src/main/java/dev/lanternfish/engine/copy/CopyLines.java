package dev.lanternfish.engine.copy;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.tables.copy.LineFormat;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes the lines of COPY TO. Pages are formatted side by side, and written in their order. */
final class CopyLines {
  private static final int PAGES_AHEAD = 4;

  /** A statement's memory covers one page. All of a node's COPYs share these for the others. */
  private static final Semaphore SPARE_PAGES = new Semaphore(4 * (PAGES_AHEAD - 1));

  private final Function<List<Column>, LineFormat> format;

  CopyLines(Function<List<Column>, LineFormat> format) {
    this.format = format;
  }

  /** Writes each line with one call, and returns the count of rows. */
  long write(List<Column> columns, Iterator<Page> pages, OutputStream out) throws IOException {
    Optional<byte[]> header = format.apply(columns).header();
    if (header.isPresent()) {
      out.write(header.get());
    }
    Queue<CompletableFuture<List<byte[]>>> formatting = new ArrayDeque<>();
    long count = 0;
    int spares = 0;
    try {
      while (pages.hasNext() || !formatting.isEmpty()) {
        while (formatting.size() < PAGES_AHEAD && pages.hasNext()) {
          if (formatting.size() > spares) {
            if (!SPARE_PAGES.tryAcquire()) {
              break;
            }
            spares++;
          }
          Page page = pages.next();
          formatting.add(
              CompletableFuture.supplyAsync(() -> lines(columns, page), Thread.ofVirtual()::start));
        }
        for (byte[] line : formatting.remove().join()) {
          out.write(line);
          count++;
        }
      }
    } finally {
      SPARE_PAGES.release(spares);
    }
    return count;
  }

  private List<byte[]> lines(List<Column> columns, Page page) {
    LineFormat writer = format.apply(columns);
    return IntStream.range(0, page.getPositionCount())
        .mapToObj(row -> writer.line(page, row))
        .toList();
  }
}
