package dev.lanternfish.calls.batch;

import dev.lanternfish.calls.spending.Amount;

/**
 * The requests of one batch, in the store.
 *
 * @param id random, so that no other store has it
 * @param inputs more than the requests where those hold several
 * @param queueTokens what it takes of the provider's queue
 * @param outputCaps the sum of the requests' caps
 * @param worstCase at the live price
 */
public record BatchFile(
    String id,
    String key,
    int site,
    String operation,
    int inputs,
    long queueTokens,
    long inputTokens,
    long outputCaps,
    Amount worstCase) {
  public int requests() {
    return (int) worstCase.calls();
  }

  public BatchFile withId(String other) {
    return new BatchFile(
        other, key, site, operation, inputs, queueTokens, inputTokens, outputCaps, worstCase);
  }

  /** Without its requests. */
  public BatchFile emptied() {
    return new BatchFile(id, key, site, operation, 0, 0, 0, 0, Amount.ZERO);
  }

  /** With the other's requests too. */
  BatchFile plus(BatchFile other) {
    return new BatchFile(
        id,
        key,
        site,
        operation,
        inputs + other.inputs,
        queueTokens + other.queueTokens,
        inputTokens + other.inputTokens,
        outputCaps + other.outputCaps,
        worstCase.plus(other.worstCase));
  }
}
