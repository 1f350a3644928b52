package dev.lanternfish.store;

import com.google.common.base.Throwables;
import dev.lanternfish.core.SqlException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets a statement that is stopped leave a request which the store does not answer. Only the
 * request runs on, so at worst it leaves a file that nothing names.
 */
public final class CancellableRequest {
  /** After a stop, a store that answers has this long to do so. */
  public static final Duration GRACE = Duration.ofMillis(1500);

  private static final ScopedValue<Optional<CompletableFuture<SqlException>>> STOP =
      ScopedValue.newInstance();

  private CancellableRequest() {}

  /** Does the work on this thread. A request that is left fails with the reason for the stop. */
  public static <T> T after(CompletableFuture<SqlException> stop, Supplier<T> work) {
    return with(Optional.of(stop), work);
  }

  /** For work that other statements depend on too. */
  public static <T> T never(Supplier<T> work) {
    return with(Optional.empty(), work);
  }

  /** The same step, as impatient on any thread as this one is. */
  static <T, R> Function<T, R> passedOnTo(Function<T, R> step) {
    var stop = STOP.orElse(Optional.empty());
    return item -> with(stop, () -> step.apply(item));
  }

  private static <T> T with(Optional<CompletableFuture<SqlException>> stop, Supplier<T> work) {
    return ScopedValue.where(STOP, stop).call(work::get);
  }

  static void run(Runnable request) {
    var _ =
        await(
            () -> {
              request.run();
              return true;
            });
  }

  /** Makes a read, or a write of a new file. */
  public static <T> T await(Supplier<T> request) {
    CompletableFuture<SqlException> stop = STOP.orElse(Optional.empty()).orElse(null);
    if (stop == null) {
      return request.get();
    }
    CompletableFuture<T> answer =
        CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
    CompletableFuture<Boolean> ended = answer.handle((_, _) -> true);
    CompletableFuture.anyOf(ended, stop).join();
    if (!ended.completeOnTimeout(false, GRACE.toMillis(), TimeUnit.MILLISECONDS).join()) {
      throw stop.join();
    }
    if (answer.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(answer.exceptionNow());
    }
    return answer.join();
  }
}
