package dev.lanternfish.core;

import com.google.common.math.LongMath;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint for work that is not an operator's state, and so has no reservation: evaluating
 * expressions, planning, and converting values. Whatever loops over a value or builds one says how
 * much it is about to do, and is stopped here if its statement has ended or the heap is short.
 *
 * <p>It is bound to a thread for one step. On any other thread, {@link #spend} does nothing.
 */
public final class CancellationCheck implements AutoCloseable {
  /** About what a boxed number or a short string takes, with the reference to it. */
  public static final int OBJECT_BYTES = 48;

  private static final ThreadLocal<@Nullable CancellationCheck> CURRENT = new ThreadLocal<>();

  /** A step that has done less is not the one that filled the heap, so it never fails for that. */
  private static final long HEAVY_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final long BYTES_BETWEEN_LOOKS = 1 << 20;

  // A step that has done this much may go on for long.
  private static final long BUSY_BYTES = 1 << 20;
  private static final long BUSY_CHECKPOINTS = 10_000;

  private final CompletableFuture<SqlException> stopped;
  private final @Nullable CancellationCheck outer = CURRENT.get();
  private boolean sharesCarrier = Thread.currentThread().isVirtual();
  private boolean hasOwnCarrier;
  private long checkpoints;
  private long spent;
  private long nextLook = HEAVY_BYTES;
  private long allowed = Long.MAX_VALUE;

  /** Ends work that would pass the budget of {@link #within}. */
  public static final class OverBudget extends RuntimeException {
    private OverBudget() {
      super(null, null, false, false);
    }
  }

  /** A result, and the bytes that were announced for it. */
  public record Measured<T>(T result, long bytes) {}

  private CancellationCheck(CompletableFuture<SqlException> stopped) {
    this.stopped = stopped;
  }

  /**
   * Binds a step to this thread until it is closed. It fails with the reason, once there is one.
   */
  public static CancellationCheck begin(CompletableFuture<SqlException> stopped) {
    CancellationCheck cancellation = new CancellationCheck(stopped);
    CURRENT.set(cancellation);
    return cancellation;
  }

  /** Does some work, but abandons it as soon as it announces more than these bytes in all. */
  public static <T> Optional<Measured<T>> within(long bytes, Supplier<T> work) {
    CancellationCheck step = CURRENT.get();
    if (step == null) {
      return Optional.of(new Measured<>(work.get(), 0));
    }
    long before = step.spent;
    long outerBudget = step.allowed;
    step.allowed = LongMath.saturatedAdd(before, bytes);
    try {
      T result = work.get();
      return Optional.of(new Measured<>(result, step.spent - before));
    } catch (OverBudget _) {
      return Optional.empty();
    } finally {
      step.allowed = outerBudget;
    }
  }

  /** Announces that about this many bytes will be read or allocated. */
  public static void spend(long bytes) {
    CancellationCheck cancellation = CURRENT.get();
    if (cancellation == null) {
      return;
    }
    if (cancellation.stopped.isDone()) {
      throw cancellation.stopped.join();
    }
    cancellation.checkpoints++;
    long earlier = cancellation.spent;
    long total = LongMath.saturatedAdd(earlier, bytes);
    if (total > cancellation.allowed) {
      throw new OverBudget();
    }
    cancellation.spent = total;
    if (cancellation.sharesCarrier
        && (cancellation.spent >= BUSY_BYTES || cancellation.checkpoints >= BUSY_CHECKPOINTS)) {
      cancellation.sharesCarrier = false;
      cancellation.hasOwnCarrier = true;
      Carriers.add();
    }
    if (cancellation.spent >= cancellation.nextLook) {
      cancellation.nextLook = LongMath.saturatedAdd(cancellation.spent, BYTES_BETWEEN_LOOKS);
      Heap.require(bytes, earlier);
    }
  }

  @Override
  public void close() {
    CURRENT.set(outer);
    if (hasOwnCarrier) {
      Carriers.remove();
    }
  }
}
