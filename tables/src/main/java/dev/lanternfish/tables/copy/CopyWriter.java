package dev.lanternfish.tables.copy;

import dev.lanternfish.core.SqlException;
import io.trino.spi.Page;
import java.util.Optional;

/** Formats the lines of COPY TO, each with its line break. */
public final class CopyWriter {
  public Optional<byte[]> header() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public byte[] line(Page page, int position) {
    throw SqlException.unsupported("storage, as yet,");
  }
}
