package dev.lanternfish.operators.stage;

/** How many rows to ask for on behalf of a LIMIT, so that a long search speeds up. */
public final class Search {
  /** It asks for this share of the rows that it has had in vain. */
  static final double READ_AHEAD = 0.5;

  private long mostLacking;

  public long nextRows(long lackingRows, long rowsSoFar) {
    mostLacking = Math.max(mostLacking, lackingRows);
    long inVain = rowsSoFar - (mostLacking - lackingRows);
    return Math.max(lackingRows, (long) (inVain * READ_AHEAD));
  }
}
