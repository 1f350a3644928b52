package dev.lanternfish.fakemodel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The starts of prompts that were marked for caching. One can be read once its writer is answered.
 */
final class PromptCache {
  /** All of a prompt up to a mark, with its model and schema. */
  record Prefix(HashCode hash, long tokens) {}

  private final Cache<HashCode, Boolean> kept =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterAccess(Duration.ofMinutes(5)).build();

  private final Cache<HashCode, AtomicInteger> thisMinute =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** The longest prefix that is kept is read, and the rest up to the last mark is written. */
  void count(Question question, Behavior rules) {
    for (Prefix prefix : question.prefixes) {
      if (reachesItsMachine(prefix, rules) && kept.getIfPresent(prefix.hash()) != null) {
        question.cachedTokens = prefix.tokens();
      }
      question.cacheWriteTokens = prefix.tokens() - question.cachedTokens;
    }
  }

  private boolean reachesItsMachine(Prefix prefix, Behavior rules) {
    return rules.cacheRequestsPerMinute == 0
        || thisMinute.get(prefix.hash(), _ -> new AtomicInteger()).incrementAndGet()
            <= rules.cacheRequestsPerMinute;
  }

  void answered(Question question) {
    question.prefixes.forEach(prefix -> kept.put(prefix.hash(), true));
  }
}
