package dev.lanternfish.cluster.protocol;

/**
 * What an owner may do with one gateway while its lease runs.
 *
 * @param granted the most permits that it may have in use
 * @param target its full share, which sets its pace in tokens
 * @param reach the most that its running totals may come to. This tells the keeper how much of a
 *     per-minute share a lost owner cannot have used
 * @param requestRate its pace in requests a second
 * @param mostPerWrite how many requests it may gather for one write
 */
public record Allowance(
    Amounts granted, Amounts target, Amounts reach, double requestRate, int mostPerWrite) {
  public static final Allowance NONE =
      new Allowance(Amounts.ZERO, Amounts.ZERO, Amounts.ZERO, 0, 1);
}
