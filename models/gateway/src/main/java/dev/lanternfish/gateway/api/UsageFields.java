package dev.lanternfish.gateway.api;

import static dev.lanternfish.gateway.api.Bodies.count;

import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.TokenUsage;

/** The counts of tokens in OpenAI's replies, and in those that imitate them. */
final class UsageFields {
  private final JsonFields.Field prompt;
  private final JsonFields.Field input;
  private final JsonFields.Field completion;
  private final JsonFields.Field output;
  private final JsonFields.Field total;
  private final JsonFields.Field cached;
  private final JsonFields.Field liteLlmCached;
  private final JsonFields.Field cacheWrite;
  private final JsonFields.Field liteLlmCacheWrite;

  /** Adds its fields, whose paths all start with the prefix. */
  UsageFields(JsonFields fields, String prefix) {
    prompt = fields.add(prefix + "prompt_tokens");
    input = fields.add(prefix + "input_tokens");
    completion = fields.add(prefix + "completion_tokens");
    output = fields.add(prefix + "output_tokens");
    total = fields.add(prefix + "total_tokens");
    cached = fields.add(prefix + "prompt_tokens_details.cached_tokens");
    liteLlmCached = fields.add(prefix + "cache_read_input_tokens");
    cacheWrite = fields.add(prefix + "prompt_tokens_details.cache_write_tokens");
    liteLlmCacheWrite = fields.add(prefix + "cache_creation_input_tokens");
  }

  /**
   * Budgets must hold whatever the gateway reports, so an estimate replaces a count that is absent
   * or impossible. Some models' reasoning shows only in the total.
   */
  TokenUsage read(JsonFields.Values reply, long estimatedInput, long estimatedOutput) {
    long in = Math.max(count(reply.get(prompt)), count(reply.get(input)));
    long out = Math.max(count(reply.get(completion)), count(reply.get(output)));
    long both = count(reply.get(total));
    long read = Math.max(count(reply.get(cached)), count(reply.get(liteLlmCached)));
    long written = Math.max(count(reply.get(cacheWrite)), count(reply.get(liteLlmCacheWrite)));
    if (read + written > in) {
      // A gateway in front of Anthropic may leave the cache's tokens out of the input, as that
      // does.
      in += read + written;
    }
    boolean reported = in > 0 && (out > 0 || estimatedOutput == 0);
    if (in == 0) {
      in = both > out ? both - out : estimatedInput;
    }
    out = Math.max(out, both - in);
    return new TokenUsage(
        in, read, written, out > 0 ? out : estimatedOutput, Tier.STANDARD, reported);
  }
}
