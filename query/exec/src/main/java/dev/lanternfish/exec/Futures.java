package dev.lanternfish.exec;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Ways to join futures that the JDK lacks. */
public final class Futures {
  private Futures() {}

  /** Completes the result once all parts have, or fails it as soon as any fails. */
  public static void allOrFirstFailure(
      List<CompletableFuture<Void>> parts, CompletableFuture<Void> result) {
    parts.forEach(part -> passFailure(part, result));
    CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenRun(() -> result.complete(null));
  }

  public static void passFailure(CompletableFuture<?> from, CompletableFuture<?> to) {
    from.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            to.completeExceptionally(failure);
          }
        });
  }
}
