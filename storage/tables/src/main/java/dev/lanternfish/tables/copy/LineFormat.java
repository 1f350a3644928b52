package dev.lanternfish.tables.copy;

import io.trino.spi.Page;
import java.util.Optional;

/** Formats the lines of COPY TO, each with its line break. For one thread. */
public interface LineFormat {
  default Optional<byte[]> header() {
    return Optional.empty();
  }

  byte[] line(Page page, int position);
}
