package dev.lanternfish.proxy;

/**
 * How many of a call's rows to draw, and for what.
 *
 * @param training the rows to ask about for the weights
 * @param candidates further rows, of which only the least sure are asked about
 */
public record SampleSize(int training, int calibration, int audit, int candidates) {
  /** With fewer rows, learning would cost about as much as a proxy saves. */
  public static final long FEWEST_ROWS = 10_000;

  private static final int MOST_TRAINING = 100_000;
  private static final int MOST_CALIBRATION = 20_000;
  private static final int MOST_AUDIT = 20_000;
  private static final int ROW_OVERHEAD_BYTES = 160;

  /** A text has about one feature a byte. */
  private static final int FEATURE_BYTES_PER_BYTE = 5;

  /**
   * The sizes for so many rows, cut down to what the texts and their features may take.
   *
   * @param mayDrawAll whether a sample of every row is to be had
   */
  public static SampleSize of(long rows, double textBytes, long memoryBytes, boolean mayDrawAll) {
    double scale = Math.pow((double) rows, 2.0 / 3);
    double training = Math.min(MOST_TRAINING, 4 * scale);
    double calibration = Math.min(MOST_CALIBRATION, 2 * scale);
    double audit = Math.min(MOST_AUDIT, rows / 100.0);
    double held = ROW_OVERHEAD_BYTES + textBytes;
    double withFeatures = held + FEATURE_BYTES_PER_BYTE * Math.min(textBytes, Features.MOST_BYTES);
    if (mayDrawAll && rows * withFeatures <= memoryBytes && rows <= 2 * MOST_TRAINING) {
      int first = (int) (training / 2);
      int checks = (int) calibration;
      return new SampleSize(first, checks, (int) audit, Math.max(0, (int) rows - first));
    }
    double fits = Math.min(1, memoryBytes / 2.0 / ((calibration + audit) * held));
    double left = memoryBytes - fits * (calibration + audit) * held;
    return new SampleSize(
        (int) Math.min(training, left / withFeatures),
        (int) (fits * calibration),
        (int) (fits * audit),
        0);
  }

  /** The rows that are asked about, besides the least sure candidates. */
  public int calls() {
    return training + calibration + audit;
  }
}
