package dev.lanternfish.core.model;

import java.time.Duration;

/**
 * A CREATE MODEL.
 *
 * @param remoteName the gateway's name for it
 * @param inputPrice for a million tokens, as is {@code outputPrice}
 * @param maxOutputTokens 0 leaves the cap to each function
 * @param packRows rows in one chat request; 1 does not pack
 * @param cacheGeneration part of every request's key; CLEAR MODEL CACHE changes it
 */
public record Model(
    String name,
    Gateway gateway,
    Kind kind,
    String remoteName,
    double inputPrice,
    double outputPrice,
    double temperature,
    int maxOutputTokens,
    int packRows,
    Duration cacheTtl,
    long cacheGeneration) {
  public enum Kind {
    CHAT,
    EMBEDDING
  }

  public double cost(long inputTokens, long outputTokens) {
    return (inputTokens * inputPrice + outputTokens * outputPrice) / 1e6;
  }
}
