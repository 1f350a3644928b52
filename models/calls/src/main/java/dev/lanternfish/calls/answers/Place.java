package dev.lanternfish.calls.answers;

/**
 * Where an answer is: in a series of segments in the store, and perhaps in a file on this node.
 *
 * @param file the number of a local file, which may have been evicted since; 0 for none
 */
record Place(
    long storedAtMillis, int file, int offset, int length, long series, long expiresAtMillis) {

  static Place inStore(long storedAtMillis, long series, long expiresAtMillis) {
    return new Place(storedAtMillis, 0, 0, 0, series, expiresAtMillis);
  }

  Place inSeries(long other) {
    return new Place(storedAtMillis, file, offset, length, other, expiresAtMillis);
  }
}
