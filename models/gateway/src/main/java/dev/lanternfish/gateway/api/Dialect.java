package dev.lanternfish.gateway.api;

/** What one model's replies have shown about it. Each flag only ever turns true. */
final class Dialect {
  /** It refuses {@code max_tokens}. Ollama ignores the newer name, so that is not tried first. */
  boolean wantsMaxCompletionTokens;

  /** It spends output tokens on reasoning before it answers. */
  boolean reasons;

  boolean refusesBase64;
  boolean refusesFlex;
  boolean reportsCacheWrites;
  boolean refusesCacheMarks;

  final SchemaTrust schemaTrust = new SchemaTrust();
}
