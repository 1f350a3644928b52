package dev.lanternfish.calls.request;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Paid replies whose statement ended while a {@link NameCheck} held them back. They cannot be
 * stored before their writer is known, and no probe may go for a statement that has ended. So they
 * wait here for one that has the same calls.
 */
final class UnclaimedReplies {
  private static final int MOST_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final Duration LIFETIME = Duration.ofMinutes(10);

  /**
   * @param model as it was defined when the reply was read
   */
  record Reply(Model model, Signature signature, Result.Value value, long at) {}

  private final Cache<CallKey, Reply> replies =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_BYTES)
          .<CallKey, Reply>weigher((_, reply) -> ENTRY_BYTES + reply.value().bytes().length)
          .build();

  void put(CallKey key, Reply reply) {
    replies.put(key, reply);
  }

  @Nullable Reply take(CallKey key, Model model, long now) {
    return replies.size() > 0
            && replies.asMap().remove(key) instanceof Reply reply
            && reply.model().equals(model)
            && now - reply.at() < Comparators.min(LIFETIME, model.cacheTtl()).toNanos()
        ? reply
        : null;
  }
}
