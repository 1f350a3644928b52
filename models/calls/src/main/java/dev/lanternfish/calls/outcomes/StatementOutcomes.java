package dev.lanternfish.calls.outcomes;

import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A statement's table of outcomes, as its scheduler sees it. Any thread may use it. */
public interface StatementOutcomes extends AutoCloseable {
  /**
   * A time during which the table has lost no entry. Tasks of different epochs may have had
   * different outcomes for one call, unless the earlier one's were saved.
   *
   * @param id is negative if the table is one of the {@link CentralTables}
   * @param ended completes with the home whose loss has ended it
   */
  record Epoch(long id, CompletableFuture<Peer> ended) {
    /** For tasks that call no model. */
    public static Epoch none() {
      return new Epoch(0, new CompletableFuture<>());
    }

    /** The only one of a table that the coordinator keeps. */
    static Epoch central(RandomGenerator random) {
      return new Epoch(random.nextLong() | Long.MIN_VALUE, new CompletableFuture<>());
    }

    /** Whether askers make the entries, on the coordinator, and owners none. */
    public static boolean isCentral(long id) {
      return id < 0;
    }
  }

  /** Before its first task, gives a job's table its folder and what earlier runs have saved. */
  void continueFrom(String folder, List<OutcomeSeries> earlier);

  /** For a task that starts now. If a home has been lost, this ends the last one. */
  Epoch epoch();

  /**
   * Puts every entry so far in the store, unless its home is lost. Completes with the id of the
   * epoch by then: if that is still the same, none was.
   */
  CompletableFuture<Long> save();

  List<OutcomeSeries> saved();

  /** The name of a slow worker that has yet to hand over its shards, whose calls wait for that. */
  default Optional<String> slowHome() {
    return Optional.empty();
  }

  @Override
  default void close() {}
}
