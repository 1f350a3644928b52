package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.net.Transport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShelfGateTest {
  private static final Probe SMALL = new Probe(new CallKey(1, 0, 0, 0), false);
  private static final Probe LARGE = new Probe(new CallKey(2, 0, 0, 0), true);

  private record Probe(CallKey key, boolean isOneOfMany) implements AnswerStore.Lookup {
    @Override
    public void found(Stored stored) {}
  }

  @AutoClose private final Transport transport = new Transport("test", 1);
  private final List<AnswerStore.Lookup> passed = new CopyOnWriteArrayList<>();
  private final AtomicLong checks = new AtomicLong();

  @Test
  void onlyALargeStatementWaitsOnAndOnlyWhileTheLoadMoves() {
    ShelfGate.Loader stallsAfterThreeRounds =
        new ShelfGate.Loader() {
          @Override
          public CompletableFuture<Void> load(BitSet shards) {
            return new CompletableFuture<>();
          }

          @Override
          public long progress() {
            return Math.min(3, checks.getAndIncrement());
          }
        };
    List<Long> checksAtPassing = new CopyOnWriteArrayList<>();
    ShelfGate gate =
        new ShelfGate(
            transport.group().next(),
            Duration.ofMillis(10),
            Segment::allShards,
            stallsAfterThreeRounds,
            lookup -> {
              checksAtPassing.add(checks.get());
              passed.add(lookup);
            });

    transport.group().execute(() -> List.of(LARGE, SMALL).forEach(gate::pass));

    await().until(() -> passed.size() == 2);
    assertThat(passed).containsExactly(SMALL, LARGE);
    assertThat(checksAtPassing).containsExactly(2L, 5L);
  }
}
