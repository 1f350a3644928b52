package dev.lanternfish.fakemodel;

import dev.lanternfish.core.model.Gateway;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A batch of either API. */
final class Batch {
  enum Cause {
    COMPLETED,
    CANCELLED,
    EXPIRED
  }

  /** How a batch ended. With Anthropic's API all lines are in {@code output}. */
  record Ending(Cause cause, Instant at, int succeeded, int failed, Path output, Path errors) {}

  final String id;
  final Gateway.Api api;
  final String endpoint;
  final Path input;
  final int lines;
  final long tokens;
  final Behavior rules;
  final Instant created = Instant.now();

  volatile @Nullable Instant cancelledAt;
  volatile @Nullable Ending ending;

  Batch(String endpoint, Path input, int lines, long tokens, Behavior rules) {
    api = endpoint.equals(ModelRequest.MESSAGES) ? Gateway.Api.ANTHROPIC : Gateway.Api.OPENAI;
    id = (api == Gateway.Api.OPENAI ? "batch_" : "msgbatch_") + UUID.randomUUID();
    this.endpoint = endpoint;
    this.input = input;
    this.lines = lines;
    this.tokens = tokens;
    this.rules = rules;
  }
}
