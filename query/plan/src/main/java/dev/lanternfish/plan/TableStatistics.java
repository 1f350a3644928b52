package dev.lanternfish.plan;

import java.util.Map;

/**
 * Estimates about a source, or about the files of it that a filter leaves.
 *
 * @param columns by position in the source; any may be missing
 */
public record TableStatistics(double rows, Map<Integer, ColumnStatistics> columns) {
  /** The guess for a source of which nothing is known. */
  public static final TableStatistics UNKNOWN = new TableStatistics(1000, Map.of());

  /**
   * Each figure is NaN where it is not known.
   *
   * @param averageBytes of one value, uncompressed
   * @param min of a number, or of a date or time in the unit of its layout, as is {@code max}
   * @param shares for text with few values, the share of the rows that has each; else empty
   */
  public record ColumnStatistics(
      double distinctValues,
      double nullFraction,
      double averageBytes,
      double min,
      double max,
      Map<String, Double> shares) {
    public static final ColumnStatistics UNKNOWN =
        new ColumnStatistics(Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Map.of());
  }
}
