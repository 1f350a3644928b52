package dev.lanternfish.scheduler.statement;

import java.util.concurrent.CompletableFuture;

/** Statements that found no room, in order of arrival. Only the first keeps trying. */
final class AdmissionLine {
  /**
   * @param reached completes when all before it have left
   */
  record Place(CompletableFuture<Void> reached, CompletableFuture<Void> left)
      implements AutoCloseable {
    @Override
    public void close() {
      // On another thread, or a long run of places that left early would unwind on this stack.
      reached.thenRunAsync(() -> left.complete(null), Thread::startVirtualThread);
    }
  }

  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

  synchronized Place join() {
    Place place = new Place(last, new CompletableFuture<>());
    last = place.left();
    return place;
  }
}
