package dev.lanternfish.gateway.openai;

/** What one model's replies have shown about it. Each flag only ever turns true. */
final class Dialect {
  /** It refuses {@code max_tokens}. Ollama ignores the newer name, so that is not tried first. */
  boolean wantsMaxCompletionTokens;

  /** It spends output tokens on reasoning before it answers. */
  boolean reasons;

  boolean refusesBase64;

  final SchemaTrust schemaTrust = new SchemaTrust();
}
