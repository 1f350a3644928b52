package dev.lanternfish.tables.backup;

import java.util.Collection;
import java.util.Locale;

/** How much was read or copied. */
public record Totals(long files, long bytes) {
  static Totals of(Collection<Inventory.File> files) {
    return new Totals(files.size(), files.stream().mapToLong(Inventory.File::size).sum());
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%,d files (%,.1f MB)", files, bytes / 1e6);
  }
}
