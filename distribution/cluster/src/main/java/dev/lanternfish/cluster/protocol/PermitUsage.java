package dev.lanternfish.cluster.protocol;

/**
 * An owner's running totals for one gateway, since its process started.
 *
 * @param spent permits taken. Tokens can fall, when a gateway counts fewer than were taken
 * @param settled those of them that have begun to cool, and whose amount is final
 * @param cooled those of them that can be used again
 * @param refused requests that met a rate-limit 429
 * @param shutOut further ones, whose model was getting nothing else
 * @param waitingTokens the most tokens, of input or of output, of a request that was turned down
 *     since the last report
 * @param undelivered the requests that are now on their way
 * @param answerBytes the size of the answers that it has stored
 * @param queued the requests that now wait to be sent
 */
public record PermitUsage(
    Amounts spent,
    Amounts settled,
    Amounts cooled,
    long refused,
    long shutOut,
    long waitingTokens,
    long undelivered,
    long answerBytes,
    long queued) {
  public static final PermitUsage NONE =
      new PermitUsage(Amounts.ZERO, Amounts.ZERO, Amounts.ZERO, 0, 0, 0, 0, 0, 0);

  public long inUse(QuotaLimit limit) {
    return spent.get(limit) - cooled.get(limit);
  }

  public long requests() {
    return spent.perSecond();
  }
}
