package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a piece back until the store has the answers that it used. That matters where the plan has
 * a second copy of a call: the piece could outlive those answers, and the copy then get others. Its
 * statement's lock guards it.
 */
final class UploadWait {
  private static final Duration NOTABLE = Duration.ofSeconds(5);

  enum State {
    WAITING,
    UPLOADED,
    /** A worker has left that may have had the only copies. */
    LOST
  }

  private final ScheduledStatement statement;

  /** The workers that were up while the piece ran, and have not uploaded since. */
  private final Set<Peer> owing = new HashSet<>();

  private final Map<Peer, CompletableFuture<Void>> asked = new HashMap<>();
  private long endedNanos;

  UploadWait(ScheduledStatement statement) {
    this.statement = statement;
    noteWorkers();
  }

  static boolean isNeededFor(Fragment fragment) {
    return fragment
        .root()
        .descendants()
        .anyMatch(
            node ->
                node instanceof ModelCall call
                    && call.asks().stream().anyMatch(ask -> ask.site().original() != null));
  }

  /** For as long as the piece runs, and once more when it has ended. */
  void noteWorkers() {
    owing.addAll(statement.workers.all());
    endedNanos = System.nanoTime();
  }

  /** Once it has ended. A worker that could not upload is asked again. */
  State poll() {
    for (Peer worker : Set.copyOf(owing)) {
      CompletableFuture<Void> upload =
          asked.computeIfAbsent(worker, statement.node.calls()::answersUploaded);
      if (upload.isCompletedExceptionally()) {
        asked.remove(worker);
      } else if (upload.isDone()) {
        owing.remove(worker);
      }
    }
    if (owing.isEmpty()) {
      return State.UPLOADED;
    }
    return statement.workers.all().containsAll(owing) ? State.WAITING : State.LOST;
  }

  Optional<String> trouble() {
    return owing.stream()
        .findAny()
        .filter(_ -> System.nanoTime() - endedNanos > NOTABLE.toNanos())
        .map(worker -> worker.name() + " has not uploaded its answers");
  }
}
