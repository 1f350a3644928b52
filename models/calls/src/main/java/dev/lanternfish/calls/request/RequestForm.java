package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Prompt;

/**
 * How a call site's requests would now be worded and filled on one route.
 *
 * @param trusted false while packs of this size are on trial
 * @param packCheck the id of the check that vouches for them, or 0
 */
public record RequestForm(
    Prompt prompt, int mostRows, int mostBytes, boolean trusted, int packCheck) {
  /** Whether a text needs a request of its own, whose count of tokens shows if it was cut. */
  public boolean goesAlone(int bytes) {
    return bytes > prompt.longestUnchecked();
  }
}
