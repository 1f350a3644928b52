package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.wire.Flusher;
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

  private final Messages.TableId id;
  private final CentralTables node;
  private final Deque<Pending> unsent = new ArrayDeque<>();
  private List<Pending> sent = List.of();
  private CompletableFuture<?> latest = completedFuture(null);

  CentralTable(Messages.TableId id, CentralTables node) {
    this.id = id;
    this.node = node;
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
      latest.whenCompleteAsync((_, _) -> task.run(), node.loop);
    }
  }

  private CompletableFuture<@Nullable Outcome> offer(Messages.Offer offer) {
    if (id.coordinator().equals(node.rpc.self().name())) {
      return node.enter(id, offer);
    }
    var pending = new Pending(offer, new CompletableFuture<>());
    unsent.add(pending);
    latest = pending.winner();
    node.flusher.soon(this);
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
    var entries = new Messages.Entries(id, some.stream().map(Pending::offer).toList());
    Messages.callByName(
            node.rpc, node.membership, id.coordinator(), Messages.ENTER_CENTRALLY, entries)
        .whenCompleteAsync(
            (winners, failure) -> {
              if (failure != null && !OutcomeStorage.isFinal(failure)) {
                node.loop.schedule(() -> send(some), RETRY_AFTER);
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
            node.loop);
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
