package dev.lanternfish.tables.files;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.LinePages;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.unpack.Unpacking;
import io.trino.spi.connector.SourcePage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The records that start in a range of a large file. The top of the file settles how they are read,
 * just as it does for a reader of the whole file.
 */
final class TextRange implements PageSource {
  private static final String DATA_EXCEPTIONS = "22";

  private final Location file;
  private final Split split;
  private final TextReading reading;
  private @Nullable InputStream input;
  private @Nullable PageSource pages;

  TextRange(Location file, Split split, TextReading reading) {
    this.file = file;
    this.split = split;
    this.reading = reading;
  }

  @Override
  public @Nullable SourcePage next() {
    try {
      if (pages == null) {
        pages = open();
      }
      return pages.next();
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    } catch (SqlException e) {
      if (e.state().code().startsWith(DATA_EXCEPTIONS)
          || e.state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        // Only a reader from the top knows the line's number, and the first of several faults.
        try (PageSource whole = whole()) {
          while (whole.next() != null) {
            CancellationCheck.spend(1);
          }
        }
      }
      throw e;
    }
  }

  private PageSource whole() {
    return reading.whole(split.file(), file.stream(split.file().bytes()));
  }

  private PageSource open() throws IOException {
    long size = split.file().bytes();
    long end = split.start() + split.length();
    try (InputStream top = file.stream(size)) {
      TextFile first = Unpacking.isPlainUtf8(top) ? reading.parse(top) : null;
      RecordStarts starts = first == null ? null : first.recordStarts();
      if (first == null || starts == null) {
        return split.start() == 0 ? whole() : new Pages(() -> null);
      }
      long from = split.start() == 0 ? 0 : starts.first(file, split.start(), end);
      if (from >= end) {
        return new Pages(() -> null);
      }
      input = file.stream(from, end == size ? size : starts.first(file, end, size));
      // The line break keeps a record's first bytes from being taken for a byte-order mark.
      TextFile rest =
          from == 0
              ? reading.parse(input)
              : first.continued(
                  new SequenceInputStream(new ByteArrayInputStream(new byte[] {'\n'}), input));
      LinePages lines = reading.pages(split.file(), rest, first);
      return new Pages(
          () ->
              TextReading.naming(split.file(), "", () -> Optional.ofNullable(lines.next()))
                  .orElse(null));
    }
  }

  private record Pages(Supplier<@Nullable SourcePage> pages) implements PageSource {
    @Override
    public @Nullable SourcePage next() {
      return pages.get();
    }

    @Override
    public void close() {}
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(input);
    if (pages != null) {
      pages.close();
    }
  }
}
