package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;

/**
 * Puts questions to one remote model. It learns that model's dialect from its replies, so it and
 * its prompts belong to one thread. It reads no clock and does no I/O.
 */
public interface Provider {
  Prompt prompt(Model model, Question question);

  /** What a successful reply says that it cost, for when its request is lost. */
  TokenUsage usage(Gateway.Api api, byte[] reply, long estimatedInput, long estimatedOutput);

  /** Who a chat reply says has written it. */
  Signature signature(Gateway.Api api, byte[] reply);

  /** Whether requests set this field themselves, so that a model's parameters may not. */
  boolean reserves(Gateway.Api api, String field);
}
