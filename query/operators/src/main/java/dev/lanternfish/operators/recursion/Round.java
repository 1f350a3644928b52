package dev.lanternfish.operators.recursion;

import dev.lanternfish.exec.exchange.Outlet;
import dev.lanternfish.exec.memory.TaskMemory;
import java.util.concurrent.CompletableFuture;

/** One run of a recursion's step. */
record Round(Outlet rows, CompletableFuture<Void> done, TaskMemory memory) {
  /** Completes when there may be a page, or the round has ended. */
  CompletableFuture<?> ready() {
    return rows.isDrained() ? done : CompletableFuture.anyOf(done, rows.ready());
  }

  void stop() {
    done.cancel(false);
    memory.close();
  }
}
