package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * An asker's way to one model's part of a table that the coordinator keeps. On the coordinator it
 * sends no message. Elsewhere it has one request open at a time, and repeats that until it is
 * answered or this is closed. It lives on the loop.
 *
 * <p>A result fails with an {@link EpochEnded}, or with the error of a missing or damaged file.
 */
public final class CentralTable implements Flusher.Flushable {
  private static final long RETRY_AFTER = MILLISECONDS.toNanos(50);
  private static final int OFFERS_PER_REQUEST = 1024;
  private static final int BYTES_PER_REQUEST = 1 << 20;

  private record Pending(Messages.Offer offer, CompletableFuture<@Nullable Outcome> winner) {}

  /** The table, as this node reaches it. */
  interface Keeper {
    boolean isLocal();

    /** Only if it is local. */
    CompletableFuture<@Nullable Outcome> enter(Messages.Offer offer);

    CompletableFuture<Messages.Winners> send(List<Messages.Offer> offers);
  }

  private final Keeper keeper;
  private final Loop loop;
  private final Flusher flusher;
  private final Deque<Pending> unsent = new ArrayDeque<>();
  private List<Pending> sent = List.of();
  private CompletableFuture<?> latest = completedFuture(null);

  CentralTable(Keeper keeper, Loop loop, Flusher flusher) {
    this.keeper = keeper;
    this.loop = loop;
    this.flusher = flusher;
  }

  public CompletableFuture<Optional<SourcedResult>> find(OutcomeKey key) {
    return offer(new Messages.Offer(key, null))
        .thenApply(first -> Optional.ofNullable(first).map(SourcedResult::of));
  }

  /** Completes with the call's one outcome, which is this one unless another was entered before. */
  public CompletableFuture<SourcedResult> enter(OutcomeKey key, SourcedResult offered) {
    return offer(new Messages.Offer(key, offered.outcome()))
        .thenApply(first -> first == null ? offered : SourcedResult.of(first));
  }

  /** Runs the task once the coordinator has answered all that it was offered so far. */
  public void afterOffers(Runnable task) {
    if (latest.isDone()) {
      task.run();
    } else {
      latest.whenCompleteAsync((_, _) -> task.run(), loop);
    }
  }

  private CompletableFuture<@Nullable Outcome> offer(Messages.Offer offer) {
    if (keeper.isLocal()) {
      return keeper.enter(offer);
    }
    var pending = new Pending(offer, new CompletableFuture<>());
    unsent.add(pending);
    latest = pending.winner();
    flusher.soon(this);
    return pending.winner();
  }

  @Override
  public void flush() {
    if (!sent.isEmpty() || unsent.isEmpty()) {
      return;
    }
    List<Pending> some = new ArrayList<>();
    long bytes = 0;
    while (!unsent.isEmpty() && some.size() < OFFERS_PER_REQUEST && bytes < BYTES_PER_REQUEST) {
      some.add(unsent.remove());
      bytes += some.getLast().offer().outcome() instanceof Outcome full ? full.bytes().length : 0;
    }
    sent = some;
    send(some);
  }

  private void send(List<Pending> some) {
    if (sent != some) {
      return;
    }
    keeper
        .send(some.stream().map(Pending::offer).toList())
        .whenCompleteAsync(
            (winners, failure) -> {
              if (failure != null && !OutcomeStorage.isFinal(failure)) {
                loop.schedule(() -> send(some), RETRY_AFTER);
                return;
              }
              sent = List.of();
              for (int i = 0; i < some.size(); i++) {
                if (failure == null) {
                  some.get(i).winner().complete(winners.outcomes().get(i));
                } else {
                  some.get(i).winner().completeExceptionally(failure);
                }
              }
              flush();
            },
            loop);
  }

  /** Fails what waits for the coordinator. Nothing may be offered after this. */
  public void close() {
    List<Pending> waiting = new ArrayList<>(sent);
    waiting.addAll(unsent);
    sent = List.of();
    unsent.clear();
    if (!waiting.isEmpty()) {
      var ended = new CompletionException(new EpochEnded());
      waiting.forEach(pending -> pending.winner().completeExceptionally(ended));
    }
  }
}
