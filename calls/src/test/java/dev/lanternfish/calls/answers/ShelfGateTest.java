package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.net.Transport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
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
  private final Map<AnswerStore.Lookup, Integer> passedInRound = new ConcurrentHashMap<>();
  private final AtomicInteger round = new AtomicInteger();

  @Test
  void onlyALargeStatementWaitsForALongLoadAndOnlyWhileItMoves() {
    holdBehind(at -> Math.max(900, 1001 - at));
    assertThat(passedInRound)
        .isEqualTo(Map.of(SMALL, 1, LARGE, 101 + ShelfGate.MOST_ROUNDS_WITHOUT_PROGRESS));
  }

  @Test
  void aSmallStatementWaitsALittleForAShortLoad() {
    holdBehind(_ -> ShelfGate.SEGMENTS_IN_A_SHORT_LOAD);
    assertThat(passedInRound).containsEntry(SMALL, ShelfGate.MOST_ROUNDS_IF_SMALL);
  }

  private void holdBehind(IntUnaryOperator segmentsLeftInRound) {
    ShelfGate.Loader endless =
        new ShelfGate.Loader() {
          @Override
          public CompletableFuture<Void> load(BitSet shards) {
            return new CompletableFuture<>();
          }

          @Override
          public int segmentsLeft() {
            return segmentsLeftInRound.applyAsInt(round.incrementAndGet());
          }
        };
    ShelfGate gate =
        new ShelfGate(
            transport.group().next(),
            Duration.ofMillis(1),
            Segment::allShards,
            endless,
            lookup -> passedInRound.put(lookup, round.get()));
    transport.group().execute(() -> List.of(LARGE, SMALL).forEach(gate::pass));
    await().until(() -> passedInRound.size() == 2);
  }
}
