package dev.lanternfish.gateway.api;

import dev.lanternfish.core.model.Model;
import java.util.HashMap;
import java.util.Map;

/** What one model's replies have shown about it. Each flag only ever turns true. */
final class Dialect {
  /** It refuses {@code max_tokens}. Ollama ignores the newer name, so that is not tried first. */
  boolean wantsMaxCompletionTokens;

  /** It spends output tokens on reasoning before it answers. */
  boolean reasons;

  boolean refusesFlex;
  boolean reportsCacheWrites;
  boolean refusesCacheMarks;
  boolean hasTakenCacheKey;
  boolean refusesCacheKey;

  final StoreField store = new StoreField();
  final SchemaTrust schemaTrust = new SchemaTrust();

  /** By a model's parameters, which can set the size of its vectors. */
  private final Map<String, VectorCoding> vectorCodings = new HashMap<>();

  VectorCoding vectorCoding(Model model) {
    return vectorCodings.computeIfAbsent(model.parameters(), _ -> new VectorCoding());
  }
}
