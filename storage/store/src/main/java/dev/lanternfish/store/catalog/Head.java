package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStore.Cell;
import dev.lanternfish.store.StoreException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The two ends of the log, which only rise. They are what a missing entry cannot tell: a store may
 * deny having an entry that it has, and a pruned number can be won again.
 *
 * @param version every commit that was acknowledged or read is at or under it
 * @param floor entries up to it may be gone, or be the late writes of paused processes
 */
record Head(long version, long floor, Cell cell) {
  static final String KEY = "catalog/head";
  private static final Pattern FORM = Pattern.compile("(\\d{1,18})-(\\d{1,18})-\\w+");

  static Optional<Head> read(ObjectStore store) {
    return store
        .cell(KEY)
        .map(cell -> parse(cell).orElseThrow(() -> StoreException.damaged(store.uri(KEY), null)));
  }

  /** False if there is a head. */
  static boolean create(ObjectStore store, long version, long floor) {
    return store.swap(KEY, null, format(version, floor));
  }

  /** False if the stored head is no longer this one. */
  boolean raise(ObjectStore store, long newVersion, long newFloor) {
    return store.swap(KEY, cell, format(Math.max(version, newVersion), Math.max(floor, newFloor)));
  }

  /** Empty if the cell is damaged. */
  static Optional<Head> parse(Cell cell) {
    Matcher parts = FORM.matcher(cell.value());
    if (parts.matches()) {
      Head head = new Head(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)), cell);
      if (format(head.version, head.floor).equals(cell.value())) {
        return Optional.of(head);
      }
    }
    return Optional.empty();
  }

  private static String format(long version, long floor) {
    String ends = version + "-" + floor;
    return ends + "-" + Hashing.crc32c().hashString(ends, US_ASCII);
  }
}
