package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Prompt;

/**
 * How a call site's requests would now be worded and filled on one route.
 *
 * @param trusted false while packs of this size are on trial
 * @param packCheck the id of the check that vouches for them, or 0
 * @param contextTokens the server's context has been seen to hold so many
 */
public record RequestForm(
    Prompt prompt,
    int mostRows,
    int mostBytes,
    boolean trusted,
    int packCheck,
    long contextTokens) {
  public RequestForm(Prompt prompt, int mostRows, int mostBytes, boolean trusted, int packCheck) {
    this(prompt, mostRows, mostBytes, trusted, packCheck, 0);
  }

  RequestForm within(long context) {
    return new RequestForm(prompt, mostRows, mostBytes, trusted, packCheck, context);
  }

  /** Whether a text needs a request of its own, whose count of tokens shows if it was cut. */
  public boolean goesAlone(int bytes) {
    return bytes > prompt.longestUnchecked();
  }
}
