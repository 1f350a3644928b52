package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Prompt;

/**
 * How a call site's requests would now be worded and filled on one route.
 *
 * @param trusted false while packs of this size are on trial
 */
public record RequestForm(Prompt prompt, int mostRows, int mostBytes, boolean trusted) {}
