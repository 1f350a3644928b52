package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.outcomes.OutcomeSeries;
import dev.lanternfish.calls.outcomes.StatementOutcomes;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A table of outcomes whose homes a test loses, and whose saves it holds up. */
final class FakeOutcomes implements StatementOutcomes {
  final CompletableFuture<Void> saveAsked = new CompletableFuture<>();
  volatile CompletableFuture<Void> savesMayEnd = completedFuture(null);
  private volatile Epoch epoch = new Epoch(1, new CompletableFuture<>());

  void lose(Peer home) {
    Epoch last = epoch;
    epoch = new Epoch(last.id() + 1, new CompletableFuture<>());
    last.ended().complete(home);
  }

  @Override
  public void continueFrom(String folder, List<OutcomeSeries> earlier) {}

  @Override
  public Epoch epoch() {
    return epoch;
  }

  @Override
  public CompletableFuture<Long> save() {
    saveAsked.complete(null);
    return savesMayEnd.thenApply(_ -> epoch.id());
  }

  @Override
  public List<OutcomeSeries> saved() {
    return List.of();
  }
}
