package dev.lanternfish.sql.statement;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Statements that define gateways and models. */
public sealed interface ModelStatement extends Statement {
  record CreateGateway(String name, boolean ifNotExists, Map<String, String> options)
      implements ModelStatement {}

  /** {@code SET (a = 1)} fills {@code options}, and {@code RESET (a)} fills {@code reset}. */
  record AlterGateway(String name, Map<String, String> options, List<String> reset)
      implements ModelStatement {}

  record DropGateway(String name, boolean ifExists) implements ModelStatement {}

  record CreateModel(String name, boolean ifNotExists, Map<String, String> options)
      implements ModelStatement {}

  record AlterModel(String name, Map<String, String> options, List<String> reset)
      implements ModelStatement {}

  record AddToPool(String model, String gateway, Map<String, String> options)
      implements ModelStatement {}

  record DropFromPool(String model, String gateway) implements ModelStatement {}

  record SetDefaultModel(String name) implements ModelStatement {}

  record DropModel(String name, boolean ifExists) implements ModelStatement {}

  /** Without a model, it clears every model's answers. */
  record ClearModelCache(@Nullable String model) implements ModelStatement {}
}
