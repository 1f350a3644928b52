package dev.lanternfish.tables.postings;

/** The index cannot answer for a data file, which is then scanned. It never leaves this package. */
final class Unusable extends RuntimeException {
  Unusable() {
    super(null, null, false, false);
  }
}
