package dev.lanternfish.calls.answers;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hides a store's round trips. It interrupts no task, since that would close a shared file. */
final class Concurrently {
  private Concurrently() {}

  /** Blocks until all that were started have ended. It starts no more after a failure. */
  static <T> void forEach(Collection<T> items, Semaphore slots, Consumer<T> work) {
    var failure = new AtomicReference<@Nullable Throwable>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Iterator<T> left = items.iterator(); left.hasNext() && failure.get() == null; ) {
        T item = left.next();
        slots.acquireUninterruptibly();
        threads.execute(
            () -> {
              try {
                work.accept(item);
              } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
              } finally {
                slots.release();
              }
            });
      }
    }
    if (failure.get() instanceof Throwable first) {
      Throwables.throwIfUnchecked(first);
    }
  }

  static <T> void forEach(Collection<T> items, int atOnce, Consumer<T> work) {
    forEach(items, new Semaphore(atOnce), work);
  }
}
