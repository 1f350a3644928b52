package dev.lanternfish.core.statement;

import dev.lanternfish.core.model.ModelSettings;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The statement for which the current thread works, so that the store can be shared fairly.
 *
 * @param stopped completes when the work is no longer wanted
 * @param blocker runs a wait, and lets the thread's pool go on without it meanwhile
 */
public record Requester(
    StatementContext statement, CompletableFuture<?> stopped, Consumer<Runnable> blocker) {
  private static final ScopedValue<Requester> CURRENT = ScopedValue.newInstance();

  public static Optional<Requester> current() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** Does the cluster's own upkeep, such as a merge, which yields the store as a statement does. */
  public static <T> T upkeep(Supplier<T> work) {
    var statement =
        new StatementContext(
            "upkeep", "", "", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);
    return new Requester(statement, new CompletableFuture<>(), Runnable::run).call(work);
  }

  /** Does the work on this thread, on the statement's behalf. */
  public <T> T call(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }
}
