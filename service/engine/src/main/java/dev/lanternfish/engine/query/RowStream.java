package dev.lanternfish.engine.query;

import io.trino.spi.Page;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement's pages. Ending the statement's activity stops whatever makes them. */
@FunctionalInterface
public interface RowStream {
  /** Blocks for the next page, and returns null after the last. */
  @Nullable Page next();

  static RowStream of(Page page) {
    Iterator<Page> pages = List.of(page).iterator();
    return () -> pages.hasNext() ? pages.next() : null;
  }

  /** Says how many rows have been asked for so far, which paces the model calls. */
  default void want(long totalRows) {}

  /** Reads all rows, and returns their count. */
  default long discard() {
    long rows = 0;
    for (Page page = next(); page != null; page = next()) {
      rows += page.getPositionCount();
    }
    return rows;
  }

  default Iterator<Page> iterator() {
    return Stream.generate(this::next).takeWhile(Objects::nonNull).iterator();
  }

  /** Reads all the remaining pages. */
  default void forEach(Consumer<Page> reader) {
    for (Page page = next(); page != null; page = next()) {
      reader.accept(page);
    }
  }
}
