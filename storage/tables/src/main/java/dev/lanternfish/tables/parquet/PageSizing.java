package dev.lanternfish.tables.parquet;

/** Chooses how many rows to read at a time, so that their values take about a megabyte at most. */
final class PageSizing {
  static final int MOST_ROWS = 8192;
  static final long MOST_BYTES = 1 << 20;

  private final double storedRowBytes;
  private final double[] widestByColumn;
  private double decodedRowBytes;
  private int rows;

  /**
   * @param storedRowBytes what the footer says, which counts before any column has been decoded
   * @param firstRows it doubles from this
   */
  PageSizing(int columns, double storedRowBytes, int firstRows) {
    this.storedRowBytes = storedRowBytes;
    widestByColumn = new double[columns];
    rows = firstRows;
  }

  int next() {
    int next = Math.clamp((long) (MOST_BYTES / Math.max(storedRowBytes, decodedRowBytes)), 1, rows);
    rows = Math.min(2 * next, MOST_ROWS);
    return next;
  }

  void observe(int column, long bytes, int ofRows) {
    double more = (double) bytes / ofRows - widestByColumn[column];
    if (more > 0) {
      widestByColumn[column] += more;
      decodedRowBytes += more;
    }
  }
}
