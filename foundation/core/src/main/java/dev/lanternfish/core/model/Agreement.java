package dev.lanternfish.core.model;

/**
 * What a learned proxy must promise, with 95% confidence, if it answers for the model.
 *
 * @param allRows the share of the rows that reach the call and get the model's own answer
 * @param eachLabel the same among each common label's rows, or 0 for no such promise
 */
public record Agreement(double allRows, double eachLabel) {
  /** The share of answers that packing may be changing, unless an agreement allows less. */
  public static final double PACKING_TOLERANCE = 0.02;

  /** The share of rows whose answers packing may change, where the model packs. */
  public double forPacking() {
    return (1 - allRows) / 2;
  }
}
