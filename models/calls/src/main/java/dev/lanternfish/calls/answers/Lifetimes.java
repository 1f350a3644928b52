package dev.lanternfish.calls.answers;

import com.google.common.collect.Maps;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.net.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** How long each model's answers are kept, by the newest catalog. Nothing expires without it. */
public record Lifetimes(Map<Long, AnswerLifetime> byNamespace) {
  public static final Method<Boolean, Lifetimes> GET =
      new Method<>("answers.lifetimes", Boolean.class, Lifetimes.class, Duration.ofSeconds(10));

  static final Lifetimes AS_WRITTEN = new Lifetimes(Map.of());

  /** Empty if no leader answers. Blocks. */
  static Optional<Lifetimes> fetch(AnswerStore.Node node) {
    return node.membership()
        .leader()
        .flatMap(node.membership()::member)
        .flatMap(
            leader ->
                node.rpc()
                    .call(leader.peer(), GET, true)
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty())
                    .join());
  }

  public Lifetimes sparingJobOf(Instant submitted) {
    return new Lifetimes(
        Map.copyOf(
            Maps.transformValues(
                byNamespace, each -> each.sparingJobOf(submitted.toEpochMilli()))));
  }

  /** A view's answers are written to last for ever. */
  AnswerLifetime of(long namespace) {
    return byNamespace.getOrDefault(namespace, AnswerLifetime.AS_WRITTEN);
  }
}
